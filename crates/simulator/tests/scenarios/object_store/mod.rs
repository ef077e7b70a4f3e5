//! History in an object store.

mod bases;
mod deletion;
mod failures;
mod fork_points;
mod lost_objects;
mod moves;
mod ownership;
mod repacking;
mod requests;
mod restores;
mod stalls;
mod sweep_reports;
mod tiering;

use std::ops::Range;

use anyhow::{Result, ensure};
use forklog_api::NodeConfig;
use forklog_simenv::SimulatedObjectStore;
use forklog_simulator::{ClusterSettings, Node, OBJECT_STORE_URL, wait_until};

use crate::scenario::*;

/// A record of [`Scenario::append_records`] takes this many bytes in an object, its share of the header
/// included.
const STORED_RECORD_BYTES: Range<u64> = 10..12;

/// Copies are evicted at once, and objects are deleted after a second.
fn create_settings(change_config: impl FnOnce(&mut NodeConfig)) -> ClusterSettings {
    let mut settings = ClusterSettings::default();
    settings.node_config.object_store_url = Some(OBJECT_STORE_URL.into());
    settings.node_config.local_retention_ms = 0;
    settings.node_config.object_deletion_delay_ms = 1000;
    change_config(&mut settings.node_config);
    settings
}

fn run_store_scenario(test: impl AsyncFn(&Scenario) -> Result<()>) {
    run_scenario_with(&create_settings(|_| ()), test);
}

/// Restarts `node` with another `object_store_url`, which a later restart does not keep.
pub fn restart_with_url(node: &Node, url: Option<&str>) -> Result<()> {
    let mut node = node.clone();
    node.config.object_store_url = url.map(Into::into);
    node.config.local_retention_ms = 0;
    node.host.kill_process();
    node.start_server()
}

impl Scenario {
    fn get_store(&self) -> &SimulatedObjectStore {
        self.cluster.simulation.get_object_store()
    }

    /// Appends to [`TOPIC`], and waits until only the store has the sealed records.
    async fn append_evicted_records(&self, record_ids: Range<i64>) -> Result<()> {
        self.append_records(TOPIC, record_ids).await?;
        self.cluster.wait_until_segments_are_deleted().await
    }

    async fn wait_for_problem(&self, expected: &str) -> Result<()> {
        wait_until(3 * TIMEOUT, async || {
            let problems = self.cluster.nodes[0].get_cluster_status().await?.problems;
            ensure!(problems.iter().any(|problem| problem.contains(expected)), "{problems:?}");
            Ok(())
        })
        .await
    }

    async fn wait_until_uploaded(&self) -> Result<()> {
        tokio::time::sleep(std::time::Duration::from_secs(3)).await;
        wait_until(2 * TIMEOUT, async || {
            let status = self.cluster.nodes[0].get_cluster_status().await?;
            let is_uploaded = status.object_store.is_some_and(|store| store.pending_bytes == 0);
            ensure!(is_uploaded && status.problems.is_empty(), "{status:?}");
            Ok(())
        })
        .await
    }
}
