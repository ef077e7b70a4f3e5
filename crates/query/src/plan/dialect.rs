//! `sqlparser`'s dialect for SQLite, with the operator precedence of SQLite's grammar (`parse.y`).
//! Each subtree is then one that SQLite evaluates, and prints as text that SQLite groups alike.

use std::any::TypeId;

use sqlparser::ast::{BinaryOperator, DataType, Expr, UnaryOperator};
use sqlparser::dialect::{Dialect, Precedence, SQLiteDialect};
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::Token;

const BASE: SQLiteDialect = SQLiteDialect {};

const OR: u8 = 5;
const AND: u8 = 10;
const NOT: u8 = 15;
const EQUALITY: u8 = 20;
const COMPARISON: u8 = 21;
const BITWISE: u8 = 24;
const ADDITION: u8 = 30;
const MULTIPLICATION: u8 = 40;
const CONCATENATION: u8 = 45;
const COLLATION: u8 = 48;
const SIGN: u8 = 49;

type ParseResult<T> = Option<Result<T, ParserError>>;

#[derive(Debug)]
pub(super) struct ExactDialect;

fn is_word(token: &Token, text: &str) -> bool {
    matches!(token, Token::Word(word)
        if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(text))
}

/// Parses what follows `left IS`. A `NULL` or `TRUE` can be the start of a longer operand.
fn parse_is_operator(parser: &mut Parser, left: Box<Expr>) -> Result<Expr, ParserError> {
    let is_negated = parser.parse_keyword(Keyword::NOT);
    let is_distinct = parser.parse_keywords(&[Keyword::DISTINCT, Keyword::FROM]);
    let right = Box::new(parser.parse_subexpr(EQUALITY)?);
    Ok(match (is_negated, is_distinct) {
        (false, false) => Expr::BinaryOp { left, op: BinaryOperator::Is, right },
        (true, false) => Expr::BinaryOp { left, op: BinaryOperator::IsNot, right },
        (false, true) => Expr::IsDistinctFrom(left, right),
        (true, true) => Expr::IsNotDistinctFrom(left, right),
    })
}

macro_rules! delegate_flags {
    ($($name:ident)*) => {
        $(fn $name(&self) -> bool { BASE.$name() })*
    };
}

impl Dialect for ExactDialect {
    fn get_next_precedence(&self, parser: &Parser) -> ParseResult<u8> {
        use Keyword::{BETWEEN, GLOB, IN, IS, LIKE, MATCH, NOTNULL, REGEXP};
        use Token::*;
        Some(Ok(match &parser.peek_token_ref().token {
            token if is_word(token, "ISNULL") => EQUALITY,
            Word(word) => match word.keyword {
                Keyword::OR => OR,
                Keyword::AND => AND,
                Keyword::NOT | BETWEEN | GLOB | IN | IS | LIKE | MATCH | NOTNULL | REGEXP => {
                    EQUALITY
                }
                Keyword::COLLATE => COLLATION,
                _ => 0,
            },
            Eq | DoubleEq | Neq => EQUALITY,
            Lt | LtEq | Gt | GtEq => COMPARISON,
            Ampersand | Pipe | ShiftLeft | ShiftRight => BITWISE,
            Plus | Minus => ADDITION,
            Mul | Div | Mod => MULTIPLICATION,
            StringConcat | Arrow | LongArrow => CONCATENATION,
            _ => 0,
        }))
    }

    fn prec_value(&self, precedence: Precedence) -> u8 {
        match precedence {
            Precedence::Between | Precedence::Eq | Precedence::Like | Precedence::Is => EQUALITY,
            _ => BASE.prec_value(precedence),
        }
    }

    fn between_low_bound_precedence(&self) -> u8 {
        AND
    }

    fn parse_prefix(&self, parser: &mut Parser) -> ParseResult<Expr> {
        let (op, precedence) = match &parser.peek_token_ref().token {
            Token::Plus => (UnaryOperator::Plus, SIGN),
            Token::Minus => (UnaryOperator::Minus, SIGN),
            Token::Tilde => (UnaryOperator::BitwiseNot, SIGN),
            Token::Word(word) if word.keyword == Keyword::NOT => (UnaryOperator::Not, NOT),
            _ => return None,
        };
        parser.advance_token();
        Some(parser.parse_subexpr(precedence).map(|expr| Expr::UnaryOp { op, expr: expr.into() }))
    }

    fn parse_infix(&self, parser: &mut Parser, left: &Expr, precedence: u8) -> ParseResult<Expr> {
        let create_test = if parser.parse_keyword(Keyword::IS) {
            return Some(parse_is_operator(parser, left.clone().into()));
        } else if parser.parse_keyword(Keyword::NOTNULL)
            || parser.parse_keywords(&[Keyword::NOT, Keyword::NULL])
        {
            Expr::IsNotNull
        } else if is_word(&parser.peek_token_ref().token, "ISNULL") {
            parser.advance_token();
            Expr::IsNull
        } else {
            return BASE.parse_infix(parser, left, precedence);
        };
        // It is printed with `IS`, whose right operand a following operator would extend.
        Some(Ok(Expr::Nested(create_test(left.clone().into()).into())))
    }

    fn dialect(&self) -> TypeId {
        BASE.dialect()
    }

    fn is_identifier_start(&self, character: char) -> bool {
        BASE.is_identifier_start(character)
    }

    fn is_identifier_part(&self, character: char) -> bool {
        BASE.is_identifier_part(character)
    }

    fn parse_data_type(&self, parser: &mut Parser) -> ParseResult<DataType> {
        BASE.parse_data_type(parser)
    }

    fn is_column_alias(&self, keyword: &Keyword, parser: &mut Parser) -> bool {
        BASE.is_column_alias(keyword, parser)
    }

    fn is_table_alias(&self, keyword: &Keyword, parser: &mut Parser) -> bool {
        BASE.is_table_alias(keyword, parser)
    }

    fn is_table_factor(&self, keyword: &Keyword, parser: &mut Parser) -> bool {
        BASE.is_table_factor(keyword, parser)
    }

    fn supports_cte_materialization(&self) -> bool {
        true
    }

    delegate_flags! {
        supports_aggregate_order_by_with_empty_args
        supports_bitwise_shift_operators
        supports_cast_empty_data_type_to_unspecified
        supports_comma_join_constraint
        supports_comma_separated_trim
        supports_filter_during_aggregation
        supports_in_empty_list
        supports_in_table_expression
        supports_indexed_by
        supports_limit_comma
        supports_national_string_literal
        supports_over_keyword_as_column_alias
        supports_parens_around_table_factor
        supports_string_literal_column_names
    }
}
