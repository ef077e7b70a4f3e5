//! Keeps the process within `memory_limit_mb`.

mod account;
mod budget;
mod connections;
mod key_overflow;
mod limit;
mod reservations;
mod uses;

pub use self::account::register_memory_metrics;
pub use self::budget::{MIB, MemoryBudget};
pub use self::connections::{ConnectionMemory, MAX_UNRESERVED_PARTITIONS, SESSION_PARTITION_BYTES};
pub use self::limit::{CacheUsage, Component, ElasticCaches, Memory, enforce_memory_limit};
pub use self::reservations::{
    ByteBudget, BytePermit, MAX_UNRESERVED_BYTES, MIN_PROGRESS_BYTES, MemoryPermit,
};
pub use self::uses::MemoryUse;
