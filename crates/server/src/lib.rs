//! A forklog node: start-up, the wiring of its layers, and the dispatch of peer requests. All of its
//! I/O goes through [`forklog_env::Environment`].

mod fork_uses;
mod handle;
mod metrics;
mod peer_requests;
mod replay_adapter;
mod services;
mod startup;
mod storage_adapter;
mod tasks;
mod wiring;

pub use forklog_access::{
    AnonymousConnection, AnonymousConnections, BacklogMonitor, Listener, OriginTracker, Principal,
    PrincipalSlot, RequestAttempt, TlsReloader, load_tls,
};
pub use forklog_admission::{ForkWork, MAX_UNRESERVED_BYTES, MemoryPermit, MemoryUse};
pub use forklog_cluster::TrafficClass;
pub use forklog_core::catalog::RequestOrigin;
pub use forklog_logs::UseGuard;
pub use forklog_objects::check_store;
pub use forklog_security::NodeTls;

pub use self::handle::NodeHandle;
pub use self::startup::start_node;
