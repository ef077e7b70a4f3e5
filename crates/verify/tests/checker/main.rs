//! Each test shows a legal history and the smallest change that breaks a promise.

mod builder;
mod compaction;
mod forks;
mod logs;
mod reuse;
mod transactions;
