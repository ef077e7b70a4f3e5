//! Splits a query into fragments, each of which reads one log, and a final statement.

mod bounds;
mod column_names;
mod dialect;
mod expressions;
mod lowering;
mod parsing;

use std::ops::ControlFlow;

use rusqlite::Connection;
use sqlparser::ast::{
    Expr, Ident, JoinOperator, Query, Select, SelectItem, SetExpr, TableAlias, TableFactor,
    VisitMut, VisitorMut,
};

pub use self::bounds::ScanBounds;
use self::bounds::{Condition, list_conditions};
use self::expressions::{
    LogReference, has_expression, join_conjuncts, parse_template, reads_subtype, split_conjuncts,
};
use self::lowering::{Surroundings, lower_select};
use self::parsing::{ParsedQuery, parse_query};
use crate::engine::Result;

/// The name and the type of each column of a log.
const COLUMNS: [(&str, &str); 6] = [
    ("partition", "INTEGER"),
    ("offset", "INTEGER"),
    ("timestamp", "INTEGER"),
    ("key", "TEXT"),
    ("value", "TEXT"),
    ("headers", "TEXT"),
];
/// Starts the names of generated tables and columns. No log's name has it.
const GENERATED_PREFIX: char = '#';

fn list_column_definitions() -> Vec<String> {
    COLUMNS.iter().map(|(name, type_name)| format!("\"{name}\" {type_name}")).collect()
}

pub(crate) fn format_record_table(name: &str) -> String {
    format!(
        "CREATE TABLE \"{}\" ({})",
        name.replace('"', "\"\""),
        list_column_definitions().join(", ")
    )
}

fn generate_name(index: usize) -> Ident {
    Ident::with_quote('"', format!("{GENERATED_PREFIX}{index}"))
}

pub(crate) struct Fragment {
    pub log_name: String,
    /// Reads the table `records`.
    pub sql: String,
    /// Every record that `sql` uses meets them.
    pub conditions: Vec<Condition>,
    /// The table that collects its rows, and the definitions of that table's columns.
    pub table_name: Ident,
    pub columns: Vec<String>,
    /// What the final statement reads instead of that table.
    subquery_sql: Option<String>,
    /// Returns fewer rows of that table, for which the final statement has the same result.
    pub merge_sql: Option<String>,
    /// The final statement needs only this many rows, and any will do.
    pub sufficient_row_count: Option<u64>,
}

impl Fragment {
    /// Selects `expressions` from the records that meet `conjuncts`.
    fn new(
        log: &LogReference,
        table_name: Ident,
        expressions: &[String],
        conjuncts: &[Expr],
    ) -> Self {
        let mut sql =
            format!("SELECT {} FROM records AS {}", expressions.join(", "), log.qualifier);
        sql.extend(join_conjuncts(conjuncts).map(|filter| format!(" WHERE {filter}")));
        Self {
            log_name: log.name.clone(),
            sql,
            conditions: conjuncts
                .iter()
                .flat_map(|conjunct| list_conditions(log, conjunct))
                .collect(),
            table_name,
            columns: list_column_definitions(),
            subquery_sql: None,
            merge_sql: None,
            sufficient_row_count: None,
        }
    }
}

pub(crate) struct Plan {
    pub columns: Vec<String>,
    pub fragments: Vec<Fragment>,
    pub final_sql: String,
}

struct Planner {
    fragments: Vec<Fragment>,
    /// The names of the common table expressions of each enclosing query.
    scopes: Vec<Vec<String>>,
    /// Whether the query can read each of [`COLUMNS`].
    used_columns: [bool; COLUMNS.len()],
    /// A column has a collation, which the expression that it replaces lacks.
    allows_lowering: bool,
    /// It compares names, and lowering changes that of an expression without an alias.
    has_natural_join: bool,
    reads_subtypes: bool,
    /// SQLite takes that name for the row ID of a fragment's table, even if it is an alias.
    has_oid: bool,
}

