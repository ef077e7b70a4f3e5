//! The half of a promotion that runs on a partition's leader. See `journal/decisions/promotion.md`.

mod commit;
mod conflicts;
mod leader;
mod own_records;
mod permits;
mod scan;
mod search;
mod skipping;
mod transactions;

pub use self::leader::answer_promotion_query;
pub(crate) use self::leader::fence_promotions;
pub(crate) use self::own_records::read_paced;
