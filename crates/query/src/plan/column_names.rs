//! SQLite names a subquery's column without an alias after the text of its expression, which the
//! planner rewrites.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use sqlparser::ast::{Expr, Ident, Query, SelectItem, SetExpr, TableFactor, VisitorMut};
use sqlparser::tokenizer::{Token, TokenWithSpan};

/// Gives such a column its name as an alias, if the statement has that name in quotes.
pub(super) struct ColumnNamer {
    /// By [`normalize_name`]. `None` stands for several spellings, which SQLite tells apart.
    quoted_names: BTreeMap<String, Option<Ident>>,
}

/// Ignores the case, and the whitespace outside string literals.
fn normalize_name(text: &str) -> String {
    let parts = text.split('\'').enumerate().map(|(index, part)| match index % 2 {
        0 => part.split_whitespace().collect(),
        _ => part.to_owned(),
    });
    Vec::from_iter(parts).join("'").to_ascii_lowercase()
}

impl ColumnNamer {
    pub fn new(tokens: &[TokenWithSpan]) -> Self {
        let mut quoted_names = BTreeMap::<String, Option<Ident>>::new();
        for TokenWithSpan { token, span } in tokens {
            if let Token::Word(word) = token
                && word.quote_style.is_some()
            {
                let entry = quoted_names.entry(normalize_name(&word.value));
                let name = entry.or_insert_with(|| Some(word.to_ident(*span)));
                name.take_if(|name| !name.value.eq_ignore_ascii_case(&word.value));
            }
        }
        Self { quoted_names }
    }

    fn name_columns(&self, query: &mut Query) {
        if self.quoted_names.is_empty() {
            return;
        }
        let sql = query.to_string().to_ascii_lowercase();
        let mut body = &mut *query.body;
        while let SetExpr::SetOperation { left, .. } = body {
            body = left;
        }
        let SetExpr::Select(select) = body else { return };
        // Unlike a column's name, an alias would also be visible inside `query`.
        let is_used_inside = |name: &Ident| {
            let name = name.value.to_ascii_lowercase();
            ['"', '`', '['].iter().any(|quote| sql.contains(&format!("{quote}{name}")))
        };
        for item in &mut select.projection {
            if let SelectItem::UnnamedExpr(expr) = item
                && !is_named_after_column(expr)
                && let Some(Some(alias)) = self.quoted_names.get(&normalize_name(&expr.to_string()))
                && !is_used_inside(alias)
            {
                *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias: alias.clone() };
            }
        }
    }
}

/// A literal counts too, since `true` can be a column.
fn is_named_after_column(expression: &Expr) -> bool {
    match expression {
        Expr::Nested(expr) | Expr::Collate { expr, .. } => is_named_after_column(expr),
        Expr::Identifier(_) | Expr::CompoundIdentifier(_) | Expr::Value(_) => true,
        _ => false,
    }
}

impl VisitorMut for ColumnNamer {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        for table in query.with.iter_mut().flat_map(|with| &mut with.cte_tables) {
            self.name_columns(&mut table.query);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<()> {
        if let TableFactor::Derived { subquery, .. } = table {
            self.name_columns(subquery);
        }
        ControlFlow::Continue(())
    }
}
