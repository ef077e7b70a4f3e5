//! What a log is, and the two interfaces to it: [`LogReader`] and [`LogAppender`]. It knows neither
//! principals nor where a replica is.

mod appender;
mod batch_limit;
mod candidates;
mod continuous_watchers;
mod descriptor_cache;
mod directory;
mod fetch;
mod fork_uses;
mod manifests;
mod merged_batches;
mod partition_reader;
mod read_plan;
mod reader;
mod record_rules;
mod shard_access;
mod tail_quotas;
mod target;
mod timestamp_limit;
mod unconfirmed_lookup;
mod watcher_sweep;
mod watchers;

pub use self::appender::{
    AppendResults, FORK_WORK_TIMEOUT, LogAppender, MAX_FORK_ENTRY_SIZE, MAX_VALIDATION_AGE,
    NewStarts, PendingAppend, PendingOutput, ShardAppend, wait_for_results,
};
pub use self::batch_limit::MAX_BATCH_BYTES;
pub use self::continuous_watchers::{ChangeFlags, ContinuousWatchers, WatchNotifier};
pub use self::directory::{DirectoryTask, LogDirectory};
pub use self::fetch::{
    FetchContext, FollowerToken, ReadLease, ReadTicket, ReadableOffsets, SlotRead, SlotResult,
    SlotState,
};
pub use self::fork_uses::UseGuard;
pub use self::partition_reader::PartitionReader;
pub use self::read_plan::{Isolation, Piece, ReadPlan};
pub use self::reader::{LogReader, ShardQuery};
pub use self::record_rules::RecordSummary;
pub use self::shard_access::ShardAccess;
pub use self::target::{Target, get_mode, list_inherited_partitions};
pub use self::unconfirmed_lookup::look_up_unconfirmed;
pub use self::watchers::{LogChange, Subscriber, Watcher, Watchers};
