//! Runs with an object store: their settings, the store's faults, and the check for leaked objects.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use forklog_api::{AdminRequest, NodeConfig};
use forklog_simenv::{Latency, ObjectStoreFaults};
use rand::Rng;
use tokio::time::sleep;

use crate::settings::choose_value;
use crate::{Cluster, RECOVERY_TIMEOUT, wait_until};

pub const OBJECT_STORE_URL: &str = "s3://bucket/prefix";
const MAX_EFFECT_DELAY: Duration = Duration::from_secs(20);

pub(crate) fn enable_object_store(config: &mut NodeConfig, random: &mut impl Rng) {
    config.object_store_url = Some(OBJECT_STORE_URL.into());
    config.object_deletion_delay_ms = choose_value(random, &[0, 0, 3000, 20_000]);
    config.object_manifest_chunks = choose_value(random, &[2, 2, 5]);
    config.local_retention_ms = choose_value(random, &[0, 0, 0, 3000, 3_600_000]);
}

impl Cluster {
    fn generate_store_faults(&self, random: &mut impl Rng) -> ObjectStoreFaults {
        let max_delay_ms = choose_value(random, &[1, 30, 100]);
        let latency = Latency { delay_probability: 1.0, max_delay_ms, ..Latency::default() };
        let mut faults = ObjectStoreFaults { latency, ..ObjectStoreFaults::default() };
        let probability = choose_value(random, &[0.05, 0.3, 1.0]);
        match random.random_range(0..12) {
            0 => faults.fixed_delay = Duration::from_secs(2),
            1 => faults.refusal_probability = probability,
            2 => faults.hang_probability = probability,
            3 => {
                faults.late_effect_probability = probability;
                faults.max_effect_delay = choose_value(random, &[Duration::ZERO, MAX_EFFECT_DELAY]);
            }
            4 => faults.corrupt_read_probability = probability,
            5 => faults.corrupt_write_probability = probability,
            6 => {
                let nodes = self.nodes.iter().filter(|_| random.random());
                faults.denied_hosts = nodes.map(|node| node.host.get_name().into()).collect();
            }
            _ => {}
        }
        faults
    }

    /// Runs `task` while the store's faults change every few seconds.
    pub(crate) async fn run_with_store_faults<T>(&self, task: impl Future<Output = T>) -> T {
        if self.nodes[0].config.object_store_url.is_none() {
            return task.await;
        }
        let store = self.simulation.get_object_store();
        let mut random = self.simulation.create_random_generator();
        let inject_faults = async {
            loop {
                let faults = self.generate_store_faults(&mut random);
                tracing::warn!(?faults, "the object store changes");
                store.set_faults(faults);
                sleep(Duration::from_millis(random.random_range(1..6000))).await;
            }
        };
        let result = tokio::select! {
            biased;
            result = task => result,
            never = inject_faults => match never as Infallible {},
        };
        store.set_faults(ObjectStoreFaults::default());
        result
    }

    /// Does what an operator must after a restore, if there is an object store.
    pub(crate) async fn claim_objects(&self) -> Result<()> {
        let claim = async || self.list_members()[0].execute_admin(AdminRequest::ClaimObjects).await;
        if self.nodes[0].config.object_store_url.is_some() {
            wait_until(RECOVERY_TIMEOUT, claim).await?;
        }
        Ok(())
    }

    /// Returns the length of each object of a shard, by its URL.
    pub fn list_objects(&self) -> BTreeMap<String, usize> {
        let objects = self.simulation.get_object_store().list_objects().into_iter();
        let objects = objects.filter(|(url, _)| !url.ends_with("/owner"));
        objects.map(|(url, content)| (url, content.len())).collect()
    }

    pub async fn wait_until_objects_are_deleted(&self) -> Result<()> {
        if self.nodes[0].config.object_store_url.is_none() {
            return Ok(());
        }
        sleep(MAX_EFFECT_DELAY).await;
        let check_store = async || {
            let objects = self.list_objects();
            ensure!(objects.is_empty(), "the store has {objects:?}");
            Ok(())
        };
        (wait_until(RECOVERY_TIMEOUT, check_store).await)
            .context("objects remain after all topics and forks were dropped")
    }
}
