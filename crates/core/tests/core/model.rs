//! Random operations on a cluster, checked against a model in which a fork copies its records.
//! Set `FORKLOG_MODEL_SEEDS` to run more seeds than the default.

mod continuous;

use std::collections::{BTreeMap, BTreeSet};

use forklog_core::catalog::{CatalogCommand, CatalogError, NameReuse, NewFork, PinTable};
use forklog_core::fork::Prefix;
use forklog_core::shard::{AppendError, Appended, ShardCommand};
use forklog_core::{LogId, TopicId};
use forklog_kafka::records::{BatchBuilder, Compression, ProducerStamp};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use self::continuous::Lineage;
use crate::cluster::{Cluster, SHARD_COUNT, Target, describe_fork};
use crate::replica::Record;

const PARTITION_COUNT: u32 = 3;
const STEP_COUNT: usize = 600;

#[derive(Clone, Debug, Default, PartialEq)]
struct ModelLog {
    start: i64,
    records: Vec<Record>,
}

impl ModelLog {
    fn get_end(&self) -> i64 {
        self.start + self.records.len() as i64
    }

    fn find_timestamp(&self, timestamp: i64) -> Option<i64> {
        self.records.iter().find(|record| record.timestamp >= timestamp).map(|r| r.offset)
    }

    fn raise_start(&mut self, offset: i64) {
        self.start = self.start.max(offset.min(self.get_end()));
        self.records.retain(|record| record.offset >= offset);
    }

    fn cut(mut self, point: Point) -> Self {
        if let Some(offset) = point.end_offset {
            self.records.retain(|record| record.offset < offset);
        }
        if let Some(timestamp) = point.start_timestamp {
            self.raise_start(self.find_timestamp(timestamp).unwrap_or(i64::MAX));
        }
        if let Some(offset) = point.end_timestamp.and_then(|time| self.find_timestamp(time)) {
            self.records.retain(|record| record.offset < offset);
        }
        self
    }
}

#[derive(Clone, Copy, Default)]
struct Point {
    end_offset: Option<i64>,
    start_timestamp: Option<i64>,
    end_timestamp: Option<i64>,
}

/// A fork whose points were queried, with the parent's records at that time.
struct PendingFork {
    fork: NewFork,
    logs: Vec<(ModelLog, Point)>,
}

struct Simulation {
    random: StdRng,
    cluster: Cluster,
    logs: BTreeMap<LogId, ModelLog>,
    committed_starts: BTreeMap<LogId, i64>,
    /// Everything ever created, as a node knew it then.
    old_targets: Vec<Target>,
    pending_forks: Vec<PendingFork>,
    pending_commands: Vec<(usize, ShardCommand)>,
    pin_tables: Vec<PinTable>,
    /// (shard index, owner) for each applied `DropOwners`.
    collected_owners: BTreeSet<(usize, TopicId)>,
    sequences: BTreeMap<(LogId, i64), i32>,
    lineage: Lineage,
    /// If positive, each topic is a recreated one that starts here.
    first_offset: i64,
}

impl Simulation {
    fn list_live_targets(&self) -> Vec<Target> {
        self.old_targets.iter().filter_map(|old| self.cluster.find_target(old.id)).collect()
    }

    /// Any topic or fork, with a current or an old view of it.
    fn choose_target(&mut self) -> Target {
        let live = self.list_live_targets();
        let is_old = live.is_empty() || self.random.random_ratio(1, 5);
        if is_old { &self.old_targets } else { &live }.choose(&mut self.random).unwrap().clone()
    }

    fn choose_timestamp(&mut self) -> i64 {
        self.random.random_range(0..self.cluster.time_ms + 50)
    }

    fn create_topic(&mut self) {
        let name = format!("topic-{}", self.old_targets.len());
        if self.first_offset > 0 {
            let predecessor_id = self.cluster.create_topic(&name, 1);
            self.cluster.append_timestamps(predecessor_id, &vec![0; self.first_offset as usize]);
            self.cluster.drop_name(&name);
            self.cluster.finish_topic_deletion(predecessor_id);
        }
        let id = self.cluster.create_topic(&name, PARTITION_COUNT);
        let log = ModelLog { start: self.first_offset, records: Vec::new() };
        self.insert_owner(id, vec![log; PARTITION_COUNT as usize]);
    }

