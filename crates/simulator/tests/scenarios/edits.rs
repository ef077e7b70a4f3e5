//! Edited forks against a model that copies its parent's records, under random faults.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use forklog_api::AdminErrorKind;
use forklog_client::{BatchBuilder, Client, ClientConfig, Compression, FetchOptions, OffsetQuery};
use forklog_simulator::{
    Cluster, ClusterSettings, DataLossFault, Fault, FaultSettings, Nemesis, NodeFault,
    OBJECT_STORE_URL, RECOVERY_TIMEOUT, wait_until,
};
use futures::future::try_join;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::scenario::*;

/// `EDIT_SEED_COUNT` replaces it.
const SEED_COUNT: u64 = 6;

/// A record's ID and its timestamp. An omitted offset has none.
type Slot = Option<(i64, i64)>;

#[derive(Default)]
struct ModelLog {
    name: String,
    start_offset: i64,
    slots: Vec<Slot>,
    /// The index of the log whose appends it receives.
    followed_index: Option<usize>,
    is_dropped: bool,
}

impl ModelLog {
    fn get_offsets(&self) -> Range<i64> {
        self.start_offset..self.start_offset + self.slots.len() as i64
    }
}

struct Model<'a> {
    service: &'a Scenario,
    /// It reads through the replay nodes, if there are any.
    agent: Scenario,
    random: SmallRng,
    /// The topic is the first.
    logs: Vec<ModelLog>,
    next_record_id: i64,
}

