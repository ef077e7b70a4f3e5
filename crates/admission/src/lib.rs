//! What bounds a node's work: the pacing of fork work, memory budgets, and the capacity of replicas.

mod admission;
mod background_writes;
mod backlog;
mod call_meter;
mod capacity;
mod memory;
mod rate_limiter;
mod work_pacer;

pub use forklog_isolation::{Replay, ReplayTurn};

pub use self::admission::Admission;
pub use self::background_writes::{BackgroundWrites, check_background_space};
pub use self::backlog::ReplayBacklogs;
pub use self::call_meter::CallMeter;
pub use self::capacity::{
    FORK_USAGE_HINT, MAX_NAMED_FORK_COUNT, check_fork_memory, check_replica_capacity,
    create_pin_budget_error, explain_disk_use, name_largest_forks,
};
pub use self::memory::{
    ByteBudget, BytePermit, CacheUsage, Component, ConnectionMemory, ElasticCaches,
    MAX_UNRESERVED_BYTES, MAX_UNRESERVED_PARTITIONS, MIB, MIN_PROGRESS_BYTES, Memory, MemoryBudget,
    MemoryPermit, MemoryUse, SESSION_PARTITION_BYTES, enforce_memory_limit,
    register_memory_metrics,
};
pub use self::rate_limiter::RateLimiter;
pub use self::work_pacer::{ForkWork, WorkPacer};
