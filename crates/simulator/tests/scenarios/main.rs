//! Directed scenarios: each drives a simulated cluster into one known fault of replicated logs.

mod capacity;
mod collection;
mod consumer_protocol;
mod controller;
mod disks;
mod fetch_sessions;
mod forks;
mod groups;
mod leadership;
mod memory;
mod producers;
mod requests;
mod retention;
mod scenario;
