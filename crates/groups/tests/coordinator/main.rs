//! The coordinator over a fake backend, in paused Tokio time.

mod admission;
mod backend;
mod client;
mod consumer;
mod consumer_reconciliation;
mod consumer_scopes;
mod evicted_members;
mod failover;
mod forks;
mod former_members;
mod late_requests;
mod offsets;
mod quota;
mod rebalance;
mod recreated_topics;
mod reused_names;
mod static_membership;
mod versions;
