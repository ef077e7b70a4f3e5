//! Directed scenarios: each drives a simulated cluster into one known fault of replicated logs.

mod branches;
mod capacity;
mod collection;
mod consumer_protocol;
mod continuous_forks;
mod controller;
mod disks;
mod failover;
mod fetch_sessions;
mod fork_times;
mod forks;
mod formats;
mod groups;
mod isolation;
mod lag;
mod leadership;
mod membership;
mod memory;
mod partitions;
mod producers;
mod promotion;
mod requests;
mod retention;
mod scenario;
mod security;
mod upgrades;