fn is_oid(expression: &Expr) -> bool {
    let name = match expression {
        Expr::Identifier(name) => Some(name),
        Expr::CompoundIdentifier(parts) => parts.last(),
        _ => None,
    };
    name.is_some_and(|name| name.value.eq_ignore_ascii_case("oid"))
}

fn has_unnamed_expression(log: &LogReference, select: &Select) -> bool {
    let mut items = select.projection.iter();
    items.any(|item| matches!(item, SelectItem::UnnamedExpr(e) if log.find_column(e).is_none()))
}

impl Planner {
    fn find_log(&self, table: &TableFactor, is_only_table: bool) -> Option<LogReference> {
        let TableFactor::Table { name, alias, args: None, .. } = table else { return None };
        let name = name.0.last()?.as_ident()?;
        let is_derived = name.value.starts_with(GENERATED_PREFIX)
            || self.scopes.iter().flatten().any(|other| other.eq_ignore_ascii_case(&name.value));
        let qualifier = alias.as_ref().map_or(name, |alias| &alias.name).clone();
        (!is_derived).then(|| LogReference { name: name.value.clone(), qualifier, is_only_table })
    }

    fn replace_log(&mut self, table: &mut TableFactor, log: LogReference, fragment: Fragment) {
        let TableFactor::Table { name, alias, .. } = table else {
            unreachable!("a log is a table")
        };
        *name = vec![fragment.table_name.clone()].into();
        *alias =
            Some(TableAlias { explicit: true, name: log.qualifier, columns: Vec::new(), at: None });
        // A subquery has no row ID.
        let plain_sql = self.has_oid.then(|| format!("(SELECT * FROM {})", fragment.table_name));
        let subquery_sql = fragment.subquery_sql.clone().or(plain_sql);
        if let Some(Expr::Subquery(subquery)) = subquery_sql.map(|sql| parse_template(&sql, &[])) {
            let alias = alias.take();
            *table = TableFactor::Derived { lateral: false, subquery, alias, sample: None };
        }
        self.fragments.push(fragment);
    }

    /// Replaces `log` with a fragment that only filters it.
    fn add_filter_fragment(
        &mut self,
        table: &mut TableFactor,
        log: LogReference,
        conjuncts: &[Expr],
    ) {
        let columns =
            COLUMNS.iter().zip(self.used_columns).map(|((name, _), is_used)| match is_used {
                true => format!("\"{name}\""),
                false => "NULL".into(),
            });
        let table_name = generate_name(self.fragments.len());
        let fragment = Fragment::new(&log, table_name, &Vec::from_iter(columns), conjuncts);
        self.replace_log(table, log, fragment);
    }

    /// Moves the conjuncts of the `WHERE` clause that read only one log into its fragment.
    fn push_filters(&mut self, select: &mut Select) {
        use JoinOperator::{CrossJoin, Inner, Join};
        let mut joins = select.from.iter().flat_map(|item| &item.joins);
        let is_only_table = select.from.len() + joins.clone().count() == 1;
        if !joins.all(|join| matches!(join.join_operator, Join(_) | Inner(_) | CrossJoin(_))) {
            return;
        }
        let mut conjuncts = split_conjuncts(select.selection.take());
        for item in &mut select.from {
            let joined = item.joins.iter_mut().map(|join| &mut join.relation);
            for table in [&mut item.relation].into_iter().chain(joined) {
                if let Some(log) = self.find_log(table, is_only_table) {
                    let pushed = Vec::from_iter(conjuncts.extract_if(.., |e| log.can_evaluate(e)));
                    self.add_filter_fragment(table, log, &pushed);
                }
            }
        }
        select.selection = join_conjuncts(&conjuncts);
    }

