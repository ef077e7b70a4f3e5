//! Keeps a request from taking effect after its sender gave up. See `journal/decisions/late-requests.md`.

mod admin_login;
mod audit;
mod classification;
mod guards;
mod promotion_fences;
mod refused_appends;
mod refused_creations;
mod send_time;

pub use self::admin_login::check_admin_login;
pub(crate) use self::admin_login::record_failed_admin_login;
pub use self::audit::AuditedAction;
pub use self::classification::{GuardedRequest, classify_request};
pub use self::guards::RequestGuards;
pub(crate) use self::promotion_fences::RevokedPromotions;
pub use self::promotion_fences::fence_promotion;
pub use self::send_time::{BacklogMonitor, OriginTracker};