    fn insert_owner(&mut self, owner_id: TopicId, logs: Vec<ModelLog>) {
        self.logs.extend((0..).map(|partition| LogId { owner_id, partition }).zip(logs));
        self.old_targets.push(self.cluster.get_target(owner_id));
    }

    fn append(&mut self) {
        let mut target = self.choose_target();
        if self.random.random_ratio(1, 3) {
            target = self.cluster.find_target(target.placement.root_id).unwrap_or(target);
        }
        let partition = self.random.random_range(0..PARTITION_COUNT);
        let log_id = LogId { owner_id: target.id, partition };
        let (base_offset, mut builder) = (self.logs[&log_id].get_end(), BatchBuilder::new());
        let mut records = Vec::new();
        for offset in base_offset..base_offset + self.random.random_range(1..5) {
            let timestamp = match self.random.random_range(0..60) {
                0 => -1,
                1 => self.cluster.time_ms + 300,
                _ => (self.cluster.time_ms + self.random.random_range(-30..30)).max(0),
            };
            let value = self.random.random::<[u8; 4]>().to_vec();
            builder.append_record(timestamp, None, Some(&value), &[]);
            records.push(Record { offset, timestamp, value });
        }
        let producer_id = self.random.random_range(0..3);
        let sequence = self.sequences.entry((log_id, producer_id)).or_default();
        let stamp = ProducerStamp { producer_id, producer_epoch: 0, base_sequence: *sequence };
        let batch = builder.finish(*Compression::ALL.choose(&mut self.random).unwrap(), stamp);
        let is_live = self.cluster.find_target(target.id).is_some();
        match self.cluster.append(&target, partition, batch.clone()) {
            Ok(Ok(appended)) => {
                let key = (target.get_shard_index(partition), target.id);
                assert!(!self.collected_owners.contains(&key), "{log_id:?} came back");
                assert_eq!(appended.base_offset, base_offset);
                let repeated = Appended { is_first: false, is_retry: true, ..appended };
                assert_eq!(self.cluster.append(&target, partition, batch), Ok(Ok(repeated)));
                *sequence += records.len() as i32;
                self.add_own_records(log_id, &records, None);
            }
            Ok(Err(AppendError::StaleCatalog)) => {
                assert!(target.catalog_index < self.cluster.catalog.get_index())
            }
            result => assert!(!is_live, "an append to {log_id:?} returned {result:?}"),
        }
    }

    fn query_point(&self, parent: &Target, partition: u32, point: Point) -> Prefix {
        let (replica, source) =
            (self.cluster.get_replica(parent, partition), parent.get_source(partition));
        let mut prefix = self.cluster.get_contents(parent, partition).unwrap();
        if let Some(offset) = point.end_offset {
            prefix = replica.resolve_prefix(&source, prefix).unwrap();
            prefix.restrict(prefix.start..offset);
        }
        point.end_timestamp.inspect(|&timestamp| prefix.end_at_timestamp(timestamp));
        point.start_timestamp.inspect(|&timestamp| prefix.start_at_timestamp(timestamp));
        let expected = replica.resolve_prefix(&source, prefix.clone()).unwrap();
        replica.shard.tighten_bounds(&source, &mut prefix).unwrap();
        assert_eq!(replica.resolve_prefix(&source, prefix.clone()).unwrap(), expected);
        prefix
    }

    fn prepare_fork(&mut self) {
        let Some(parent) = self.list_live_targets().into_iter().choose(&mut self.random) else {
            return;
        };
        let (mut rows, mut logs) = (Vec::new(), Vec::new());
        let is_continuous = self.random.random_bool(self.lineage.continuous_share);
        for partition in 0..PARTITION_COUNT {
            let log = self.logs[&LogId { owner_id: parent.id, partition }].clone();
            let (mut point, timestamp) = (Point::default(), self.choose_timestamp());
            match self.random.random_range(0..7) {
                0 => {
                    logs.push(Default::default());
                    continue;
                }
                _ if is_continuous => {}
                1 | 2 => {
                    point.end_offset = Some(self.random.random_range(log.start..=log.get_end()))
                }
                3 | 4 => point.end_timestamp = Some(timestamp),
                _ => {}
            }
            if self.random.random_ratio(1, 3) {
                point.start_timestamp = Some((timestamp - self.random.random_range(0..200)).max(0));
            }
            let query =
                if is_continuous { Self::query_continuous_point } else { Self::query_point };
            rows.push((partition, query(self, &parent, partition, point)));
            logs.push((log, point));
        }
        let name = format!("fork-{}", self.random.random_range(0..20));
        let lease_ms = *[-1, 1000, 4000].choose(&mut self.random).unwrap();
        let fork = NewFork {
            lease_ms,
            name_reuse: NameReuse::OwnName,
            ..describe_fork(&name, parent.id, &rows)
        };
        self.pending_forks.push(PendingFork { fork, logs });
    }