    /// The `ORDER BY` and `LIMIT` of `query` apply directly to `body`, unless that is a part of a
    /// compound `SELECT`.
    fn plan_body(&mut self, body: &mut SetExpr, query: &mut Query, is_compound: bool) {
        match body {
            SetExpr::SetOperation { left, right, .. } => {
                self.plan_body(left, query, true);
                self.plan_body(right, query, true);
            }
            SetExpr::Select(select) => {
                let table_name = generate_name(self.fragments.len());
                let (is_nested, reads_subtypes) = (self.scopes.len() > 1, self.reads_subtypes);
                let surroundings = Surroundings { query, is_compound, is_nested, reads_subtypes };
                if let [item] = &select.from[..]
                    && item.joins.is_empty()
                    && self.allows_lowering
                    && let Some(log) = self.find_log(&item.relation, true)
                    && !(self.has_natural_join && has_unnamed_expression(&log, select))
                    && let Some(fragment) = lower_select(&log, table_name, select, surroundings)
                {
                    self.replace_log(&mut select.from[0].relation, log, fragment);
                } else {
                    self.push_filters(select);
                }
            }
            _ => {}
        }
    }
}

impl VisitorMut for Planner {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        let tables = query.with.iter().flat_map(|with| &with.cte_tables);
        self.scopes.push(tables.map(|table| table.alias.name.value.clone()).collect());
        let mut body = query.body.clone();
        self.plan_body(&mut body, query, false);
        query.body = body;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.scopes.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<()> {
        if let Some(log) = self.find_log(table, false) {
            self.add_filter_fragment(table, log, &[]);
        }
        ControlFlow::Continue(())
    }
}

/// Creates tables in `connection`.
pub(crate) fn create_plan(connection: &Connection, sql: &str) -> Result<Plan> {
    let ParsedQuery { mut query, columns, used_columns, has_natural_join } =
        parse_query(connection, sql)?;
    let has_collation = has_expression(&query, |part| matches!(part, Expr::Collate { .. }));
    let mut planner = Planner {
        fragments: Vec::new(),
        scopes: Vec::new(),
        used_columns,
        allows_lowering: !has_collation,
        has_natural_join,
        reads_subtypes: has_expression(&query, reads_subtype),
        has_oid: has_expression(&query, is_oid),
    };
    let _ = query.visit(&mut planner);
    Ok(Plan { columns, fragments: planner.fragments, final_sql: query.to_string() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn joins_on_moved_expressions_have_an_index() {
        crate::allocator::install_allocator();
        let join =
            "SELECT 1 FROM (SELECT ID AS id FROM a) JOIN (SELECT ID AS id FROM b) USING (id)";
        let lookup = "SELECT (SELECT offset FROM b WHERE ID = id) FROM (SELECT ID AS id FROM a)";
        let extraction = "value ->> 'id'";
        let casts = [(join, "CAST(key AS INTEGER)"), (join, "CAST(key AS NUMERIC)")];
        for (sql, id) in [(join, extraction), (lookup, extraction)].into_iter().chain(casts) {
            let sql = sql.replace("ID", id);
            let connection = Connection::open_in_memory().unwrap();
            let plan = create_plan(&connection, &sql).unwrap();
            for Fragment { table_name, columns, .. } in &plan.fragments {
                let definition = format!("CREATE TABLE {table_name} ({})", columns.join(", "));
                connection.execute(&definition, []).unwrap();
            }
            let mut statement =
                connection.prepare(&format!("EXPLAIN QUERY PLAN {}", plan.final_sql)).unwrap();
            let steps = statement.query_map([], |row| row.get::<_, String>(3)).unwrap();
            let steps = Vec::from_iter(steps.flatten());
            assert!(steps.iter().any(|step| step.contains("AUTOMATIC")), "{sql}: {steps:?}");
        }
    }

    #[test]
    fn natural_join_of_named_aggregates_is_split() {
        crate::allocator::install_allocator();
        let sql = "SELECT * FROM (SELECT key, count(*) AS n FROM a GROUP BY key)
            NATURAL JOIN (SELECT key, count(*) AS m FROM b GROUP BY key)";
        let plan = create_plan(&Connection::open_in_memory().unwrap(), sql).unwrap();
        assert_eq!(plan.fragments.iter().filter(|f| f.merge_sql.is_some()).count(), 2);
    }
}
