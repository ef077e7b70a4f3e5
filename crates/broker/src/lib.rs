//! The Kafka front end. It translates requests to reads, appends and operations.

mod authorized_operations;
mod broker;
mod client;
mod configs;
mod connection;
mod deadlines;
mod discovery;
mod dispatch;
mod fetch;
mod find_coordinator;
mod group_backend;
mod group_history;
mod handshake;
mod late_group_requests;
mod log_dirs;
mod lost_positions;
mod metadata;
mod metrics;
mod offsets;
mod paced_output;
mod partitions;
mod produce;
mod producer_ids;
mod replicas;
mod request_loop;
mod request_reader;
mod responses;
mod session;
mod topic_pipeline;
mod topics;
mod versions;

pub use self::broker::Broker;
pub use self::replicas::{GroupRead, GroupStorage, LocalReplicas};
