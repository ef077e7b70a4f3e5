//! Authentication, and the limits on connections and replay.

mod anonymous_connections;
mod authentication;
mod connection_guard;
mod connection_table;
mod connections;
mod metrics;
mod quotas;
mod state;
mod tls;

pub use self::anonymous_connections::{AnonymousConnection, AnonymousConnections};
pub use self::authentication::Login;
pub use self::connections::{ConnectionSlot, Listener, PrincipalSlot};
pub use self::state::{Security, SecuritySettings};
pub use self::tls::{TlsReloader, load_tls};
pub(crate) use self::tls::{get_advertised_host, register_tls_metrics};
