//! A catalog and its shards, driven as the server drives them. Each has a second replica, which
//! restarts from its checkpoint and must stay identical to the first.

use std::ops::Range;

use bytes::Bytes;
use forklog_core::catalog::{
    Catalog, CatalogCommand, CatalogResult, NewFork, PinTable, TopicConfig, add_pinned_range,
};
use forklog_core::fork::{Prefix, PrefixTable};
use forklog_core::membership::Topology;
use forklog_core::shard::{
    AppendCondition, AppendItem, AppendResult, BatchEvidence, FirstSequence, LogSource, ReadError,
    SessionId, ShardCommand, ShardOutput, encode_with_batches,
};
use forklog_core::{LogId, Placement, ShardTable, TopicId, encode};
use forklog_kafka::records::{BatchBuilder, Compression, ProducerStamp, validate_produced_batch};

use crate::replica::{Entries, Record, Replica, apply_changes};

pub const SHARD_COUNT: usize = 2;

pub fn build_batch(timestamps: &[i64], stamp: ProducerStamp) -> Bytes {
    let mut builder = BatchBuilder::new();
    timestamps.iter().for_each(|&time| builder.append_record(time, None, Some(b"value"), &[]));
    builder.finish(Compression::None, stamp)
}

pub fn describe_fork(name: &str, parent_id: TopicId, rows: &[(u32, Prefix)]) -> NewFork {
    NewFork {
        edit_layer: None,
        excluded_transactions: None,
        max_trimmed_time_ms: None,
        owner_id: None,
        is_created_by_admin: true,
        max_live_forks: None,
        branch_id: None,
        name: name.to_owned(),
        parent_id,
        expected_partition_count: None,
        owner: "agent-1".to_owned(),
        created_at_ms: 0,
        lease_ms: -1,
        requires_idempotence: None,
        request_digest: 0,
        configs: Vec::new(),
        prefixes: PrefixTable::new(rows),
        highest_term: 1,
        name_reuse: Default::default(),
    }
}

/// What a node learned about a topic or fork. It can be out of date.
#[derive(Clone)]
pub struct Target {
    pub id: TopicId,
    pub placement: Placement,
    pub prefixes: PrefixTable,
    pub catalog_index: u64,
    pub first_offset: i64,
}

impl Target {
    pub fn get_source(&self, partition: u32) -> LogSource {
        let log_id = LogId { owner_id: self.id, partition };
        LogSource {
            log_id,
            root_id: self.placement.root_id,
            prefix: self.prefixes.get(partition),
            first_offset: self.first_offset,
        }
    }

    pub fn get_shard_index(&self, partition: u32) -> usize {
        ShardTable::default().get_shard_id(&self.placement, partition) as usize
    }
}

pub struct Cluster {
    pub catalog: Catalog,
    pub restarted_catalog: Catalog,
    pub catalog_entries: Entries,
    /// By shard ID. Only the second of each pair restarts.
    pub shards: Vec<[Replica; 2]>,
    pub time_ms: i64,
    /// These apply to each append. Without a session, it is a `ShardCommand::Append`.
    pub session_id: Option<SessionId>,
    /// Selects `ShardCommand::Produce`, which release 0.2 writes.
    pub uses_release_0_2_command: bool,
    pub may_skip_sequences: bool,
    pub records_gaps: bool,
    pub first_sequence: FirstSequence,
    pub compared_offset: Option<i64>,
}

impl Cluster {
    pub fn new() -> Self {
        let (catalog, restarted_catalog, catalog_entries) = Default::default();
        let shards = (0..SHARD_COUNT as u32).map(|id| [id, id].map(Replica::new)).collect();
        let mut cluster = Self {
            catalog,
            restarted_catalog,
            catalog_entries,
            shards,
            time_ms: 0,
            first_sequence: FirstSequence::Zero,
            compared_offset: None,
            session_id: Some(SessionId([1; 4])),
            uses_release_0_2_command: false,
            may_skip_sequences: false,
            records_gaps: false,
        };
        let shards = vec![vec![1, 2, 3]; SHARD_COUNT];
        let topology = Topology::new(Default::default(), vec![1], shards);
        cluster.commit(CatalogCommand::Bootstrap { cluster_uid: 1, topology }).unwrap();
        cluster
    }

