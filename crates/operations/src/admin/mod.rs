//! Administration requests, and the cluster's health.

mod client_problems;
mod cluster;
mod dispatch;
mod fork_lifecycle;
mod group_problems;
mod membership;
mod object_store;
mod problems;
mod replay_nodes;
mod topics;
mod users;

pub use self::dispatch::execute_admin;
