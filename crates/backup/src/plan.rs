//! What all nodes of one restore must agree on: the backup, and the identity of the new cluster.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Result, ensure};
use forklog_cluster::AUTHENTICATION_FILE_NAME;
use forklog_core::shard::have_same_producer_tag;
use forklog_core::{NodeId, encode};
use forklog_encoding::wire_format;
use forklog_env::Environment;
use forklog_storage::write_checked_file;
use serde::Serialize;

use crate::backup_set::{BackupOptions, BackupSet, BackupSummary};
use crate::manifest::{Manifest, read_value};

#[wire_format]
pub(crate) struct RestorePlan {
    #[tag(1)]
    pub revokes_credentials: bool,
    pub cluster_uid: u64,
    pub predecessor_uids: Vec<u64>,
    /// By member. One without a digest starts empty.
    pub manifest_digests: BTreeMap<NodeId, Option<u64>>,
}

#[derive(Debug, Serialize)]
pub struct PlanSummary {
    /// Of the new cluster, in hexadecimal.
    pub cluster_uid: String,
    /// Each must be restored, also one that the backup lacks.
    pub node_ids: Vec<NodeId>,
    /// Whether it revokes the passwords of users and branches, and the shares of forks.
    pub revokes_credentials: bool,
    pub backup: BackupSummary,
}

fn generate_cluster_uid(environment: &Environment, predecessor_uids: &[u64]) -> u64 {
    loop {
        let cluster_uid = environment.generate_random_u64();
        let is_ambiguous = |&other_uid| have_same_producer_tag(cluster_uid, other_uid);
        if cluster_uid != 0 && !predecessor_uids.iter().any(is_ambiguous) {
            return cluster_uid;
        }
    }
}

/// Checks the manifests in `backup_directory`, and writes a plan to `plan_path`. It fails if one is
/// there, since a copy of that can have restored a cluster, or a part of one.
pub async fn plan_restore(
    environment: &Environment,
    backup_directory: &Path,
    options: &BackupOptions,
    plan_path: &Path,
    keeps_credentials: bool,
) -> Result<PlanSummary> {
    ensure!(
        read_value::<RestorePlan>(environment, plan_path).await?.is_none(),
        "{} is already a plan; to finish its restore, run `forklog restore node`, and for another \
         restore or a drill, choose a new file",
        plan_path.display()
    );
    let set = BackupSet::load(environment, backup_directory, options).await?;
    let latest = set.get_latest_state();
    let node_ids = Vec::from_iter(latest.topology.iter_members().map(|(node_id, _)| node_id));
    let compute_digest = |&id| (id, set.0.get(&id).map(Manifest::compute_digest));
    let manifest_digests = node_ids.iter().map(compute_digest).collect();
    let predecessor_uids = [&latest.predecessor_uids[..], &[latest.cluster_uid]].concat();
    let cluster_uid = generate_cluster_uid(environment, &predecessor_uids);
    // The backup does not show which of its credentials were revoked later.
    let mut files = set.0.values().flat_map(|manifest| &manifest.files);
    let revokes_credentials = !keeps_credentials
        && files.any(|file| Path::new(&file.path) == Path::new(AUTHENTICATION_FILE_NAME));
    let plan = RestorePlan { revokes_credentials, cluster_uid, predecessor_uids, manifest_digests };
    write_checked_file(environment, plan_path, &encode(&plan)).await?;
    let cluster_uid = format!("{cluster_uid:016x}");
    Ok(PlanSummary { cluster_uid, node_ids, revokes_credentials, backup: set.get_summary() })
}