impl Model<'_> {
    fn choose_log(&mut self) -> usize {
        let live_indexes = (0..self.logs.len()).filter(|&index| !self.logs[index].is_dropped);
        live_indexes.choose(&mut self.random).expect("the topic is never dropped")
    }

    /// Repeats `request` until it succeeds, or fails with `final_kind` because an attempt has.
    async fn complete_request(&self, request: Value, final_kind: AdminErrorKind) -> Result<()> {
        let request: forklog_api::AdminRequest = serde_json::from_value(request)?;
        wait_until(RECOVERY_TIMEOUT, async || {
            match self.agent.client.execute_admin(request.clone()).await.map_err(Into::into) {
                Err(error) if get_error_kind(&error) != Some(final_kind) => Err(error),
                _ => Ok(()),
            }
        })
        .await
    }

    async fn append_batch(&mut self, log_index: usize) -> Result<()> {
        let record_ids = self.next_record_id..self.next_record_id + self.random.random_range(1..20);
        self.next_record_id = record_ids.end;
        let mut builder = BatchBuilder::new();
        for id in record_ids.clone() {
            builder.append_record(id, None, Some(create_value(id).as_bytes()), &[]);
        }
        let writer = if log_index == 0 { self.service } else { &self.agent };
        let producer =
            wait_until(RECOVERY_TIMEOUT, async || Ok(writer.client.init_producer_id().await?));
        let codec = *[Compression::None, Compression::Lz4].choose(&mut self.random).unwrap();
        let batch = builder.finish(codec, producer.await?.create_stamp(0));
        writer.append_batch(&get_partition(&self.logs[log_index].name), &batch).await?;
        let mut receivers = vec![log_index];
        for (index, log) in self.logs.iter_mut().enumerate() {
            if index == log_index || log.followed_index.is_some_and(|i| receivers.contains(&i)) {
                log.slots.extend(record_ids.clone().map(|id| Some((id, id))));
                receivers.push(index);
            }
        }
        Ok(())
    }

    /// Returns the edits of `inherited`, and the result of applying them.
    fn generate_edits(&mut self, start_offset: i64, inherited: &[Slot]) -> (Vec<Value>, Vec<Slot>) {
        let probability = *[0.02, 0.1, 0.5].choose(&mut self.random).unwrap();
        let (mut edits, mut slots) = (Vec::new(), Vec::new());
        for index in 0..=inherited.len() {
            let mut add_edit = |operation: &str, record_id: Option<i64>| {
                let record = record_id.map(|id| json!({"value": create_value(id)}));
                let offset = start_offset + index as i64;
                edits.push(json!({"partition": 0, "offset": offset, "operation": operation, "record": record}));
            };
            let is_at_edge = index == 0 || index + 1 >= inherited.len();
            let probability =
                if is_at_edge { 0.4 } else { f64::min(probability, 20.0 / inherited.len() as f64) };
            let predecessor = || inherited[index.checked_sub(1)?];
            let neighbor = inherited[index..].iter().find_map(|slot| *slot).or_else(predecessor);
            while let Some((_, timestamp)) =
                neighbor.filter(|_| self.random.random_bool(probability))
            {
                add_edit("insert", Some(self.next_record_id));
                slots.push(Some((self.next_record_id, timestamp)));
                self.next_record_id += 1;
            }
            match inherited.get(index) {
                Some(Some((_, timestamp))) if self.random.random_bool(probability) => {
                    add_edit("replace", Some(self.next_record_id));
                    slots.push(Some((self.next_record_id, *timestamp)));
                    self.next_record_id += 1;
                }
                Some(_) if self.random.random_bool(probability) => {
                    add_edit("omit", None);
                    slots.push(None);
                }
                slot => slots.extend(slot),
            }
        }
        (edits, slots)
    }

    async fn create_fork(&mut self, parent_index: usize) -> Result<()> {
        let (name, parent) = (format!("fork-{}", self.logs.len()), &self.logs[parent_index]);
        let Range { start: start_offset, mut end } = parent.get_offsets();
        let mut request = json!({"name": name, "parent": parent.name});
        let mut followed_index = None;
        match self.random.random_range(0..3) {
            0 => (request["mode"], followed_index) = ("continuous".into(), Some(parent_index)),
            1 => {
                end = self.random.random_range(start_offset..=end);
                request["offsets"] = json!({"0": end});
            }
            _ => {}
        }
        let inherited = parent.slots[..(end - start_offset) as usize].to_vec();
        let (edits, slots) = self.generate_edits(start_offset, &inherited);
        request["edits"] = edits.into();
        self.complete_request(json!({"create_fork": request}), AdminErrorKind::AlreadyExists)
            .await?;
        self.logs.push(ModelLog { name, start_offset, slots, followed_index, is_dropped: false });
        self.check_log(self.logs.len() - 1).await
    }

    /// Checks every record of each response, also those below the fetch offset.
    async fn check_log(&mut self, log_index: usize) -> Result<()> {
        let log = &self.logs[log_index];
        let (partition, offsets) = (&get_partition(&log.name), log.get_offsets());
        let partition_max_bytes = *[1, 1 << 20, 1 << 20].choose(&mut self.random).unwrap();
        let options = FetchOptions { partition_max_bytes, ..FetchOptions::default() };
        let query_end = async |leader: forklog_client::Connection| {
            leader.list_offset(partition, OffsetQuery::Latest).await
        };
        assert_eq!(self.agent.retry_on_leader(partition, query_end).await?.offset, offsets.end);
        let seek_offset = self.random.random_range(offsets.start..=offsets.end);
        for (mut offset, end_offset) in
            [(offsets.start, offsets.end), (seek_offset, seek_offset + 1)]
        {
            while offset < end_offset.min(offsets.end) {
                let fetch = async |leader: forklog_client::Connection| {
                    leader.fetch(partition, offset, options).await
                };
                let response = self.agent.retry_on_leader(partition, fetch).await?;
                let (mut actual, mut first_offset) = (Vec::new(), offset);
                for batch in &response.batches {
                    first_offset = first_offset.min(batch.base_offset);
                    for record in batch.decode()?.iter() {
                        let record = record?;
                        let value = String::from_utf8(record.value.unwrap_or_default().into())?;
                        actual.push((record.offset, value, record.timestamp));
                    }
                }
                actual.retain(|(offset, ..)| *offset >= offsets.start);
                let expected = (offsets.start..).zip(&log.slots).filter_map(|(offset, slot)| {
                    let is_fetched = (first_offset..response.next_offset).contains(&offset);
                    slot.filter(|_| is_fetched).map(|(id, time)| (offset, create_value(id), time))
                });
                assert_eq!(actual, Vec::from_iter(expected), "{} from {offset}", log.name);
                offset = response.next_offset;
            }
        }
        Ok(())
    }

    async fn delete_records(&mut self) -> Result<()> {
        let topic = &mut self.logs[0];
        let record_count = self.random.random_range(0..=topic.slots.len());
        topic.slots.drain(..record_count);
        topic.start_offset += record_count as i64;
        let (client, partition) = (&self.service.client, &get_partition(TOPIC));
        wait_until(RECOVERY_TIMEOUT, async || {
            Ok(client.delete_records(partition, topic.start_offset).await.map(drop)?)
        })
        .await
    }

    async fn drop_fork(&mut self, log_index: usize) -> Result<()> {
        self.logs[log_index].is_dropped = true;
        let request = json!({"drop_fork": {"name": self.logs[log_index].name}});
        self.complete_request(request, AdminErrorKind::NotFound).await
    }

    async fn run_steps(&mut self, end_time: Instant) -> Result<()> {
        while Instant::now() < end_time || self.logs.len() < 8 {
            let log_index = self.choose_log();
            match self.random.random_range(0..12) {
                0..3 => self.append_batch(0).await?,
                3..5 => self.append_batch(log_index).await?,
                5..9 => self.create_fork(log_index).await?,
                9 if log_index > 0 => self.drop_fork(log_index).await?,
                9 => self.delete_records().await?,
                _ => self.check_log(log_index).await?,
            }
            sleep(Duration::from_millis(self.random.random_range(0..400))).await;
        }
        Ok(())
    }

    /// Drops the forks oldest first, so that only pins keep what the remaining ones read.
    async fn check_collection(&mut self) -> Result<()> {
        self.service.client.delete_topic(TOPIC).await?;
        for index in 1..self.logs.len() {
            if !self.logs[index].is_dropped {
                self.check_log(index).await?;
                self.drop_fork(index).await?;
                sleep(Duration::from_secs(2)).await;
            }
        }
        let cluster = &self.service.cluster;
        cluster.wait_until_segments_are_deleted().await?;
        cluster.wait_until_objects_are_deleted().await?;
        cluster.wait_until_memory_is_freed(&["catalog", "pin_table", "shard_logs"]).await
    }
}

