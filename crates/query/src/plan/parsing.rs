//! Checks a query with SQLite, and then parses it into a tree that can be rewritten.

use std::ops::ControlFlow;

use rusqlite::Connection;
use sqlparser::ast::{
    BinaryOperator, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, InTarget, Query,
    Select, SelectItem, Statement, TableFactor, Value, Visit, Visitor, visit_expressions,
    visit_expressions_mut,
};
use sqlparser::dialect::SQLiteDialect;
use sqlparser::keywords::Keyword;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::{Location, Token, TokenWithSpan, Tokenizer};

use super::column_names::ColumnNamer;
use super::dialect::ExactDialect;
use super::expressions::{get_function_name, parse_template};
use super::{COLUMNS, GENERATED_PREFIX, format_record_table};
use crate::allocator::run_with_deferred_budget;
use crate::engine::{INVALID_JSON_FUNCTION, MAX_EXPRESSION_DEPTH, QueryError, Result};

/// These bound the recursion and the backtracking of both parsers.
const MAX_SQL_BYTES: usize = 16 << 10;
const MAX_PARENTHESIS_DEPTH: usize = 20;
const MAX_SELECT_COUNT: usize = 64;
/// The planner joins all conjuncts into one chain, whatever their parentheses.
const MAX_AND_COUNT: usize = 100;
/// SQLite substitutes the expressions of a subquery into its caller without checking their depth.
const MAX_TOTAL_DEPTH: i32 = 400;
/// The planner expands these outside the memory limit, also in an unused `WITH` table, which SQLite
/// does not check.
const MAX_WILDCARD_COUNT: usize = 100;
const MAX_TABLE_COUNT: usize = 100;
/// Each takes up to 7 KB while the planner copies it.
const MAX_EXPRESSION_COUNT: usize = 1500;
/// The parser takes up to 2 KB for an item of a list, before any check of its tree.
const MAX_COMMA_COUNT: usize = 4000;
const MAX_LOG_COUNT: usize = 16;
const QUOTING_HINT: &str = "put a name with '-', '.' or ':' in double quotes";

pub(super) struct ParsedQuery {
    pub query: Box<Query>,
    /// The names of the result's columns.
    pub columns: Vec<String>,
    pub used_columns: [bool; COLUMNS.len()],
    pub has_natural_join: bool,
}

fn create_error_at(Location { line, column }: Location, message: &str) -> QueryError {
    QueryError::Invalid(format!("line {line}, column {column}: {message}"))
}

fn create_statement_error() -> QueryError {
    create_error_at(Location::new(1, 1), "a query is exactly one SELECT, without parameters")
}

fn locate_error(sql: &str, byte_offset: usize, message: &str) -> QueryError {
    let prefix = &sql[..sql.floor_char_boundary(byte_offset)];
    let line = prefix.matches('\n').count() + 1;
    let column = prefix.chars().rev().take_while(|character| *character != '\n').count() + 1;
    let is_in_name = sql[prefix.len()..].starts_with(['-', ':']);
    let hint = if is_in_name { format!("; {QUOTING_HINT}") } else { String::new() };
    create_error_at(Location::new(line as u64, column as u64), &format!("{message}{hint}"))
}

/// Prepares `sql` against an empty table for each log that it names. Returns its column names.
fn check_statement(connection: &Connection, sql: &str) -> Result<Vec<String>> {
    for _ in 0..=MAX_LOG_COUNT {
        let (message, byte_offset) = match connection.prepare(sql) {
            Ok(statement) if statement.readonly() && statement.parameter_count() == 0 => {
                let list_names = || Ok(statement.column_names().map(Into::into).collect());
                return Ok(run_with_deferred_budget(list_names)?);
            }
            Ok(_) | Err(rusqlite::Error::MultipleStatement) => return Err(create_statement_error()),
            Err(rusqlite::Error::SqlInputError { msg, offset, .. }) => (msg, Some(offset as usize)),
            Err(error) => match error.into() {
                QueryError::Invalid(message) => (message, None),
                error => return Err(error),
            },
        };
        let Some(name) = message.strip_prefix("no such table: ") else {
            return Err(match byte_offset {
                Some(byte_offset) => locate_error(sql, byte_offset, &message),
                None if message == "incomplete input" => {
                    locate_error(sql, sql.trim_end().len(), &message)
                }
                None if message == "not authorized" => create_statement_error(),
                None => QueryError::Invalid(message),
            });
        };
        connection.execute(&format_record_table(name), []).map_err(|error| match error.into() {
            QueryError::Invalid(_) => QueryError::Invalid(format!("{message}; {QUOTING_HINT}")),
            error => error,
        })?;
    }
    Err(QueryError::Invalid(format!("a query reads at most {MAX_LOG_COUNT} topics and forks")))
}