    fn commit_fork(&mut self) {
        let Some(PendingFork { fork, logs }) = take_any(&mut self.pending_forks, &mut self.random)
        else {
            return;
        };
        let (owner_id, is_name_taken) =
            (fork.parent_id, self.cluster.catalog.get_fork(&fork.name).is_some());
        let get_start =
            |partition| self.committed_starts.get(&LogId { owner_id, partition }).map_or(0, |s| *s);
        let prefixes = fork.prefixes.clone();
        match self.cluster.commit_fork(fork) {
            Ok(fork_id) => {
                let copy_log = |(partition, (mut log, point)): (u32, (ModelLog, Point))| {
                    if prefixes.get(partition).is_continuous {
                        log = log.cut(point);
                        log.raise_start(get_start(partition));
                        return log;
                    }
                    // A fork point of 0 inherits nothing that retention could pass.
                    if point.end_offset != Some(0) {
                        log.raise_start(get_start(partition));
                    }
                    log.cut(point)
                };
                let logs = (0..).zip(logs).map(copy_log).collect();
                self.insert_owner(fork_id, logs);
                self.link_fork(fork_id, owner_id, &prefixes);
            }
            Err(CatalogError::AlreadyExists) => assert!(is_name_taken),
            Err(CatalogError::ParentNotFound) => {
                assert!(self.cluster.find_target(owner_id).is_none())
            }
            Err(CatalogError::BelowStart { partition, .. }) => {
                assert!(logs[partition as usize].0.start < get_start(partition))
            }
            Err(error) => panic!("creation failed: {error}"),
        }
    }

    fn advance_start(&mut self) {
        let Some(topic) = self.cluster.catalog.get_map().iter_topics().choose(&mut self.random)
        else {
            return;
        };
        let (placement, partition) =
            (topic.placement, self.random.random_range(0..PARTITION_COUNT));
        let log_id = LogId { owner_id: placement.root_id, partition };
        let start = self.random.random_range(0..=self.logs[&log_id].get_end());
        self.cluster.advance_start(log_id.owner_id, partition, start);
        let committed_start = self.committed_starts.entry(log_id).or_default();
        *committed_start = start.max(*committed_start);
        let command = ShardCommand::TrimLogs { logs: vec![(log_id, start, None)] };
        let shard_id =
            self.cluster.catalog.get_map().shard_table.get_shard_id(&placement, partition);
        self.pending_commands.push((shard_id as usize, command));
    }

    fn apply_pending_command(&mut self) {
        let Some((shard_index, command)) = take_any(&mut self.pending_commands, &mut self.random)
        else {
            return;
        };
        self.cluster.commit_to_shard(shard_index, &command);
        match &command {
            ShardCommand::TrimLogs { logs } => {
                self.logs.get_mut(&logs[0].0).unwrap().raise_start(logs[0].1)
            }
            ShardCommand::DropOwners { owners, .. } => {
                self.collected_owners.insert((shard_index, owners[0].0));
            }
            ShardCommand::StopForks { topic_id, stop_ids } => {
                self.record_stop(shard_index, *topic_id, *stop_ids.last().unwrap())
            }
            _ => unreachable!("only deletions and stops are delayed"),
        }
        if self.random.random_ratio(1, 4) {
            self.pending_commands.push((shard_index, command));
        }
    }

    fn drop_owner(&mut self, id: TopicId) {
        let catalog = &self.cluster.catalog;
        let fork_name = catalog.get_fork_by_id(id).map(|fork| fork.descriptor.name.clone());
        let topic_name = catalog.get_map().get_topic_by_id(id).map(|topic| topic.name.clone());
        if let Some(name) = fork_name.or(topic_name) {
            assert_eq!(self.cluster.drop_name(&name), id);
        }
    }

