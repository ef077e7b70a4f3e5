//! The operations that all front ends share. They reach logs only through `LogAccess`, so any node
//! can run them.

mod admin;
mod analysis;
mod branches;
mod compaction_configs;
mod edits;
mod forks;
mod kafka_configs;
mod lag;
mod lag_metrics;
mod links;
mod name_reuse;
mod operations;
mod promotion;
mod records;
mod throughput;
mod topic_configs;
mod topics;
mod traffic;
mod truncations;

pub use self::admin::execute_admin;
pub use self::branches::{clamp_copied_offsets, get_initial_offsets};
pub use self::forks::{create_fork, resolve_fork_points, summarize_fork};
pub use self::kafka_configs::{is_kafka_config, list_kafka_configs};
pub use self::links::execute_link_request;
pub use self::operations::{ClusterControl, Operations};
pub use self::records::handle_record_request;
pub use self::topics::{add_partitions, alter_topic, create_topic, drop_topic_or_fork};
pub use self::truncations::{clamp_truncated_offsets, find_truncation_end};
