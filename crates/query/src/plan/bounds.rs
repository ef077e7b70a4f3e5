//! Derives from a fragment's filter which records need not be read. The filter still applies to the others.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use rusqlite::types::Value;
use rusqlite::{Connection, Row};
use sqlparser::ast::{BinaryOperator, Expr, InTarget};

use super::COLUMNS;
use super::expressions::{LogReference, has_expression, is_random};
use crate::engine::Result;
use crate::rows::{Cell, read_cell};

const ALL_VALUES: RangeInclusive<i64> = i64::MIN..=i64::MAX;

/// A comparison of a column with any of `operands`, which are SQL without columns.
pub(crate) struct Condition {
    column_name: &'static str,
    operator: BinaryOperator,
    operands: Vec<String>,
}

pub(super) fn list_conditions(log: &LogReference, conjunct: &Expr) -> Vec<Condition> {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq};
    // With a collation, other bytes are equal too.
    let is_operand = |operand: &&Expr| {
        !log.has_column(operand)
            && !is_random(operand)
            && !has_expression(*operand, |part| matches!(part, Expr::Collate { .. }))
    };
    let create_condition = |column, operator, operands: &[&Expr]| {
        let column_index = log.find_column(column).filter(|_| operands.iter().all(is_operand))?;
        let operands = operands.iter().map(|operand| operand.to_string()).collect();
        Some(Condition { column_name: COLUMNS[column_index].0, operator, operands })
    };
    let conditions = match conjunct {
        Expr::BinaryOp { left, op, right } => {
            let pairs = [(Eq, Eq), (Gt, Lt), (GtEq, LtEq), (Lt, Gt), (LtEq, GtEq)];
            match pairs.into_iter().find(|(operator, _)| operator == op) {
                Some((operator, mirrored)) => [
                    create_condition(left, operator, &[right]),
                    create_condition(right, mirrored, &[left]),
                ],
                None => [None, None],
            }
        }
        Expr::Between { expr, negated: false, low, high } => {
            [create_condition(expr, GtEq, &[low]), create_condition(expr, LtEq, &[high])]
        }
        Expr::In { expr, target: InTarget::List(list), negated: false, .. } => {
            [create_condition(expr, Eq, &Vec::from_iter(list)), None]
        }
        _ => [None, None],
    };
    conditions.into_iter().flatten().collect()
}

/// Text becomes a blob, since it need not be UTF-8. A float bounds nothing.
fn read_operand(row: &Row) -> rusqlite::Result<Value> {
    Ok(match read_cell(row, 0)? {
        Cell::Integer(number) => Value::Integer(number),
        Cell::Text(bytes) | Cell::Blob(bytes) => Value::Blob(bytes.into()),
        Cell::Null | Cell::Real(_) => Value::Null,
    })
}

pub struct ScanBounds {
    partitions: RangeInclusive<i64>,
    /// A partition must be in each.
    partition_sets: Vec<BTreeSet<i64>>,
    pub offsets: RangeInclusive<i64>,
    pub timestamps: RangeInclusive<i64>,
    pub key: Option<Vec<u8>>,
}

impl ScanBounds {
    pub fn has_partition(&self, partition: u32) -> bool {
        let partition = &i64::from(partition);
        self.partitions.contains(partition)
            && self.partition_sets.iter().all(|set| set.contains(partition))
    }

    pub fn has_partition_from(&self, partition: u32) -> bool {
        *self.partitions.end() >= i64::from(partition)
    }

    fn add_integer_condition(&mut self, condition: &Condition, values: &[Value]) -> Option<()> {
        let range = match condition.column_name {
            "partition" => &mut self.partitions,
            "offset" => &mut self.offsets,
            "timestamp" => &mut self.timestamps,
            _ => return None,
        };
        let get_integer = |value: &Value| match value {
            Value::Integer(number) => Some(*number),
            _ => None,
        };
        let numbers: BTreeSet<i64> = values.iter().map(get_integer).collect::<Option<_>>()?;
        let (lowest, highest) = (*numbers.first()?, *numbers.last()?);
        let (start, end) = match condition.operator {
            BinaryOperator::Gt => (lowest.saturating_add(1), i64::MAX),
            BinaryOperator::GtEq => (lowest, i64::MAX),
            BinaryOperator::Lt => (i64::MIN, highest.saturating_sub(1)),
            BinaryOperator::LtEq => (i64::MIN, highest),
            _ => (lowest, highest),
        };
        *range = start.max(*range.start())..=end.min(*range.end());
        if (condition.column_name, &condition.operator) == ("partition", &BinaryOperator::Eq) {
            self.partition_sets.push(numbers);
        }
        Some(())
    }

    pub(crate) fn evaluate_conditions(
        connection: &Connection,
        conditions: &[Condition],
    ) -> Result<Self> {
        let mut bounds = Self {
            partitions: ALL_VALUES,
            partition_sets: Vec::new(),
            offsets: ALL_VALUES,
            timestamps: ALL_VALUES,
            key: None,
        };
        for condition in conditions {
            let evaluate =
                |operand| connection.query_row(&format!("SELECT {operand}"), [], read_operand);
            let values: Vec<_> =
                condition.operands.iter().map(evaluate).collect::<rusqlite::Result<_>>()?;
            match (condition.column_name, &condition.operator, &values[..]) {
                ("key", BinaryOperator::Eq, [Value::Blob(key)]) => bounds.key = Some(key.clone()),
                _ => _ = bounds.add_integer_condition(condition, &values),
            }
        }
        Ok(bounds)
    }
}
