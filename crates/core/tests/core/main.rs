//! Tests of the catalog and the shards through their public API.

mod cluster;
mod conditional_appends;
mod configurations;
mod continuous_forks;
mod encodings;
mod exact_ranges;
mod idempotency_keys;
mod late_requests;
mod leases;
mod legacy_refusals;
mod model;
mod objects;
mod placement;
mod planner;
mod prefixes;
mod producer_digests;
mod producers;
mod quotas;
mod races;
mod reads;
mod replay_nodes;
mod replica;
mod retention;
mod timestamp_limits;
mod usage;
mod wide_forks;
