//! Inspects and builds expressions.

use std::ops::ControlFlow;

use sqlparser::ast::{
    BinaryOperator, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, Ident,
    InTarget, Visit, visit_expressions, visit_expressions_mut,
};
use sqlparser::parser::Parser;

use super::COLUMNS;
use super::dialect::ExactDialect;

/// SQLite's, except `min` and `max`.
const AGGREGATE_NAMES: [&str; 10] = [
    "avg",
    "count",
    "group_concat",
    "json_group_array",
    "json_group_object",
    "jsonb_group_array",
    "jsonb_group_object",
    "string_agg",
    "sum",
    "total",
];

/// A log in a `FROM` clause.
pub(super) struct LogReference {
    pub name: String,
    /// Its alias, or else its name.
    pub qualifier: Ident,
    /// Otherwise only a qualified column is known to be this log's.
    pub is_only_table: bool,
}

impl LogReference {
    /// Returns the index in [`COLUMNS`], if `expression` is a column of this log.
    pub fn find_column(&self, expression: &Expr) -> Option<usize> {
        let name = match expression {
            Expr::Identifier(name) if self.is_only_table => name,
            Expr::CompoundIdentifier(parts) => match &parts[..] {
                [table, name] if table.value.eq_ignore_ascii_case(&self.qualifier.value) => name,
                _ => return None,
            },
            Expr::Nested(inner) => return self.find_column(inner),
            _ => return None,
        };
        COLUMNS.iter().position(|(column, _)| name.value.eq_ignore_ascii_case(column))
    }

    pub fn has_column(&self, expression: &Expr) -> bool {
        has_expression(expression, |part| self.find_column(part).is_some())
    }

    /// Whether each expression in `node` depends on nothing but one record of this log.
    pub fn can_evaluate(&self, node: &impl Visit) -> bool {
        !has_expression(node, |part| match part {
            Expr::Identifier(_) | Expr::CompoundIdentifier(_) => self.find_column(part).is_none(),
            Expr::Function(function) => function.over.is_some() || is_aggregate(function),
            _ => !is_scalar_form(part),
        })
    }
}

pub(super) fn has_expression(node: &impl Visit, is_match: impl Fn(&Expr) -> bool) -> bool {
    let visit = |part: &Expr| match is_match(part) {
        true => ControlFlow::Break(()),
        false => ControlFlow::Continue(()),
    };
    visit_expressions(node, visit).is_break()
}

/// Whether SQLite is known to read this node as the parser has, and it is no subquery.
pub(super) fn is_scalar_form(expression: &Expr) -> bool {
    use Expr::*;
    matches!(
        expression,
        Between { .. }
            | BinaryOp { .. }
            | Case { .. }
            | Cast { .. }
            | Collate { .. }
            | CompoundIdentifier(_)
            | Function(_)
            | Identifier(_)
            | In { target: InTarget::List(_), .. }
            | IsDistinctFrom(..)
            | IsNotDistinctFrom(..)
            | IsNotNull(_)
            | IsNull(_)
            | Like { .. }
            | Nested(_)
            | Substring { .. }
            | Trim { .. }
            | Tuple(_)
            | UnaryOp { .. }
            | Value(_)
    )
}

/// The name in lower case of a JSON function that `expression` calls, without `json_` or `jsonb_`.
fn get_json_operation(expression: &Expr) -> Option<String> {
    let Expr::Function(function) = expression else { return None };
    let name = get_function_name(function);
    Some(name.strip_prefix("json")?.trim_start_matches('b').trim_start_matches('_').into())
}

/// Whether its result can have the subtype that tells JSON from text, which a table does not keep.
pub(super) fn sets_subtype(expression: &Expr) -> bool {
    matches!(expression, Expr::BinaryOp { op: BinaryOperator::Arrow, .. })
        || get_json_operation(expression).is_some_and(|name| name != "valid")
}

/// Whether its result can depend on the subtype of an argument.
pub(super) fn reads_subtype(expression: &Expr) -> bool {
    let others = ["", "array_length", "extract", "type", "valid"];
    matches!(expression, Expr::Function(function) if get_function_name(function) == "subtype")
        || get_json_operation(expression).is_some_and(|name| !others.contains(&name.as_str()))
}

/// Whether ordinary values make it fail: one that is no JSON, or no single escape character.
pub(super) fn can_fail(expression: &Expr) -> bool {
    let others = ["array", "extract", "group_array", "group_object", "object", "quote", "valid"];
    matches!(expression, Expr::Like { escape_char: Some(e), .. } if !matches!(**e, Expr::Value(_)))
        || get_json_operation(expression).is_some_and(|name| !others.contains(&name.as_str()))
}

