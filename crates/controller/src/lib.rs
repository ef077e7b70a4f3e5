//! The controller service: the catalog on its own Raft host, so that a burst of forks shares no
//! thread, WAL or connection with production. Its leader also plans where replicas go.

mod backlogs;
mod branch_points;
mod catalog_queries;
mod controller;
mod deletions;
mod fork_summaries;
mod lease_clock;
mod lease_table;
mod machine;
mod maintenance;
mod node_processes;
mod pin_budget;
mod planning;
mod quotas;
mod replay_nodes;
mod replica;
mod requests;
mod resolution;
mod restore;
mod retention_admission;
mod revocation;
mod service;
mod slow_nodes;
mod topic_ages;
mod usage;
mod use_reports;

pub use self::machine::CONTROLLER_GROUP_ID;
pub use self::replica::CatalogReplica;
pub use self::service::ControllerService;
