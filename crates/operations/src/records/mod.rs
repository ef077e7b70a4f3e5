//! Record operations for clients that are not Kafka clients. Any node takes a request, and asks the
//! partitions' leaders.

mod append;
mod completeness;
mod diff;
mod key_routing;
mod keyed_append;
mod large_records;
mod last_records;
mod read;
mod requests;
mod routing;
mod scan;
mod search;

pub(crate) use self::append::{append_records, build_batch, describe_invalid_fields};
pub(crate) use self::completeness::{describe_partition, list_cuts};
pub(crate) use self::diff::{Divergence, diff_fork, find_divergence, resolve_parent};
pub(crate) use self::keyed_append::append_keyed_records;
pub(crate) use self::large_records::load_large_records;
pub(crate) use self::read::{MAX_QUOTA_DELAY, read_records, wait_for_records};
pub use self::requests::handle_record_request;
pub(crate) use self::routing::{PartitionCut, TargetReader};
pub(crate) use self::scan::{MAX_SCAN_BYTES, check_range, scan_partition};
pub(crate) use self::search::{has_initial_partition_count, search_records};