    fn finish_topic_deletions(&mut self) {
        for topic in self.cluster.catalog.get_map().deleted_topics.clone() {
            self.cluster.finish_topic_deletion(topic.placement.root_id);
        }
    }

    /// An old view may fail, but it never reads other records.
    fn check_reads(&mut self, target: &Target) {
        let is_current = target.catalog_index == self.cluster.catalog.get_index()
            && self.cluster.find_target(target.id).is_some();
        for partition in 0..PARTITION_COUNT {
            let (source, timestamp) = (target.get_source(partition), self.choose_timestamp());
            let (log_id, max_bytes) = (source.log_id, self.random.random_range(0..500));
            let expected = &self.logs[&log_id];
            for replica in &self.cluster.shards[target.get_shard_index(partition)] {
                match replica.read_records(source.clone(), target.catalog_index, max_bytes) {
                    Ok((start, records)) => {
                        assert_eq!(&ModelLog { start, records }, expected, "{source:?}")
                    }
                    Err(error) => assert!(!is_current, "{source:?}: {error}"),
                }
                if is_current {
                    let contents = replica.shard.get_contents(&source, target.catalog_index);
                    let contents = replica.resolve_prefix(&source, contents.unwrap()).unwrap();
                    let offset = replica.find_timestamp(&source, &contents, timestamp);
                    assert_eq!(offset, Ok(expected.find_timestamp(timestamp)));
                }
            }
        }
    }

    fn check_live_reads(&mut self) {
        self.list_live_targets().iter().for_each(|target| self.check_reads(target));
    }

    fn run_step(&mut self) {
        self.cluster.time_ms += 1;
        let shard_index = self.random.random_range(0..SHARD_COUNT);
        match self.random.random_range(0..200) {
            0..60 => self.append(),
            60..65 => self.prepare_promotion(),
            65..70 => self.commit_promotion(),
            70..84 => self.prepare_fork(),
            84..102 => self.commit_fork(),
            102..108 => self.advance_start(),
            108..130 => self.apply_pending_command(),
            130..146 => self.cluster.take_checkpoint(shard_index),
            146..154 => {
                let replica = &mut self.cluster.shards[shard_index][self.random.random_range(0..2)];
                replica.evict_batches(self.random.random_range(0..3));
            }
            154..158 => self.cluster.shards[shard_index][1].restart(),
            158..160 => self.cluster.restart_catalog(),
            160..166 => self.pin_tables.push(self.cluster.build_pin_table()),
            166..176 => {
                let table = self.pin_tables.iter().rev().take(4).choose(&mut self.random);
                let commands = table.map(|table| self.cluster.plan_collection(shard_index, table));
                self.pending_commands
                    .extend(commands.into_iter().flatten().map(|c| (shard_index, c)));
            }
            176..184 => {
                let target = self.choose_target();
                if target.id != target.placement.root_id || self.random.random_ratio(1, 8) {
                    self.drop_owner(target.id);
                }
            }
            184..190 => {
                drop(self.cluster.commit(CatalogCommand::Tick { elapsed_ms: 500, time_ms: 0 }))
            }
            190..192 => self.finish_topic_deletions(),
            192 if self.cluster.catalog.get_map().iter_topics().len() < 2 => self.create_topic(),
            193 => self.check_live_reads(),
            194..197 if self.lineage.has_stops => self.start_stop(),
            _ => {
                let target = self.choose_target();
                self.check_reads(&target);
            }
        }
    }

    /// Lets retention pass every record, and drops all forks but `survivor`.
    fn release_all_except(&mut self, survivor: Option<TopicId>) {
        for target in self.list_live_targets() {
            if target.id == target.placement.root_id {
                for partition in 0..PARTITION_COUNT {
                    let log = self.logs.get_mut(&target.get_source(partition).log_id).unwrap();
                    log.raise_start(i64::MAX);
                    self.cluster.advance_start(target.id, partition, log.start);
                }
            } else if Some(target.id) != survivor {
                self.drop_owner(target.id);
            }
        }
        self.finish_topic_deletions();
        self.cluster.flush();
        self.cluster.collect_garbage();
        self.cluster.restart();
        self.check_live_reads();
    }

