//! Promotion: appends a fork's own records to its parent, as one entry for each partition.
//!
//! Any node coordinates. It has the leaders check all partitions, and only then promote them. Each
//! shard remembers what was promoted, so the coordinator keeps no state and a request can be
//! repeated. All of it is fork work. See `journal/decisions/promotion.md`.

mod closure;
mod coordinator;
mod late_conflicts;
mod report;
mod skipped_keys;
mod transactions;

pub(crate) use self::coordinator::promote_fork;
