//! The coordinator over a fake backend, in paused Tokio time.

mod backend;
mod client;
mod failover;
mod forks;
mod offsets;
mod rebalance;
mod static_membership;
mod versions;
