//! What nodes tell each other about the object store.

use forklog_encoding::wire_format;
use serde::{Deserialize, Serialize};

/// A storage node's view of the object store.
#[wire_format]
#[derive(Clone, Debug, Default)]
pub struct ObjectStatus {
    /// Present if the node reaches a prefix of its cluster.
    pub store_id: Option<u64>,
    /// That of its disk.
    pub incarnation: u64,
    pub is_owner_disk: bool,
    /// Why the node must not write, evict or delete.
    pub obstacle: Option<String>,
    pub last_error: Option<String>,
    pub progress: UploadProgress,
    /// `None` also if the node has a fault that the move does not explain. It needs `Feature::RestoreIsolation`.
    #[tag(70)]
    pub move_step: Option<MoveStep>,
    /// Which records production has lately failed to read, and why. It needs `Feature::ObjectReadErrors`.
    #[tag(71)]
    pub read_error: Option<String>,
}

/// How far a node has followed the last `cluster move-store`.
#[wire_format]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MoveStep {
    /// It has the source's URL.
    AwaitsRestart = 0,
    /// It finds a current copy at the destination.
    Restarted = 1,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct UploadProgress {
    /// For how long the oldest segment with a chunk to upload has been on the node.
    pub upload_lag_ms: u64,
    pub pending_bytes: u64,
    pub local_copy_bytes: u64,
    /// This and the later fields cover the shards that the node leads.
    pub led_pending_bytes: u64,
    pub uploaded_bytes: u64,
    pub unused_object_count: u64,
    pub missing_object_count: u64,
    /// The time since the end of the oldest unused object's grace period.
    pub deletion_lag_ms: u64,
}
