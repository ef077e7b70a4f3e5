//! Keeps a request from taking effect after its sender gave up. See `journal/decisions/request-order.md`.

mod admin_login;
mod audit;
mod backlog;
mod classification;
mod guards;
mod origin_tracker;
mod promotion_fences;

pub use self::admin_login::check_admin_login;
pub(crate) use self::admin_login::record_failed_admin_login;
pub use self::audit::AuditedAction;
pub use self::backlog::BacklogMonitor;
pub use self::classification::{GuardedRequest, classify_request};
pub use self::guards::RequestGuards;
pub use self::origin_tracker::OriginTracker;
pub(crate) use self::promotion_fences::RevokedPromotions;
pub use self::promotion_fences::fence_promotion;
