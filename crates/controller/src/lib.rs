//! The controller service: the catalog on its own Raft host, so that a burst of forks shares no
//! thread, WAL or connection with production. Its leader also plans where replicas go.

mod catalog_queries;
mod controller;
mod fork_summaries;
mod lease_clock;
mod maintenance;
mod pin_budget;
mod planning;
mod quotas;
mod replay_nodes;
mod replica;
mod requests;
mod resolution;
mod service;
mod usage;

pub use self::replica::{CONTROLLER_GROUP_ID, CatalogReplica};
pub use self::service::ControllerService;
