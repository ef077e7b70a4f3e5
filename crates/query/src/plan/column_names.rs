//! SQLite names a subquery's column without an alias after the text of its expression, which the
//! planner rewrites.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use sqlparser::ast::{Expr, Ident, Query, Select, SelectItem, SetExpr, TableFactor, VisitorMut};
use sqlparser::parser::Parser;
use sqlparser::tokenizer::{Location, Token, TokenWithSpan};

use super::dialect::ExactDialect;

/// Gives such a column its name as an alias, if the statement has that name in quotes.
pub(super) struct ColumnNamer<'a> {
    sql: &'a str,
    tokens: &'a [TokenWithSpan],
    /// By the name in lowercase, without its quotes.
    quoted_names: BTreeMap<String, Ident>,
}

impl<'a> ColumnNamer<'a> {
    pub fn new(sql: &'a str, tokens: &'a [TokenWithSpan]) -> Self {
        let mut quoted_names = BTreeMap::new();
        for TokenWithSpan { token, span } in tokens {
            if let Token::Word(word) = token
                && let Some(quote) = word.quote_style
            {
                let name = match quote {
                    '[' => word.value.clone(),
                    _ => word.value.replace(&format!("{quote}{quote}"), &quote.to_string()),
                };
                quoted_names.entry(name.to_ascii_lowercase()).or_insert(word.to_ident(*span));
            }
        }
        Self { sql, tokens, quoted_names }
    }

    fn find_byte_offset(&self, Location { line, column }: Location) -> usize {
        let lines = self.sql.split_inclusive('\n').take(line as usize - 1);
        let line_offset = lines.map(str::len).sum();
        let characters = self.sql[line_offset..].chars().take(column as usize - 1);
        line_offset + characters.map(char::len_utf8).sum::<usize>()
    }

    /// Returns the text of each item of `select`, up to the next token, as SQLite takes it.
    fn list_item_texts(&self, select: &Select) -> Option<Vec<&'a str>> {
        let select_start = select.select_token.0.span.start;
        let select_index = self.tokens.iter().position(|token| token.span.start == select_start)?;
        let tokens = &self.tokens[select_index + 1..];
        let mut parser = Parser::new(&ExactDialect).with_tokens_with_locations(tokens.to_vec());
        parser.parse_all_or_distinct().ok()?;
        let read_text = |_| {
            let start = tokens.get(parser.index())?.span.start;
            parser.parse_select_item().ok()?;
            let end = tokens.get(parser.index())?.span.start;
            parser.advance_token();
            let text = self.sql.get(self.find_byte_offset(start)..self.find_byte_offset(end))?;
            Some(text.trim_ascii_end())
        };
        select.projection.iter().map(read_text).collect()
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
        let texts = self.list_item_texts(select).unwrap_or_default();
        for (item, text) in select.projection.iter_mut().zip(texts) {
            if let SelectItem::UnnamedExpr(expr) = item
                && !is_named_after_column(expr)
                && let Some(alias) = self.quoted_names.get(&text.to_ascii_lowercase())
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

impl VisitorMut for ColumnNamer<'_> {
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