/// Whether it can denote something else after the query is rewritten.
fn is_reserved_name(name: &str) -> bool {
    ["rowid", "_rowid_"].iter().any(|other| name.eq_ignore_ascii_case(other))
        || name.strip_prefix(GENERATED_PREFIX).is_some_and(|index| index.parse::<usize>().is_ok())
}

/// Returns the tokens without whitespace. Each prints as the text that it was read from.
fn tokenize_query(sql: &str) -> Result<Vec<TokenWithSpan>> {
    let tokens =
        Tokenizer::new(&SQLiteDialect {}, sql).with_unescape(false).tokenize_with_location();
    let mut tokens = tokens.map_err(|error| create_error_at(error.location, &error.message))?;
    // SQLite reads `0X1F` and `1_000` as one number, which this tokenizer splits.
    for pair in tokens.windows(2) {
        if let (Token::Number(..) | Token::HexStringLiteral(_), Token::Word(_)) =
            (&pair[0].token, &pair[1].token)
        {
            return Err(create_error_at(
                pair[0].span.start,
                "write a number as 1000, 1e3 or 0x3E8",
            ));
        }
    }
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    if let Some(comma) = tokens.iter().filter(|t| t.token == Token::Comma).nth(MAX_COMMA_COUNT) {
        let message = format!("a query has at most {MAX_COMMA_COUNT} commas");
        return Err(create_error_at(comma.span.start, &message));
    }
    let (mut depth, mut select_count, mut and_count) = (0_usize, 0, 0);
    for TokenWithSpan { token, span } in &mut tokens {
        match token {
            Token::LParen => depth += 1,
            Token::RParen => depth = depth.saturating_sub(1),
            Token::Word(word) if word.keyword == Keyword::AND => and_count += 1,
            // SQLite's limit on the depth of an expression does not count collations.
            Token::Word(word)
                if matches!(word.keyword, Keyword::SELECT | Keyword::VALUES | Keyword::COLLATE) =>
            {
                select_count += 1
            }
            Token::Word(word) if is_reserved_name(&word.value) => {
                return Err(create_error_at(span.start, &format!("the name {word} is reserved")));
            }
            // The tokenizer takes the number `0x1F` for the blob `X'1F'`, which is longer.
            Token::HexStringLiteral(digits)
                if span.end.column == span.start.column + digits.len() as u64 + 2 =>
            {
                *token = Token::Number(format!("0x{digits}"), false);
            }
            _ => {}
        }
        if depth > MAX_PARENTHESIS_DEPTH
            || select_count > MAX_SELECT_COUNT
            || and_count > MAX_AND_COUNT
        {
            let message = format!(
                "a query has at most {MAX_PARENTHESIS_DEPTH} nested parentheses, {MAX_AND_COUNT} uses of AND, and {MAX_SELECT_COUNT} uses of SELECT, VALUES and COLLATE"
            );
            return Err(create_error_at(span.start, &message));
        }
    }
    Ok(tokens)
}

fn find_used_columns(sql: &str, tokens: &[TokenWithSpan]) -> [bool; COLUMNS.len()] {
    use Keyword::{ALL, DISTINCT, NATURAL, SELECT};
    let uses_all = tokens.windows(2).any(|pair| match (&pair[0].token, &pair[1].token) {
        (Token::Comma | Token::Period, Token::Mul) => true,
        (Token::Word(word), Token::Mul) => matches!(word.keyword, SELECT | DISTINCT | ALL),
        (_, Token::Word(word)) => word.keyword == NATURAL,
        _ => false,
    });
    let text = sql.to_ascii_lowercase();
    COLUMNS.map(|(name, _)| uses_all || text.contains(name))
}