    fn check_only_pinned_chunks_remain(&self, fork: &Target) {
        for [replica, _] in &self.cluster.shards {
            for (owner_id, _) in replica.shard.iter_owners(0).filter(|(id, _)| *id != fork.id) {
                for (partition, log) in replica.shard.get_logs(owner_id) {
                    let prefix = fork.prefixes.get(*partition);
                    let mut extents =
                        prefix.list_pinned_extents(fork.placement.root_id).into_iter();
                    let mut pin =
                        extents.find(|e| e.owner_id == owner_id).map_or(0..0, |e| e.offsets);
                    if owner_id == fork.placement.root_id {
                        let stop_offset =
                            replica.shard.find_stop_offset(&fork.get_source(*partition));
                        pin.end = stop_offset.unwrap_or(pin.end);
                    }
                    for chunk in log.list_held_chunks(&mut (0..i64::MAX), &mut { usize::MAX }) {
                        let is_pinned =
                            chunk.offsets.start < pin.end && pin.start < chunk.offsets.end;
                        assert!(is_pinned, "{chunk:?} of owner {owner_id} is outside {prefix:?}");
                    }
                }
            }
        }
    }

    fn check_nothing_remains(&mut self) {
        self.release_all_except(None);
        assert_eq!(self.cluster.count_chunks(), 0);
        self.list_live_targets().iter().for_each(|topic| self.drop_owner(topic.id));
        self.release_all_except(None);
        let topic_count = self.old_targets.iter().filter(|t| t.id == t.placement.root_id).count();
        let predecessor_count = if self.first_offset > 0 { topic_count } else { 0 };
        for replica in self.cluster.shards.iter().flatten() {
            assert_eq!(replica.shard.iter_owners(0).count(), 0);
            assert_eq!(replica.shard.iter_segments(0).count(), 0);
            // The counters, and the ID of each deleted topic.
            assert_eq!(replica.entries.len(), 1 + topic_count + predecessor_count);
        }
        // The counters, the map, the reserved names, the stops, and an epoch floor for each name.
        let fixed_count = 3 + usize::from(self.lineage.has_stops);
        // Each deleted topic's end, and two entries each for the retired names and the audit log.
        let later_count = if self.first_offset > 0 { topic_count + 4 } else { 0 };
        assert!(self.cluster.catalog_entries.len() <= fixed_count + 20 + topic_count + later_count);
    }
}

fn take_any<T>(items: &mut Vec<T>, random: &mut StdRng) -> Option<T> {
    (0..items.len()).choose(random).map(|index| items.swap_remove(index))
}

fn run_seed(seed: u64, first_offset: i64) {
    let mut simulation = Simulation {
        random: StdRng::seed_from_u64(seed),
        cluster: Cluster::new(),
        logs: BTreeMap::new(),
        committed_starts: BTreeMap::new(),
        old_targets: Vec::new(),
        pending_forks: Vec::new(),
        pending_commands: Vec::new(),
        pin_tables: Vec::new(),
        collected_owners: BTreeSet::new(),
        sequences: BTreeMap::new(),
        lineage: Lineage::new(seed),
        first_offset,
    };
    if first_offset > 0 {
        simulation.cluster.enable_retired_names();
    }
    simulation.create_topic();
    (0..STEP_COUNT).for_each(|_| simulation.run_step());
    simulation.check_live_reads();
    let forks = simulation.list_live_targets().into_iter().filter(|t| t.id != t.placement.root_id);
    if let Some(survivor) = forks.choose(&mut simulation.random) {
        simulation.release_all_except(Some(survivor.id));
        simulation.check_only_pinned_chunks_remain(&survivor);
    }
    simulation.check_nothing_remains();
}

fn run_seeds(default_count: u64, first_offset: i64) {
    let seed_count =
        std::env::var("FORKLOG_MODEL_SEEDS").map_or(default_count, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        assert!(
            std::panic::catch_unwind(|| run_seed(seed, first_offset)).is_ok(),
            "seed {seed} failed"
        );
    }
}

#[test]
fn forks_read_what_a_copy_would() {
    run_seeds(230, 0);
}

#[test]
fn forks_of_a_recreated_topic_read_what_a_copy_would() {
    run_seeds(100, 37);
}