    /// The topic `events` has one partition with `chunk_count` evicted chunks of 10 records. Each
    /// record's timestamp is its offset, and so is each chunk's append time.
    pub fn with_chunks(chunk_count: i64) -> (Self, TopicId) {
        let mut cluster = Self::new();
        let topic_id = cluster.create_topic("events", 1);
        for index in 0..chunk_count {
            cluster.time_ms = index * 10;
            cluster.append_timestamps(topic_id, &Vec::from_iter(index * 10..index * 10 + 10));
            cluster.flush();
        }
        (cluster, topic_id)
    }

    pub fn commit(&mut self, command: CatalogCommand) -> CatalogResult {
        let index = self.catalog.get_index() + 1;
        let result = self.catalog.apply(index, command.clone());
        assert_eq!(self.restarted_catalog.apply(index, command), result);
        result
    }

    pub fn restart_catalog(&mut self) {
        let mut expected = self.catalog_entries.clone();
        apply_changes(&mut expected, self.catalog.take_checkpoint());
        apply_changes(&mut self.catalog_entries, self.restarted_catalog.take_checkpoint());
        assert_eq!(self.catalog_entries, expected);
        self.restarted_catalog = Catalog::restore(expected).unwrap();
    }

    pub fn create_topic(&mut self, name: &str, partition_count: u32) -> TopicId {
        let (name, config) = (name.to_owned(), TopicConfig::default());
        self.commit(CatalogCommand::CreateTopic {
            name,
            partition_count,
            config,
            highest_term: 1,
            created_at_ms: 0,
            name_reuse: Default::default(),
        })
        .unwrap()
    }

    pub fn drop_name(&mut self, name: &str) -> TopicId {
        self.commit(CatalogCommand::Drop { name: name.to_owned(), expected_id: None }).unwrap()
    }

    pub fn finish_topic_deletion(&mut self, topic_id: TopicId) {
        for shard_index in 0..SHARD_COUNT {
            self.commit_to_shard(shard_index, &ShardCommand::CloseTopic { topic_id });
        }
        let logs = self.shards.iter().flat_map(|[replica, _]| replica.shard.get_logs(topic_id));
        let end_offset = Some(logs.map(|(_, log)| log.get_end_offset()).fold(0, i64::max));
        self.commit(CatalogCommand::FinishTopicDeletion { topic_id, end_offset }).unwrap();
    }

    pub fn find_target(&self, id: TopicId) -> Option<Target> {
        let (placement, prefixes, first_offset) = match self.restarted_catalog.get_fork_by_id(id) {
            Some(fork) => (
                fork.descriptor.placement,
                fork.descriptor.prefixes.clone(),
                fork.descriptor.first_offset,
            ),
            None => {
                let topic = self.catalog.get_map().get_topic_by_id(id)?;
                let create_row = |partition| (partition, Prefix::create_empty(topic.first_offset));
                let rows = Vec::from_iter((0..topic.placement.partition_count).map(create_row));
                (topic.placement, PrefixTable::new(&rows), topic.first_offset)
            }
        };
        Some(Target {
            id,
            placement,
            prefixes,
            first_offset,
            catalog_index: self.catalog.get_index(),
        })
    }

    pub fn get_target(&self, id: TopicId) -> Target {
        self.find_target(id).expect("the topic or fork exists")
    }

    pub fn get_replica(&self, target: &Target, partition: u32) -> &Replica {
        &self.shards[target.get_shard_index(partition)][0]
    }

    pub fn apply_to_shard(&mut self, shard_index: usize, entry: &Bytes) -> ShardOutput {
        let [output, other] = self.shards[shard_index].each_mut().map(|r| r.apply(entry));
        assert_eq!(format!("{output:?}"), format!("{other:?}"));
        output
    }

