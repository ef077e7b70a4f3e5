//! A replay node's membership, and both ends of the streams on which it forwards appends.

mod append_receiver;
mod append_stream;
mod appender;
mod membership;
mod metrics;
mod registration;

pub use self::append_receiver::AppendReceiver;
pub use self::appender::RemoteAppender;
pub use self::membership::ReplayMembership;
pub use self::metrics::ForwardingMetrics;
pub use self::registration::MISSING_MAP_REASON;
