//! The checker's results.

use std::fmt;
use std::sync::Arc;

use forklog_env::HashSet;
use serde::Serialize;

use crate::history::Operation;

/// A guarantee that a client can observe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub enum Promise {
    /// An acknowledged append stays at its offset.
    Durability,
    /// A record is at one offset of a log.
    NoDuplicate,
    /// A retry gets the original offset.
    RetryOffset,
    /// A producer's batches are in sequence order, with none missing.
    ProducerOrder,
    /// Every record was sent to its log, was not refused, and is intact.
    NoUnsentRecord,
    /// All readers see the same record at an offset.
    TotalOrder,
    /// No offset is skipped.
    DenseOffsets,
    /// An append that is sent after another was acknowledged gets a higher offset.
    RealTimeOrder,
    /// ListOffsets covers every earlier acknowledgement.
    FreshEndOffset,
    /// The high watermark of a Fetch covers every earlier acknowledgement.
    FreshHighWatermark,
    /// A Fetch at an acknowledged offset is not empty.
    FreshEmptyFetch,
    /// An acknowledged, retained offset is not out of range.
    FreshOutOfRange,
    /// OffsetFetch returns the latest commit of that group and principal.
    FreshGroupOffset,
    /// A setting has the latest value that was written to this log.
    FreshSetting,
    /// A complete search finds each acknowledged record.
    FreshSearch,
    /// A fork point is the requested offset, timestamp or end.
    ForkPoint,
    /// Below its fork point, a fork shows its parent's records.
    ForkPrefix,
    /// A fork's records appear only in that fork and in its descendants.
    ForkIsolation,
    /// A continuous fork shows each record of its parent once, in the parent's order.
    ContinuousOrder,
    /// A continuous fork has its parent's earlier acknowledgements, before its later own records.
    FreshContinuousFork,
    /// A parent has a fork's records only after a promotion, and in the fork's order.
    PromotionOrder,
    /// A promotion adds all pending records of a partition at once, or none.
    PromotionAtomicity,
    /// A promotion's report says exactly which records are in the parent, and where.
    PromotionReport,
    /// No promotion passes a conflict that its check covers, and each named conflict is one.
    PromotionConflict,
    /// A name never reaches a dropped log, and a late request never reaches a newer one.
    NoStaleName,
    /// A consumer with a position from a dropped log skips no record of a newer one.
    NoStalePosition,
    /// Without `name.reuse`, no fork takes a used name, and a recreated topic repeats no offset.
    UniqueOffsets,
    /// A fork's start offset never moves, and its prefix stays readable.
    PinnedPrefix,
    /// A topic's records are removed only by DeleteRecords or after `retention.ms`.
    Retention,
    /// Compaction removes only a replaced record or an expired tombstone, after the lag, and with all
    /// earlier records of its key. A fork has each key's latest record below its fork point.
    Compaction,
    /// A log or a fork at its end has all records and offsets of a transaction or none, and a log has
    /// each one whose commit was acknowledged.
    TransactionAtomicity,
    /// A committed read shows no record of an aborted or open transaction.
    NoAbortedRead,
    /// A transaction that has ended does not hold back the last stable offset.
    FreshStableOffset,
    /// No request of a producer succeeds after a later instance was initialized.
    Fencing,
    /// A fork at an offset shows the transactions whose commit markers are below it, and one at the
    /// end shows at least those that had committed.
    ForkedTransaction,
    /// A fork exists, on every node, until it is dropped or its lease has expired.
    ForkExists,
    /// No final answer denies a topic or one of its partitions before the topic is deleted.
    TopicExists,
    /// An error reply has offset -1.
    ErrorOffset,
}

#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub topic: Arc<str>,
    pub partition: Option<i32>,
    pub offset: Option<i64>,
    pub message: String,
    /// The operation that broke the promise, then those that it contradicts.
    pub operations: Vec<Operation>,
}

/// The alternate form, `{:#}`, omits the operations.
impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} violated in {}", self.promise, self.topic)?;
        if let Some(partition) = self.partition {
            write!(formatter, ", partition {partition}")?;
        }
        if let Some(offset) = self.offset {
            write!(formatter, ", offset {offset}")?;
        }
        write!(formatter, ": {}", self.message)?;
        if formatter.alternate() {
            return Ok(());
        }
        for operation in &self.operations {
            let line = serde_json::to_string(operation).map_err(|_| fmt::Error)?;
            write!(formatter, "\n    {line:.700}")?;
        }
        Ok(())
    }
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// The first violation of each promise in each log, earliest first. Later ones are mostly
    /// consequences of the first.
    pub violations: Vec<Violation>,
    pub checked_log_count: u64,
    pub checked_record_count: u64,
    /// Records that were compared between a fork and the parent that they were promoted into.
    pub checked_promoted_record_count: u64,
    /// Successful operations that raced the reuse of a name, so that their log is not known.
    pub ambiguous_operation_count: u64,
}

/// Builds a [`Report`].
#[derive(Default)]
pub(super) struct Findings {
    pub report: Report,
    reported: HashSet<(Promise, Arc<str>, Option<i32>)>,
}

impl Findings {
    /// Records a violation in the topic of `operations[0]`.
    pub fn add_violation(
        &mut self,
        promise: Promise,
        partition: Option<i32>,
        offset: Option<i64>,
        operations: &[&Operation],
        message: String,
    ) {
        let topic = operations[0].topic.clone();
        if self.reported.insert((promise, topic.clone(), partition)) {
            let mut operations: Vec<_> = operations.iter().copied().cloned().collect();
            operations.dedup_by_key(|operation| operation.id);
            let violation = Violation { promise, topic, partition, offset, message, operations };
            self.report.violations.push(violation);
        }
    }
}
