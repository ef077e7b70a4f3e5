//! A principal's access to logs: who is asking, what its names denote, what it may do, and how much
//! of it.

mod accounts;
mod admission;
mod authorization;
mod direct_append;
mod followed_sources;
mod fork_uses;
mod late_requests;
mod log_access;
mod map_confirmation;
mod metrics;
mod name_syntax;
mod names;
mod node_health;
mod principal;
mod refused_producers;
mod security;
mod throughput_meter;

pub use self::authorization::Permission;
pub use self::direct_append::{handle_direct_append, handle_shard_append};
pub use self::late_requests::{
    AuditedAction, BacklogMonitor, GuardedRequest, OriginTracker, RequestGuards, check_admin_login,
    classify_request, fence_promotion,
};
pub use self::log_access::LogAccess;
pub use self::map_confirmation::{MapConfirmer, MapDependence};
pub use self::metrics::{TrafficMetrics, iter_append_buckets};
pub use self::name_syntax::{check_name, check_patterns, check_reference};
pub use self::names::{HIDDEN_NAME, NameResolver};
pub use self::principal::{Principal, RequestAttempt};
pub use self::refused_producers::RefusedProducers;
pub use self::security::{
    AnonymousConnection, AnonymousConnections, ConnectionSlot, Listener, Login, PrincipalSlot,
    Security, SecuritySettings, TlsReloader, load_tls,
};
pub use self::throughput_meter::Direction;
