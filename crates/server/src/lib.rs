//! A forklog node. It connects the state machines to replication and storage, and serves the Kafka
//! protocol. All of its I/O goes through [`forklog_env::Environment`].

mod admin;
mod branches;
mod cluster;
mod controller;
mod disk_forecast;
mod error;
mod fork_stops;
mod fork_uses;
mod forks;
mod handle;
mod kafka;
mod lag;
mod late_requests;
mod map_confirmation;
mod membership;
mod memory;
mod metrics;
mod node;
mod promotion;
mod rate_limiter;
mod records;
mod security;
mod shards;
mod startup;
mod topics;

pub use forklog_core::catalog::{CatalogTime, RequestOrigin};
pub use forks::ForkWork;
pub use handle::NodeHandle;
pub use late_requests::{BacklogMonitor, RequestAttempt};
pub use memory::{MemoryPermit, MemoryUse};
pub use node::TrafficClass;
pub use security::{Principal, load_tls};
pub use startup::start_node;
