//! Moves sealed chunks to the object store, and deletes their objects. `docs/operations/object-store.md`
//! describes the steps.

mod deletion;
mod eviction;
mod folding;
mod handover;
mod leader;
mod locator;
mod move_checks;
mod object_lengths;
mod planning;
mod repacking;
mod replacement;
mod shared_objects;
mod state;
mod status;
mod sweep;
mod tasks;
mod upload;

pub(crate) use self::move_checks::request_move_check;
pub(crate) use self::shared_objects::list_object_uses;
pub(crate) use self::state::{Tiering, is_under_disk_pressure};
pub(crate) use self::status::{
    describe_read_failure, get_object_status, list_object_faults, list_object_problems,
    register_tiering_metrics,
};
pub(crate) use self::tasks::spawn_tiering_tasks;
pub(crate) use self::upload::{commit_upload, upload_for_leader};
