//! Forms, joins and recovers the cluster, and keeps this node's replicas equal to the cluster map.

mod announcements;
mod contacts;
mod disk_confirmation;
mod forced_recovery;
mod formation;
mod join;
mod latency;
mod load;
mod membership;
mod offers;
mod readiness;
mod replicas;
mod requests;
mod rewind;
mod split_recovery;
mod succession;
mod tasks;

pub use self::disk_confirmation::confirm_disks;
pub use self::forced_recovery::recover_groups;
pub use self::formation::{
    REPLAY_NODE_REFUSAL, explain_missing_map, initialize_cluster, load_formation_request,
    wait_for_later_members,
};
pub use self::membership::Membership;
pub use self::readiness::check_readiness;
