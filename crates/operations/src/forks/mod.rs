//! Creates and manages forks.

mod creation;
mod linked_transactions;
mod management;
mod options;
mod parent_starts;
mod points;
mod whole_transactions;

pub use self::creation::create_fork;
pub(crate) use self::creation::{
    check_continuous_depth, commit_creation, compute_request_digest, create_edited_fork,
    create_new_fork, prepare_fork, reserve_creation_memory,
};
pub(crate) use self::linked_transactions::{LinkedPoints, prepare_linked_forks};
pub use self::management::summarize_fork;
pub(crate) use self::management::{
    describe_fork, list_forks, measure_forks, renew_fork, renew_lease, resolve_fork,
};
pub(crate) use self::parent_starts::{confirm_fork_starts, confirm_topic_starts};
pub use self::points::resolve_fork_points;
pub(crate) use self::points::{
    query_offsets, query_prefixes, resolve_inherited_offsets, retry_on_target,
};
pub(crate) use self::whole_transactions::{
    Observation, PreparedFork, find_compacted_cut, replace_cuts, retry_observation,
};