    pub fn commit_to_shard(&mut self, shard_index: usize, command: &ShardCommand) -> ShardOutput {
        self.apply_to_shard(shard_index, &encode(command))
    }

    pub fn take_checkpoint(&mut self, shard_index: usize) {
        let [replica, restarted] = &mut self.shards[shard_index];
        replica.take_checkpoint();
        restarted.take_checkpoint();
        assert_eq!(replica.entries, restarted.entries);
        assert_eq!(replica.chunks, restarted.chunks);
        let byte_count: usize = replica.chunks.values().flatten().map(|b| b.bytes.len()).sum();
        assert_eq!(replica.shard.get_segment_bytes(), byte_count as u64);
        assert_eq!(restarted.shard.get_segment_bytes(), byte_count as u64);
    }

    /// Seals and evicts all batches.
    pub fn flush(&mut self) {
        for shard_index in 0..SHARD_COUNT {
            self.take_checkpoint(shard_index);
            self.shards[shard_index].iter_mut().for_each(|replica| replica.evict_batches(0));
        }
    }

    pub fn restart(&mut self) {
        self.flush();
        self.shards.iter_mut().for_each(|[_, replica]| replica.restart());
        self.restart_catalog();
    }

    /// The outer error is that of resolving the fork's prefix.
    pub fn append(
        &mut self,
        target: &Target,
        partition: u32,
        batch: Bytes,
    ) -> Result<AppendResult, ReadError> {
        self.append_at(target, partition, batch, None)
    }

    pub fn append_at(
        &mut self,
        target: &Target,
        partition: u32,
        batch: Bytes,
        expected_offset: Option<i64>,
    ) -> Result<AppendResult, ReadError> {
        let replica = self.get_replica(target, partition);
        let source = replica.resolve_source(target.get_source(partition))?;
        let mut item =
            AppendItem::new(&source, target.catalog_index, &batch, self.catalog.get_map());
        (item.first_sequence, item.compared_offset) = (self.first_sequence, self.compared_offset);
        item.records_gap = self.records_gaps && self.may_skip_sequences;
        let append_time_ms = self.time_ms;
        let command = match (expected_offset, self.session_id) {
            (None, None) => ShardCommand::Append { append_time_ms, items: vec![item].into() },
            (None, Some(session_id)) => {
                let (may_skip_sequences, stored_digest) = (self.may_skip_sequences, None);
                let evidence = validate_produced_batch(batch.clone()).unwrap().2.map(|content| {
                    BatchEvidence { content, session_id, may_skip_sequences, stored_digest }
                });
                let (items, evidence) = (vec![item].into(), vec![evidence].into());
                match self.uses_release_0_2_command {
                    true => ShardCommand::Produce { append_time_ms, items, evidence },
                    false => {
                        ShardCommand::ProduceKeepingFirstRecord { append_time_ms, items, evidence }
                    }
                }
            }
            (Some(_), _) => {
                let condition = AppendCondition { expected_offset, idempotency_key: None };
                ShardCommand::AppendAt { append_time_ms, item, condition }
            }
        };
        let entry = encode_with_batches(&command, &[batch]);
        match self.apply_to_shard(target.get_shard_index(partition), &entry) {
            ShardOutput::Appended(results) => Ok(results[0]),
            output => panic!("an append returned {output:?}"),
        }
    }

    pub fn append_timestamps(&mut self, id: TopicId, timestamps: &[i64]) {
        let batch = build_batch(timestamps, ProducerStamp::NONE);
        self.append(&self.get_target(id), 0, batch).unwrap().unwrap();
    }

    pub fn get_contents(&self, target: &Target, partition: u32) -> Result<Prefix, ReadError> {
        let shard = &self.get_replica(target, partition).shard;
        shard.get_contents(&target.get_source(partition), target.catalog_index)
    }

    /// The first step of creating a fork of `offsets` of partition 0.
    pub fn prepare_fork(&self, name: &str, parent_id: TopicId, offsets: Range<i64>) -> NewFork {
        let mut prefix = self.get_contents(&self.get_target(parent_id), 0).unwrap();
        prefix.restrict(offsets);
        describe_fork(name, parent_id, &[(0, prefix)])
    }

