//! Moves the work of a `SELECT` from one log into its fragment.
//!
//! Each largest expression that depends on one record becomes a column of the fragment. If all
//! aggregates can be combined from partial ones, the fragment groups by those columns. Its groups are
//! then at least as fine as the query's, so the rest of the `SELECT` can stay as it is.
//!
//! A `SELECT` with any part for which that is not known to be equivalent is left whole.

use std::ops::ControlFlow;

use sqlparser::ast::{
    Distinct, DuplicateTreatment, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments,
    GroupByExpr, Ident, LimitClause, OrderBy, OrderByExpr, OrderByKind, Query, Select, SelectItem,
    VisitMut, VisitorMut,
};

use super::expressions::{
    LogReference, can_fail, find_inspected_column, get_function_name, has_expression, is_aggregate,
    is_random, is_scalar_form, join_conjuncts, parse_template, reads_subtype, replace_document,
    sets_subtype, split_conjuncts,
};
use super::{COLUMNS, Fragment, GENERATED_PREFIX, generate_name};

/// What the rest of the statement does with a `SELECT`.
pub(super) struct Surroundings<'a> {
    /// It has the `ORDER BY` and the `LIMIT`.
    pub query: &'a mut Query,
    pub is_compound: bool,
    pub is_nested: bool,
    /// Whether any part of the statement does.
    pub reads_subtypes: bool,
}

struct Column {
    sql: String,
    /// Empty unless it is a column of the log or a cast. No type converts a value then.
    type_name: &'static str,
    /// The table's column then has no type, since `NUMERIC` would store 5.0 as 5.
    is_numeric_cast: bool,
    /// The aggregate that combines its values, if it is a partial aggregate.
    merge_function: Option<&'static str>,
}

struct Lowering<'a> {
    log: &'a LogReference,
    is_grouped: bool,
    /// Without `GROUP BY`, an aggregation of no record evaluates the other expressions for nulls.
    moves_only_columns: bool,
    /// SQLite evaluates a result column only for the rows that pass the later filters.
    has_later_filter: bool,
    columns: Vec<Column>,
    /// What a grouped fragment computes from each record. SQLite would otherwise sort whole values,
    /// and parse each one again after the sort.
    inputs: Vec<String>,
}

/// SQLite returns null for NaN, the sum of both infinities. A later sum would skip that, so a text
/// stands for it.
fn format_partial_sum(sum: &str, value_count: &str) -> String {
    format!("coalesce({sum}, iif({value_count}, 'NaN', NULL))")
}

fn is_sum(function_name: &str) -> bool {
    matches!(function_name, "sum" | "total")
}

/// Combines the results of [`format_partial_sum`] in the column `column_name`.
fn format_final_sum(function_name: &str, column_name: &str) -> String {
    format!("iif(total({column_name} IS 'NaN'), NULL, {function_name}({column_name}))")
}

fn format_input_name(index: usize) -> String {
    format!("input{index}")
}

/// The fragment's column, if `expression` is a result of [`Lowering::add_column`].
fn find_generated_name(expression: &Expr) -> Option<Expr> {
    matches!(expression, Expr::Identifier(name) if name.value.starts_with(GENERATED_PREFIX))
        .then(|| expression.clone())
}

fn remove_parentheses(expression: &Expr) -> &Expr {
    match expression {
        Expr::Nested(inner) => remove_parentheses(inner),
        _ => expression,
    }
}

/// The affinity of a cast, by SQLite's rules. It omits `NUMERIC`: such a column would store 5.0 as 5.
fn find_cast_type(expression: &Expr) -> Option<&'static str> {
    let Expr::Cast { data_type, .. } = remove_parentheses(expression) else { return None };
    let name = data_type.to_string().to_ascii_uppercase();
    let rules: [(&[&str], _); 4] = [
        (&["INT"], "INTEGER"),
        (&["CHAR", "CLOB", "TEXT"], "TEXT"),
        (&["BLOB"], "BLOB"),
        (&["REAL", "FLOA", "DOUB"], "REAL"),
    ];
    let rule = rules.iter().find(|(parts, _)| parts.iter().any(|part| name.contains(part)));
    rule.map(|(_, type_name)| *type_name)
}

fn is_distinct(function: &Function) -> bool {
    matches!(&function.args, FunctionArguments::List(list)
        if list.duplicate_treatment == Some(DuplicateTreatment::Distinct))
}

