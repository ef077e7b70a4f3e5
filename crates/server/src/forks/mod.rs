//! Forks as a node serves them: name resolution, creation and admission.

mod admission;
mod batch_limit;
mod creation;
mod descriptor_cache;
mod options;
mod parent_starts;
mod points;
mod resolver;
mod target;
mod work_pacer;

pub(crate) use self::admission::{ForkAdmission, create_pin_budget_error};
pub(crate) use self::creation::{
    commit_creation, compute_request_digest, create_fork, create_new_fork, prepare_fork,
    reserve_creation_memory,
};
pub(crate) use self::options::{check_lease, get_mode, list_inherited_partitions};
pub(crate) use self::points::{
    PointQuery, PointRequest, answer_point_query, query_offsets, query_points, query_prefixes,
    resolve_fork_points, resolve_inherited_offsets, retry_on_target,
};
pub(crate) use self::resolver::Resolver;
pub(crate) use self::target::Target;
pub use self::work_pacer::ForkWork;
pub(crate) use self::work_pacer::WorkPacer;
pub(crate) use crate::security::{Access, Principal};
