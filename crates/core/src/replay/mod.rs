//! The replay nodes: their committed set, and which of them serves each partition and group.

mod availability;
mod hot_partitions;
mod routing;
mod set;

pub use self::availability::{AvailabilityDetector, HEARTBEAT_INTERVAL_MS};
pub use self::hot_partitions::{HotPartitionDetector, ReadLoad};
pub use self::routing::ReplayRouter;
pub use self::set::{ReplayAddresses, ReplayCommand, ReplayNode, ReplaySet};