impl Lowering<'_> {
    /// The fragment evaluates `call` for valid documents, and returns the others, for which the final
    /// statement does. So it fails only for a row that passes the later filters.
    fn defer_failure(&mut self, call: &Expr, document: &Expr) -> Expr {
        let select_document = |choices| {
            parse_template(&format!("iif(json_valid(x, 10), {choices})"), &[("x", document)])
        };
        let result = self.add_column(&replace_document(call, select_document("x, NULL")), None);
        let failure = replace_document(call, self.add_column(&select_document("NULL, x"), None));
        parse_template("coalesce(x, y)", &[("x", &result), ("y", &failure)])
    }

    fn add_input(&mut self, expression: &Expr) -> Expr {
        // Without an affinity, the subquery converts no value.
        let sql = format!("+({expression})");
        let index = self.inputs.iter().position(|input| *input == sql);
        let index = index.filter(|_| !is_random(expression)).unwrap_or_else(|| {
            self.inputs.push(sql);
            self.inputs.len() - 1
        });
        Expr::Identifier(Ident::new(format_input_name(index)))
    }

    /// Returns a reference to the new column, which has the affinity of `expression`.
    fn add_column(&mut self, expression: &Expr, merge_function: Option<&'static str>) -> Expr {
        let sql = match self.is_grouped && merge_function.is_none() {
            true => self.add_input(expression).to_string(),
            false => expression.to_string(),
        };
        let type_name = self.log.find_column(expression).map(|index| COLUMNS[index].1);
        let type_name = type_name.or_else(|| find_cast_type(expression)).unwrap_or("");
        let index = self.columns.iter().position(|column| column.sql == sql);
        let index = index.filter(|_| !is_random(expression)).unwrap_or_else(|| {
            let is_cast = matches!(remove_parentheses(expression), Expr::Cast { .. });
            let is_numeric_cast = is_cast && type_name.is_empty();
            self.columns.push(Column { sql, type_name, is_numeric_cast, merge_function });
            self.columns.len() - 1
        });
        Expr::Identifier(generate_name(index))
    }

    fn can_split(&self, function: &Function) -> bool {
        ["count", "sum", "total", "avg", "min", "max"]
            .contains(&get_function_name(function).as_str())
            && !is_distinct(function)
            && matches!(&function.args, FunctionArguments::List(list) if list.clauses.is_empty())
            && self.log.can_evaluate(&function.args)
            && self.log.can_evaluate(&function.filter)
            && !function.filter.as_deref().is_some_and(is_random)
    }

    /// Returns the expression that combines the partial results of `function`.
    fn split_aggregate(&mut self, function: &Function) -> Expr {
        let function = &mut function.clone();
        if let FunctionArguments::List(list) = &mut function.args
            && let [FunctionArg::Unnamed(FunctionArgExpr::Expr(argument))] = &mut list.args[..]
        {
            if let Some(filter) = &function.filter {
                *argument = parse_template("iif(c, x, NULL)", &[("c", filter), ("x", argument)]);
            }
            *argument = self.add_input(argument);
        }
        if let Some(filter) = &mut function.filter {
            **filter = self.add_input(filter);
        }
        let mut add_partial = |name: &str, merge_function| {
            let call = |name: &str| {
                Expr::Function(Function { name: vec![Ident::new(name)].into(), ..function.clone() })
            };
            let partial = match is_sum(name) {
                true => parse_template(
                    &format_partial_sum("s", "n"),
                    &[("s", &call(name)), ("n", &call("count"))],
                ),
                false => call(name),
            };
            self.add_column(&partial, Some(merge_function))
        };
        let name = get_function_name(function);
        let (merge_function, template) = match name.as_str() {
            "avg" => {
                let (total, count) = (add_partial("total", "total"), add_partial("count", "sum"));
                let template = format!("({} / sum(n))", format_final_sum("total", "x"));
                return parse_template(&template, &[("x", &total), ("n", &count)]);
            }
            "count" => ("sum", "coalesce(sum(x), 0)".into()),
            "sum" => ("sum", format_final_sum("sum", "x")),
            "total" => ("total", format_final_sum("total", "x")),
            "min" => ("min", "min(x)".into()),
            _ => ("max", "max(x)".into()),
        };
        parse_template(&template, &[("x", &add_partial(&name, merge_function))])
    }

    /// Makes `fragment` group by `keys`, or else by all columns that are no aggregates.
    fn add_grouping(&self, fragment: &mut Fragment, keys: Option<Vec<String>>) {
        let names = (0..).map(generate_name).zip(&self.columns);
        let scalars = names.clone().filter(|(_, column)| column.merge_function.is_none());
        // 3 and 3.0 are one group, but the final statement can tell them apart.
        let format_key = |(name, column): (Ident, &Column)| match column.type_name {
            "" => format!("{name}, typeof({name}) = 'real'"),
            _ => name.to_string(),
        };
        let keys = keys.unwrap_or_else(|| scalars.map(format_key).collect());
        let clause = match keys.is_empty() {
            true => "HAVING count(*) > 0".into(),
            false => format!("GROUP BY {}", keys.join(", ")),
        };
        let merged =
            Vec::from_iter(names.map(|(name, column)| match column.merge_function.unwrap_or("") {
                function if is_sum(function) => {
                    let sum = format_final_sum(function, &name.to_string());
                    format_partial_sum(&sum, &format!("count({name})"))
                }
                function => format!("{function}({name})"),
            }));
        fragment.sql += &format!(" {clause}");
        fragment.merge_sql =
            Some(format!("SELECT {} FROM {} {clause}", merged.join(", "), fragment.table_name));
    }
}