    pub fn commit_fork(&mut self, fork: NewFork) -> CatalogResult {
        self.commit(CatalogCommand::CreateFork(Box::new(fork)))
    }

    pub fn create_fork(&mut self, name: &str, parent_id: TopicId, offsets: Range<i64>) -> TopicId {
        self.commit_fork(self.prepare_fork(name, parent_id, offsets)).unwrap()
    }

    /// The timestamps of all records of partition 0.
    pub fn read_timestamps(&self, id: TopicId) -> Vec<i64> {
        let (target, get_timestamp) = (self.get_target(id), |record: Record| record.timestamp);
        let [records, other] = self.shards[target.get_shard_index(0)].each_ref().map(|replica| {
            replica.read_records(target.get_source(0), target.catalog_index, 1 << 20).unwrap().1
        });
        assert_eq!(records, other);
        records.into_iter().map(get_timestamp).collect()
    }

    pub fn advance_start(&mut self, owner_id: TopicId, partition: u32, start: i64) {
        let starts = vec![(LogId { owner_id, partition }, start)];
        self.commit(CatalogCommand::AdvanceStarts { map_version: None, starts }).unwrap();
    }

    pub fn build_pin_table(&self) -> PinTable {
        let (mut table, forks) = PinTable::new(self.restarted_catalog.take_snapshot());
        forks.iter().for_each(|fork| table.add_fork(fork));
        table
    }

    /// The deletions that the collector would propose.
    pub fn plan_collection(&self, shard_index: usize, table: &PinTable) -> Vec<ShardCommand> {
        let (shard, mut commands) = (&self.shards[shard_index][0].shard, Vec::new());
        let merged_pins = table.iter_merged_pins(shard_index as u32);
        let merged_ranges = Vec::from_iter(merged_pins.flat_map(|pin| pin.list_ranges(shard)));
        let add_stopped_pins = |log_id, ranges: &mut _| {
            for (_, range) in merged_ranges.iter().filter(|(id, _)| *id == log_id) {
                add_pinned_range(ranges, range.clone());
            }
            let pins = table.iter_stopped_pins(shard_index as u32);
            pins.filter(|pin| pin.log_id == log_id)
                .for_each(|pin| pin.add_to(ranges, shard.get_stops()));
        };
        for (owner_id, _) in shard.iter_owners(0) {
            let mut pins = table.get_dropped_pins(shard_index as u32, owner_id);
            for (partition, ranges) in &mut pins {
                add_stopped_pins(LogId { owner_id, partition: *partition }, ranges);
            }
            if table.is_dropped(owner_id) && shard.is_drop_required(owner_id, &pins) {
                let (catalog_index, owners) = (table.catalog_index, vec![(owner_id, pins)]);
                commands.push(ShardCommand::DropOwners { catalog_index, owners });
            }
            for (partition, log) in shard.get_logs(owner_id) {
                let log_id = LogId { owner_id, partition: *partition };
                let Some((start, mut pins)) = table.get_topic_pins(log_id) else { continue };
                add_stopped_pins(log_id, &mut pins);
                if log.get_start_offset() < start || log.has_deletable_chunks(start, &pins) {
                    commands
                        .push(ShardCommand::TrimLogs { logs: vec![(log_id, start, Some(pins))] });
                }
            }
        }
        commands
    }

    pub fn collect_garbage(&mut self) {
        let table = self.build_pin_table();
        for shard_index in 0..SHARD_COUNT {
            for command in self.plan_collection(shard_index, &table) {
                while let ShardOutput::DeletionIncomplete =
                    self.commit_to_shard(shard_index, &command)
                {}
            }
            assert!(self.plan_collection(shard_index, &table).is_empty());
        }
    }

    pub fn count_chunks(&self) -> usize {
        self.shards.iter().map(|[replica, _]| replica.chunks.len()).sum()
    }
}