async fn run_seed(simulation: forklog_simenv::Simulation) -> Result<()> {
    let mut random = simulation.create_random_generator();
    let (mut settings, mut faults) =
        (ClusterSettings::generate(&mut random), FaultSettings::generate(&mut random));
    // The first stops continuous forks, and the second needs an operator for the store.
    let excluded = [Fault::Node(NodeFault::FullDisk), Fault::DataLoss(DataLossFault::ClusterCopy)];
    faults.enabled_faults.retain(|fault| !excluded.contains(fault));
    if random.random() {
        let config = &mut settings.node_config;
        config.object_store_url = Some(OBJECT_STORE_URL.into());
        (config.local_retention_ms, config.object_deletion_delay_ms) = (0, 1000);
    }
    let service = &Scenario::new(Cluster::start(simulation, &settings)?);
    let cluster = &service.cluster;
    let config = ClientConfig::new(&cluster.list_kafka_addresses().join(","), "agent-editor");
    let client = Client::new(service.client.get_environment().clone(), config);
    let agent = Scenario { cluster: cluster.clone(), client };
    let logs = vec![ModelLog { name: TOPIC.into(), ..ModelLog::default() }];
    let mut model = Model { service, agent, random, logs, next_record_id: 0 };
    let run_phases = async {
        cluster.wait_until_healthy().await?;
        service.client.create_topic(TOPIC, 1, &[("retention.ms".into(), "-1".into())]).await?;
        let steps = model.run_steps(Instant::now() + faults.injection_duration);
        try_join(Nemesis::new(cluster, &faults).inject_faults(), steps).await?;
        cluster.wait_until_healthy().await?;
        cluster.wait_for_replay_nodes().await?;
        model.check_collection().await
    };
    cluster.supervise(Box::pin(run_phases)).await
}

#[test]
fn edited_forks_equal_edited_copies_under_faults() {
    let seed_count = std::env::var("EDIT_SEED_COUNT").map_or(SEED_COUNT, |n| n.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        forklog_simenv::run_test(seed, run_seed).unwrap();
    }
}

/// The survivor has all of the topic's records, so only the edits are lost.
#[test]
fn forced_recovery_drops_the_forks_whose_edits_it_loses() {
    let mut settings = ClusterSettings { node_count: 7, ..ClusterSettings::default() };
    settings.node_config.initial_shard_count = Some(7);
    run_scenario_with(&settings, async |scenario| {
        let (topic, replicas) = &scenario.create_topic_outside_controller().await?;
        let create_edited_fork = async |name: &str| {
            let edits = json!([{"partition": 0, "offset": 5, "operation": "omit"}]);
            let request = json!({"name": name, "parent": topic, "edits": edits});
            scenario.execute_json(json!({"create_fork": request})).await
        };
        scenario.append_records(topic, 0..20).await?;
        create_edited_fork("kept").await?;
        sleep(Duration::from_secs(1)).await;
        scenario.cluster.get_node(replicas[0]).host.cut_power();
        create_edited_fork("lost").await?;
        scenario.create_fork("child", "lost").await?;
        replicas[1..].iter().for_each(|&id| scenario.cluster.get_node(id).host.erase_disk());
        scenario.cluster.start_servers()?;

        scenario.accept_data_loss().await?;
        scenario.check_records("kept", (0..5).chain(6..20)).await?;
        for name in ["lost", "child"] {
            let result = scenario.execute_json(json!({"describe_fork": {"name": name}})).await;
            assert_eq!(get_error_kind(&result.unwrap_err()), Some(AdminErrorKind::NotFound));
        }
        Ok(())
    });
}