/// The document, if `expression` extracts a part of one.
fn find_json_operand(expression: &mut Expr) -> Option<&mut Expr> {
    use BinaryOperator::{Arrow, LongArrow};
    match expression {
        Expr::BinaryOp { left, op: Arrow | LongArrow, .. } => Some(left),
        Expr::Function(function)
            if ["json_extract", "jsonb_extract"].contains(&&*get_function_name(function)) =>
        {
            let FunctionArguments::List(list) = &mut function.args else { return None };
            match list.args.first_mut()? {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(document)) => Some(document),
                _ => None,
            }
        }
        _ => None,
    }
}

/// Returns a copy of `expression` whose guards count nothing.
fn remove_counters(expression: &Expr) -> Expr {
    let mut copy = expression.clone();
    let _ = visit_expressions_mut(&mut copy, |part| {
        if matches!(part, Expr::Function(f) if get_function_name(f) == INVALID_JSON_FUNCTION) {
            *part = Expr::value(Value::Null);
        }
        ControlFlow::<()>::Continue(())
    });
    copy
}

/// Returns the number of expressions that it has added.
fn normalize_expression(expression: &mut Expr) -> usize {
    // It would be printed as `--`, which starts a comment.
    if let Expr::UnaryOp { expr: operand, .. } = expression
        && matches!(**operand, Expr::UnaryOp { .. })
    {
        **operand = Expr::Nested(operand.clone());
    }
    // SQLite fails a query at the first value that is no JSON. The result of `->` is JSON or null.
    match find_json_operand(expression) {
        None | Some(Expr::BinaryOp { op: BinaryOperator::Arrow, .. }) => 0,
        Some(document) => {
            // The flags accept JSON5 and JSONB, as an extraction does.
            let template = format!("iif(json_valid(x, 10), y, {INVALID_JSON_FUNCTION}(y))");
            let (copy, old_count) = (remove_counters(document), count_expressions(document));
            *document = parse_template(&template, &[("x", document), ("y", &copy)]);
            count_expressions(document) - old_count
        }
    }
}

/// SQLite's own limit misses the expressions that its parser simplifies, such as `1 IS NULL IS NULL`.
#[derive(Default)]
struct SizeChecker {
    depth: i32,
    /// The greatest `depth` in each enclosing query.
    max_depths: Vec<i32>,
    /// The sum of the greatest depths of the visited queries.
    total_depth: i32,
    wildcard_count: usize,
    table_count: usize,
    /// A result column is named `true` or `false`, so those words can refer to it.
    has_boolean_alias: bool,
}

impl Visitor for SizeChecker {
    type Break = ();

    fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.max_depths.push(0);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.total_depth += self.max_depths.pop().expect("`pre_visit_query` has pushed it");
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        use SelectItem::{QualifiedWildcard, Wildcard};
        let items = select.projection.iter();
        self.has_boolean_alias |= items.clone().any(|item| {
            matches!(item, SelectItem::ExprWithAlias { alias, .. }
                if alias.value.to_ascii_lowercase().parse::<bool>().is_ok())
        });
        self.wildcard_count +=
            items.filter(|i| matches!(i, Wildcard(_) | QualifiedWildcard(..))).count();
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, _: &TableFactor) -> ControlFlow<()> {
        self.table_count += 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, _: &Expr) -> ControlFlow<()> {
        self.depth += 1;
        let max_depth = self.max_depths.last_mut().expect("each expression is in a query");
        *max_depth = self.depth.max(*max_depth);
        if self.depth > MAX_EXPRESSION_DEPTH {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        }
    }

    fn post_visit_expr(&mut self, _: &Expr) -> ControlFlow<()> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }
}