impl VisitorMut for Lowering<'_> {
    /// The statement cannot be lowered.
    type Break = ();

    fn pre_visit_expr(&mut self, expression: &mut Expr) -> ControlFlow<()> {
        match &*expression {
            Expr::Tuple(_) => {}
            _ if self.has_later_filter
                && let Some(document) = find_inspected_column(self.log, expression) =>
            {
                *expression = self.defer_failure(expression, document);
            }
            _ if self.log.can_evaluate(expression)
                && !(self.has_later_filter && has_expression(expression, can_fail)) =>
            {
                let is_moved = match self.moves_only_columns {
                    true => self.log.find_column(expression).is_some(),
                    false => self.log.has_column(expression) || is_random(expression),
                };
                if is_moved {
                    *expression = self.add_column(expression, None);
                }
            }
            Expr::Function(function)
                if self.is_grouped && is_aggregate(function) && self.can_split(function) =>
            {
                *expression = self.split_aggregate(function);
            }
            _ if reads_subtype(expression) => return ControlFlow::Break(()),
            Expr::Function(function) if self.moves_only_columns && is_aggregate(function) => {
                let mut function = function.clone();
                self.moves_only_columns = false;
                function.visit(self)?;
                self.moves_only_columns = true;
                *expression = Expr::Function(function);
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

/// Replaces each wildcard with the columns, and gives each column its name as an alias.
fn expand_projection(log: &LogReference, projection: Vec<SelectItem>) -> Vec<SelectItem> {
    let create_item = |index: usize| {
        let alias = Ident::with_quote('"', COLUMNS[index].0);
        SelectItem::ExprWithAlias { expr: Expr::Identifier(alias.clone()), alias }
    };
    let expand_item = |item: SelectItem| match &item {
        SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..) => {
            (0..COLUMNS.len()).map(create_item).collect()
        }
        SelectItem::UnnamedExpr(expression) => {
            vec![log.find_column(expression).map_or(item, create_item)]
        }
        _ => vec![item],
    };
    projection.into_iter().flat_map(expand_item).collect()
}

fn parse_count(expression: &Expr) -> Option<u32> {
    matches!(expression, Expr::Value(_)).then(|| expression.to_string().parse().ok())?
}

/// The result column that a term of `ORDER BY` or `GROUP BY` names by its alias or its position.
fn find_result_column<'a>(projection: &'a [SelectItem], term: &Expr) -> Option<&'a Expr> {
    let item = match term {
        Expr::Nested(inner) => return find_result_column(projection, inner),
        Expr::Identifier(name) => projection.iter().find(|item| match item {
            SelectItem::ExprWithAlias { alias, .. } => {
                alias.value.eq_ignore_ascii_case(&name.value)
            }
            _ => false,
        }),
        _ => projection.get(parse_count(term)?.checked_sub(1)? as usize),
    };
    match item? {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    }
}

/// The fragment's column that the lowered `term` equals.
fn find_fragment_column(projection: &[SelectItem], term: &Expr) -> Option<Expr> {
    find_generated_name(find_result_column(projection, term).unwrap_or(term))
}