/// The document of a call that returns no JSON, and fails for a record only if its column is no JSON.
pub(super) fn find_inspected_column<'a>(log: &LogReference, call: &'a Expr) -> Option<&'a Expr> {
    get_json_operation(call).filter(|name| matches!(name.as_str(), "type" | "array_length"))?;
    let Expr::Function(Function { args: FunctionArguments::List(list), .. }) = call else {
        return None;
    };
    let mut arguments = list.args.iter().map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expression)) => Some(expression),
        _ => None,
    });
    let document = arguments.next()?.filter(|document| log.find_column(document).is_some());
    document.filter(|_| arguments.all(|path| matches!(path, Some(Expr::Value(_)))))
}

/// Returns a copy of `call` with another first argument.
pub(super) fn replace_document(call: &Expr, document: Expr) -> Expr {
    let mut call = call.clone();
    if let Expr::Function(Function { args: FunctionArguments::List(list), .. }) = &mut call {
        list.args[0] = FunctionArg::Unnamed(FunctionArgExpr::Expr(document));
    }
    call
}

/// Whether its value can differ for each record although it has no column.
pub(super) fn is_random(expression: &Expr) -> bool {
    has_expression(
        expression,
        |part| matches!(part, Expr::Function(f) if get_function_name(f).starts_with("random")),
    )
}

/// In lower case.
pub(super) fn get_function_name(function: &Function) -> String {
    let name = function.name.0.last().and_then(|part| part.as_ident());
    name.map_or_else(String::new, |name| name.value.to_ascii_lowercase())
}

/// A window function is none.
pub(super) fn is_aggregate(function: &Function) -> bool {
    match get_function_name(function).as_str() {
        _ if function.over.is_some() => false,
        "min" | "max" => {
            matches!(&function.args, FunctionArguments::List(list) if list.args.len() == 1)
        }
        name => AGGREGATE_NAMES.contains(&name),
    }
}

pub(super) fn split_conjuncts(filter: Option<Expr>) -> Vec<Expr> {
    match filter {
        None => Vec::new(),
        Some(Expr::Nested(inner)) => split_conjuncts(Some(*inner)),
        Some(Expr::BinaryOp { left, op: BinaryOperator::And, right }) => {
            [left, right].into_iter().flat_map(|side| split_conjuncts(Some(*side))).collect()
        }
        Some(conjunct) => vec![conjunct],
    }
}

/// The tree is balanced, so that it is no deeper than the one that the conjuncts came from.
pub(super) fn join_conjuncts(conjuncts: &[Expr]) -> Option<Expr> {
    let filter = match conjuncts.split_at(conjuncts.len() / 2) {
        ([], last) => last.first()?.clone(),
        (left, right) => Expr::BinaryOp {
            left: Box::new(join_conjuncts(left)?),
            op: BinaryOperator::And,
            right: Box::new(join_conjuncts(right)?),
        },
    };
    Some(Expr::Nested(Box::new(filter)))
}

/// Parses `template`, in which each name of `arguments` stands for its expression.
pub(super) fn parse_template(template: &str, arguments: &[(&str, &Expr)]) -> Expr {
    let parser = Parser::new(&ExactDialect).try_with_sql(template);
    let mut expression =
        parser.and_then(|mut parser| parser.parse_expr()).expect("the template is valid");
    let _ = visit_expressions_mut(&mut expression, |part| {
        if let Expr::Identifier(name) = part
            && let Some((_, argument)) = arguments.iter().find(|(other, _)| *other == name.value)
        {
            *part = Expr::clone(argument);
        }
        ControlFlow::<()>::Continue(())
    });
    expression
}

#[cfg(test)]
mod tests {
    #[test]
    fn lists_every_aggregate_of_sqlite() {
        crate::allocator::install_allocator();
        let connection = rusqlite::Connection::open_in_memory().unwrap();
        let sql = "SELECT DISTINCT name FROM pragma_function_list WHERE type != 's' ORDER BY 1";
        let mut statement = connection.prepare(sql).unwrap();
        let names = statement.query_map([], |row| row.get::<_, String>(0)).unwrap().flatten();
        // The others are only window functions.
        let is_aggregate = |name: &String| {
            ["1", "1, 1"]
                .iter()
                .any(|list| connection.prepare(&format!("SELECT {name}({list})")).is_ok())
        };
        let names = names.filter(is_aggregate).filter(|name| name != "min" && name != "max");
        assert_eq!(Vec::from_iter(names), super::AGGREGATE_NAMES);
    }
}
