//! Backs up the data directories of a stopped cluster, and restores them as a new cluster.
//! `docs/operations/backup.md` has the procedure.

mod archive;
mod archived_disk;
mod backup_set;
mod creation;
mod manifest;
mod plan;
mod restore;

pub use self::backup_set::{BackupOptions, BackupSummary, verify_backup};
pub use self::creation::create_backup;
pub use self::manifest::NodeSummary;
pub use self::plan::{PlanSummary, plan_restore};
pub use self::restore::restore_node;