/// The literals of an `IN` list are small, and do not count.
fn count_expressions(node: &impl Visit) -> usize {
    let (mut count, mut literal_count) = (0, 0);
    let _ = visit_expressions(node, |expression| {
        count += 1;
        if let Expr::In { target: InTarget::List(list), .. } = expression {
            literal_count += list.iter().filter(|item| matches!(item, Expr::Value(_))).count();
        }
        ControlFlow::<()>::Continue(())
    });
    count - literal_count
}

fn check_expression_count(count: usize) -> Result<()> {
    match count {
        ..=MAX_EXPRESSION_COUNT => Ok(()),
        count => Err(QueryError::Invalid(format!(
            "a query has at most {MAX_EXPRESSION_COUNT} expressions and operands, not {count}; an extraction from JSON counts as 8, and a literal in an IN list as none"
        ))),
    }
}

pub(super) fn parse_query(connection: &Connection, sql: &str) -> Result<ParsedQuery> {
    if sql.len() > MAX_SQL_BYTES {
        return Err(QueryError::Invalid(format!(
            "a query has at most {MAX_SQL_BYTES} bytes, not {}",
            sql.len()
        )));
    }
    let sql = sql.trim_start_matches('\u{feff}');
    // SQLite would not check the text after it.
    if let Some(byte_offset) = sql.find('\0') {
        return Err(locate_error(sql, byte_offset, "a query cannot contain U+0000"));
    }
    let tokens = tokenize_query(sql)?;
    let Some(Token::Word(first_word)) = tokens.first().map(|first| &first.token) else {
        return Err(create_statement_error());
    };
    if !matches!(first_word.keyword, Keyword::SELECT | Keyword::WITH) {
        return Err(create_statement_error());
    }
    let (columns, used_columns) =
        (check_statement(connection, sql)?, find_used_columns(sql, &tokens));
    let has_natural_join = tokens
        .iter()
        .any(|t| matches!(&t.token, Token::Word(word) if word.keyword == Keyword::NATURAL));
    let mut column_namer = ColumnNamer::new(sql, &tokens);
    let statements =
        Parser::new(&ExactDialect).with_tokens_with_locations(tokens.clone()).parse_statements();
    let statements =
        statements.map_err(|error| QueryError::Invalid(format!("unsupported syntax: {error}")))?;
    let Ok([Statement::Query(mut query)]) = <[_; 1]>::try_from(statements) else {
        return Err(create_statement_error());
    };
    let mut checker = SizeChecker::default();
    if query.visit(&mut checker).is_break() {
        let message = format!("an expression has a depth of at most {MAX_EXPRESSION_DEPTH}");
        return Err(QueryError::Invalid(message));
    }
    if checker.total_depth > MAX_TOTAL_DEPTH {
        return Err(QueryError::Invalid(format!(
            "the expression depths of a query and its subqueries sum to at most {MAX_TOTAL_DEPTH}, not {}",
            checker.total_depth
        )));
    }
    let SizeChecker { wildcard_count, table_count, has_boolean_alias, .. } = checker;
    if wildcard_count > MAX_WILDCARD_COUNT || table_count > MAX_TABLE_COUNT {
        return Err(QueryError::Invalid(format!(
            "a query has at most {MAX_WILDCARD_COUNT} wildcards and {MAX_TABLE_COUNT} uses of tables, not {wildcard_count} and {table_count}"
        )));
    }
    // A guard repeats its operand, so nested guards grow exponentially.
    let mut count = count_expressions(&query);
    check_expression_count(count)?;
    let _ = sqlparser::ast::VisitMut::visit(&mut query, &mut column_namer);
    let result = visit_expressions_mut(&mut query, |expression| {
        if let Expr::Value(literal) = expression
            && let (Value::Boolean(value), true) = (&literal.value, has_boolean_alias)
        {
            *expression = Expr::Identifier(Ident::new(value.to_string()));
        }
        count += normalize_expression(expression);
        check_expression_count(count).map_or_else(ControlFlow::Break, ControlFlow::Continue)
    });
    result
        .break_value()
        .map_or(Ok(ParsedQuery { query, columns, used_columns, has_natural_join }), Err)
}