/// Makes `fragment` return only the rows that can be within `limit`.
fn add_limit(
    fragment: &mut Fragment,
    projection: &[SelectItem],
    order: &[OrderByExpr],
    limit: &LimitClause,
) -> Option<()> {
    let LimitClause::LimitOffset { limit: Some(limit), offset, .. } = limit else { return None };
    let skipped_count = offset.as_ref().map_or(Some(0), |offset| parse_count(&offset.value))?;
    let row_count = u64::from(parse_count(limit)?) + u64::from(skipped_count);
    let format_term = |term: &OrderByExpr| {
        let expr = find_fragment_column(projection, &term.expr)?;
        Some(OrderByExpr { expr, ..term.clone() }.to_string())
    };
    let terms: Vec<_> = order.iter().map(format_term).collect::<Option<_>>()?;
    let clause = match terms.is_empty() {
        true => format!("LIMIT {row_count}"),
        false => format!("ORDER BY {} LIMIT {row_count}", terms.join(", ")),
    };
    fragment.sql += &format!(" {clause}");
    fragment.merge_sql = Some(format!("SELECT * FROM {} {clause}", fragment.table_name));
    fragment.sufficient_row_count = terms.is_empty().then_some(row_count);
    Some(())
}

/// Whether each name keeps its meaning after [`expand_projection`]. The terms of a compound's `order`
/// can also equal the expression of a result column.
fn preserves_names(log: &LogReference, projection: &[SelectItem], order: &[OrderByExpr]) -> bool {
    let is_shadowed = |item: &SelectItem| match item {
        SelectItem::UnnamedExpr(expression) => log.find_column(expression).is_some_and(|index| {
            find_result_column(projection, &Expr::Identifier(Ident::new(COLUMNS[index].0)))
                .is_some()
        }),
        _ => false,
    };
    let is_renamed = |column_index: usize| {
        projection.iter().any(|item| matches!(item, SelectItem::ExprWithAlias { expr, alias }
            if log.find_column(expr) == Some(column_index) && !alias.value.eq_ignore_ascii_case(COLUMNS[column_index].0)))
    };
    let is_name = |term: &OrderByExpr| match &term.expr {
        Expr::Identifier(_) => !log.find_column(&term.expr).is_some_and(is_renamed),
        expression => parse_count(expression).is_some(),
    };
    !projection.iter().any(is_shadowed) && order.iter().all(is_name)
}

/// Returns a subquery whose columns have the affinities that those of `table_name` cannot have.
/// SQLite builds no automatic index on an expression, but does on such a column, since the limit keeps
/// the subquery from being flattened.
fn format_subquery(columns: &[Column], table_name: &Ident) -> Option<String> {
    let lacks_type = |c: &Column| c.type_name.is_empty() && c.merge_function.is_none();
    let format_item = |(name, column): (Ident, &Column)| match column {
        // A second cast changes no value.
        Column { is_numeric_cast: true, .. } => format!("CAST({name} AS NUMERIC) AS {name}"),
        _ if lacks_type(column) => format!("+{name} AS {name}"),
        _ => name.to_string(),
    };
    let items = Vec::from_iter((0..).map(generate_name).zip(columns).map(format_item));
    let mut sql = format!("SELECT {} FROM {table_name}", items.join(", "));
    if columns.iter().any(|column| column.is_numeric_cast) {
        // Only in a compound does SQLite give a cast an affinity that stores 5.0 as it is.
        sql += &format!(" UNION ALL SELECT {} WHERE 0", vec!["NULL"; items.len()].join(", "));
    }
    columns.iter().any(lacks_type).then(|| format!("({sql} LIMIT -1)"))
}

