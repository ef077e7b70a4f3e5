//! Creates and manages branches.

mod creation;
mod group_offsets;
mod linked_outputs;
mod management;
mod rerun;
mod start;
mod transactions;

pub(crate) use self::creation::{create_branch, create_private_topic};
pub(crate) use self::group_offsets::record_topic_deletion;
pub use self::group_offsets::{clamp_copied_offsets, get_initial_offsets};
pub(crate) use self::management::{describe_branch, drop_branch, list_branches, renew_branch};
