//! Directed scenarios: each drives a simulated cluster into one known fault of replicated logs.

mod disks;
mod forks;
mod groups;
mod leadership;
mod producers;
mod scenario;