/// With `None`, nothing is changed.
pub(super) fn lower_select(
    log: &LogReference,
    table_name: Ident,
    original: &mut Select,
    Surroundings { query, is_compound, is_nested, reads_subtypes }: Surroundings,
) -> Option<Fragment> {
    let terms = match &mut query.order_by {
        Some(OrderBy { kind: OrderByKind::Expressions(terms), .. }) => terms,
        _ => &mut Vec::new(),
    };
    let (original_order, compound_order, limit) = match is_compound {
        true => (&mut Vec::new(), &terms[..], None),
        false => (terms, &[][..], query.limit_clause.as_ref()),
    };
    if !preserves_names(log, &original.projection, compound_order) {
        return None;
    }
    let (mut select, mut order) = (original.clone(), original_order.clone());
    select.projection = expand_projection(log, std::mem::take(&mut select.projection));
    let (pushed, remaining): (Vec<_>, Vec<_>) =
        split_conjuncts(select.selection.take()).into_iter().partition(|e| log.can_evaluate(e));
    select.selection = join_conjuncts(&remaining);

    let mut lowering = Lowering {
        log,
        is_grouped: false,
        moves_only_columns: false,
        has_later_filter: false,
        columns: Vec::new(),
        inputs: Vec::new(),
    };
    let has_part = |is_match: &dyn Fn(&Expr) -> bool| {
        has_expression(&select, is_match) || has_expression(&order, is_match)
    };
    let has_function = |is_match: &dyn Fn(&Function) -> bool| {
        has_part(&|part| matches!(part, Expr::Function(function) if is_match(function)))
    };
    let has_groups =
        matches!(&select.group_by, GroupByExpr::Expressions(terms, _) if !terms.is_empty());
    let (has_window, has_distinct_argument) =
        (has_function(&|f| f.over.is_some()), has_function(&is_distinct));
    let (is_aggregation, has_filter) =
        (has_groups || has_function(&is_aggregate), has_function(&|f| f.filter.is_some()));
    lowering.has_later_filter = select.selection.is_some() || (is_nested && !is_aggregation);
    let can_defer = |part: &Expr| !is_aggregation && find_inspected_column(log, part).is_some();
    if has_part(&|part| !is_scalar_form(part))
        || (lowering.has_later_filter && has_part(&|part| can_fail(part) && !can_defer(part)))
        || (is_nested && reads_subtypes && has_part(&sets_subtype))
    {
        return None;
    }
    lowering.moves_only_columns = is_aggregation && !has_groups;
    lowering.is_grouped = match is_aggregation {
        true => !has_function(&|f| is_aggregate(f) && !is_distinct(f) && !lowering.can_split(f)),
        false => select.distinct == Some(Distinct::Distinct) && !has_window,
    };

    VisitMut::visit(&mut select, &mut lowering).continue_value()?;
    for term in
        order.iter_mut().filter(|term| find_result_column(&select.projection, &term.expr).is_none())
    {
        term.visit(&mut lowering).continue_value()?;
    }
    if lowering.columns.is_empty() {
        lowering.add_column(&parse_template("NULL", &[]), None);
    }
    let columns = (0..).map(generate_name).zip(&lowering.columns);
    let expressions =
        Vec::from_iter(columns.clone().map(|(name, c)| format!("{} AS {name}", c.sql)));
    let mut fragment = if lowering.inputs.is_empty() {
        Fragment::new(log, table_name, &expressions, &pushed)
    } else {
        let inputs = lowering.inputs.iter().enumerate();
        let inputs = inputs.map(|(index, sql)| format!("{sql} AS {}", format_input_name(index)));
        let fragment = Fragment::new(log, table_name, &Vec::from_iter(inputs), &pushed);
        // The limit keeps SQLite from flattening the subquery.
        let sql = format!("SELECT {} FROM ({} LIMIT -1)", expressions.join(", "), fragment.sql);
        Fragment { sql, ..fragment }
    };
    fragment.subquery_sql = format_subquery(&lowering.columns, &fragment.table_name);
    fragment.columns = columns.map(|(name, c)| format!("{name} {}", c.type_name)).collect();

    if lowering.is_grouped {
        // Beside one `min` or `max`, SQLite takes the other columns from the row that has it. Those
        // then need not be keys, so the last value of each key takes no memory for earlier ones.
        let functions = Vec::from_iter(lowering.columns.iter().filter_map(|c| c.merge_function));
        let selects_row = matches!(functions[..], ["min" | "max"])
            && !(has_distinct_argument || has_filter || select.selection.is_some());
        let keys = match &select.group_by {
            GroupByExpr::Expressions(terms, _) if selects_row => terms
                .iter()
                .map(|term| Some(find_fragment_column(&select.projection, term)?.to_string()))
                .collect(),
            _ => None,
        };
        lowering.add_grouping(&mut fragment, keys);
    } else if let Some(limit) =
        limit.filter(|_| !(is_aggregation || has_window || select.selection.is_some()))
    {
        add_limit(&mut fragment, &select.projection, &order, limit);
    }
    (*original, *original_order) = (select, order);
    Some(fragment)
}
