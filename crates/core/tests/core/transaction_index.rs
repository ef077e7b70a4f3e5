//! A log's transaction index against a list of its batches, through sections, stops, deletions around
//! pins, restarts and a shard cache.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use forklog_core::fork::Prefix;
use forklog_core::shard::{
    AppendItem, LogCursor, LogParticipant, LogSource, Outcome, Participant, Shard, ShardCommand,
    ShardOutput, Transaction, TransactionCommand, TransactionId, TransactionKey,
    encode_with_batches,
};
use forklog_core::{LogId, TopicId};
use forklog_kafka::records::{ProducerStamp, StoredBatch, create_marker, mark_transactional};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::cluster::{Cluster, build_batch};

/// The producer, the first offset, and the marker's offset and outcome.
type ModelTransaction = (i64, i64, Option<(i64, Outcome)>);

const PRODUCER_COUNT: i64 = 3;
const SECTION_DURATION_MS: i64 = 600_000;
const FOLLOWER_ID: TopicId = 1000;

struct Model {
    cluster: Cluster,
    source: LogSource,
    shard_index: usize,
    /// By offset: the batch, and the index of its transaction.
    batches: Vec<(StoredBatch, usize)>,
    transactions: Vec<ModelTransaction>,
    /// By producer: the index of its transaction.
    open: BTreeMap<i64, usize>,
    sequences: BTreeMap<i64, i32>,
    cache: (Shard, LogCursor),
}

impl Model {
    fn new() -> Self {
        let mut cluster = Cluster::new();
        let topic_id = cluster.create_topic("events", 1);
        let target = cluster.get_target(topic_id);
        let (source, shard_index) = (target.get_source(0), target.get_shard_index(0));
        let (batches, transactions, open, sequences, cache) = Default::default();
        Self { cluster, source, shard_index, batches, transactions, open, sequences, cache }
    }

    fn get_shard(&self) -> &Shard {
        &self.cluster.shards[self.shard_index][1].shard
    }

    fn commit(&mut self, command: &ShardCommand) -> ShardOutput {
        self.cluster.commit_to_shard(self.shard_index, command)
    }

    fn commit_step(&mut self, create: impl FnOnce(Vec<Participant>) -> TransactionCommand) {
        let LogSource { log_id, root_id, .. } = self.source;
        let log = LogParticipant { log_id, root_id, shard_id: 0 };
        let command = Box::new(create(vec![Participant::Log(log)]));
        self.commit(&ShardCommand::Transaction { time_ms: self.cluster.time_ms, command });
    }

    fn add_batch(&mut self, bytes: bytes::Bytes, index: usize) {
        let base_offset = self.batches.len() as i64;
        self.batches.push((StoredBatch { base_offset, leader_epoch: 0, bytes }, index));
    }

    fn write_record(&mut self, producer_id: i64) {
        let key =
            TransactionKey { namespace: String::new(), transactional_id: producer_id.to_string() };
        let digest = key.compute_digest();
        if !self.open.contains_key(&producer_id) {
            let id = TransactionId { producer_id, number: self.transactions.len() as u64 };
            let transaction = Arc::new(Transaction {
                id,
                epoch: 0,
                key,
                start_time_ms: 0,
                timeout_ms: 1,
                follows_abort: false,
            });
            self.commit_step(|participants| TransactionCommand::Begin {
                transaction,
                participants,
            });
            self.open.insert(producer_id, self.transactions.len());
            self.transactions.push((producer_id, self.batches.len() as i64, None));
        }
        let sequence = self.sequences.entry(producer_id).or_default();
        let stamp = ProducerStamp { producer_id, producer_epoch: 0, base_sequence: *sequence };
        *sequence += 1;
        let batch = mark_transactional(&build_batch(&[0], stamp));
        let mut item = AppendItem::new(&self.source, 0, &batch, self.cluster.catalog.get_map());
        item.transaction_key_digest = digest;
        let command =
            ShardCommand::Append { append_time_ms: self.cluster.time_ms, items: vec![item].into() };
        let entry = encode_with_batches(&command, std::slice::from_ref(&batch));
        let output = self.cluster.apply_to_shard(self.shard_index, &entry);
        assert!(
            matches!(&output, ShardOutput::Appended(results) if results[0].is_ok()),
            "{output:?}"
        );
        self.add_batch(batch, self.open[&producer_id]);
    }

    fn end_transaction(&mut self, producer_id: i64, outcome: Outcome) {
        let Some(index) = self.open.remove(&producer_id) else { return };
        let id = TransactionId { producer_id, number: index as u64 };
        self.commit_step(|participants| TransactionCommand::End { id, outcome, participants });
        self.transactions[index].2 = Some((self.batches.len() as i64, outcome));
        self.add_batch(create_marker((producer_id, 0), outcome == Outcome::Committed, -1), index);
    }

    fn delete_chunks(&mut self, start_offset: i64, pins: Vec<Range<i64>>) {
        self.cluster.flush();
        let logs = vec![(self.source.log_id, start_offset, Some(pins))];
        let command = ShardCommand::TrimLogs { logs };
        while let ShardOutput::DeletionIncomplete = self.commit(&command) {}
    }

    fn sync_cache(&mut self) {
        loop {
            let delta = self.get_shard().create_log_delta(self.source.log_id, self.cache.1, 0, 0);
            let (is_complete, cursor) =
                (delta.is_complete, std::mem::replace(&mut self.cache.1, delta.cursor));
            self.cache.0.apply_log_delta(cursor, delta);
            if is_complete {
                let stops = self.get_shard().get_stops().clone();
                return self.cache.0.set_stops(stops);
            }
        }
    }

    /// `stop_offset` is that of `source`, if it is a stopped fork.
    fn check_reads(&self, source: &LogSource, offsets: Range<i64>, stop_offset: Option<i64>) {
        for shard in [self.get_shard(), &self.cache.0] {
            let mut offset = offsets.start;
            while offset < offsets.end {
                let mut listed = offset..offsets.end;
                let aborted = shard.list_aborted_batches(source, &mut listed).unwrap();
                for (batch, index) in &self.batches[offset as usize..listed.end as usize] {
                    let expected = match self.transactions[*index].2 {
                        Some((marker, outcome)) => {
                            outcome == Outcome::Aborted
                                || stop_offset.is_some_and(|stop| stop <= marker)
                        }
                        None => stop_offset.is_some(),
                    };
                    assert_eq!(aborted.contains(batch), expected, "offset {}", batch.base_offset);
                }
                offset = listed.end;
            }
            let first_open = self.open.values().map(|&index| self.transactions[index].1).min();
            let expected = first_open.filter(|_| stop_offset.is_none());
            assert_eq!(shard.find_unstable_offset(source, &(0..i64::MAX)), expected);
        }
    }

    /// Each transaction with a record in `offsets` that is open at their end is listed, or has a record
    /// to scan. No other one stays listed after the scan.
    fn check_fork_point(&self, offsets: Range<i64>) {
        let contents = Prefix { end: self.batches.len() as i64 + 1, ..Prefix::default() };
        let boundaries =
            self.get_shard().list_new_boundaries(&self.source, &contents, offsets.clone());
        let open = &boundaries[0].open;
        let mut producers = Vec::from_iter(
            open.transactions
                .iter()
                .filter(|_| open.scan_offset >= offsets.start)
                .map(|t| (t.producer_id, t.first_offset)),
        );
        for (batch, index) in
            &self.batches[open.scan_offset.max(offsets.start) as usize..offsets.end as usize]
        {
            let producer_id = self.transactions[*index].0;
            if batch.is_control() {
                producers.retain(|(id, _)| *id != producer_id);
            } else if producers.iter().all(|(id, _)| *id != producer_id) {
                producers.push((producer_id, batch.base_offset));
            }
        }
        for (batch, index) in &self.batches[offsets.start as usize..offsets.end as usize] {
            let (producer_id, _, end) = self.transactions[*index];
            let is_cut = producers
                .iter()
                .any(|&(id, first)| id == producer_id && first <= batch.base_offset);
            assert_eq!(
                is_cut,
                end.is_none_or(|(marker, _)| marker >= offsets.end),
                "{} in {offsets:?}",
                batch.base_offset
            );
        }
    }
}

#[test]
fn agrees_with_the_list_of_batches() {
    for seed in 0..60 {
        let (mut random, mut model) = (StdRng::seed_from_u64(seed), Model::new());
        let (mut start_offset, mut pin, mut stop_offset) = (0, 0..0, None);
        model.write_record(0);
        for step in 0..300 {
            let (producer_id, end_offset) =
                (random.random_range(0..PRODUCER_COUNT), model.batches.len() as i64);
            match random.random_range(0..20) {
                0..8 => model.write_record(producer_id),
                8..11 => model.end_transaction(producer_id, Outcome::Committed),
                11..13 => model.end_transaction(producer_id, Outcome::Aborted),
                13..16 => model.cluster.time_ms += SECTION_DURATION_MS,
                16 => model.cluster.restart(),
                17 => model.cluster.flush(),
                _ if step < 60 => {}
                _ if stop_offset.is_none() => {
                    let topic_id = model.source.root_id;
                    model
                        .commit(&ShardCommand::StopForks { topic_id, stop_ids: vec![FOLLOWER_ID] });
                    (stop_offset, pin) =
                        (Some(end_offset), random.random_range(0..end_offset)..end_offset);
                }
                _ => {
                    start_offset = random.random_range(start_offset..end_offset);
                    model.delete_chunks(start_offset, vec![pin.clone()]);
                }
            }
            model.sync_cache();
            let readable = start_offset..model.batches.len() as i64;
            for offsets in [readable, pin.clone()].into_iter().filter(|offsets| !offsets.is_empty())
            {
                model.check_reads(&model.source, offsets.clone(), None);
                model.check_fork_point(offsets.start..random.random_range(offsets.clone()) + 1);
            }
            if stop_offset.is_some() {
                let log_id = LogId { owner_id: FOLLOWER_ID, partition: 0 };
                let prefix = Prefix { is_continuous: true, ..Prefix::default() };
                model.check_reads(
                    &LogSource { log_id, prefix, ..model.source.clone() },
                    pin.clone(),
                    stop_offset,
                );
            }
        }
    }
}

#[test]
fn lists_many_aborts_in_parts_and_deletes_them_with_their_chunks() {
    let mut model = Model::new();
    model.write_record(1);
    for _ in 0..5000 {
        model.write_record(0);
        model.end_transaction(0, Outcome::Aborted);
    }
    model.end_transaction(1, Outcome::Aborted);
    model.sync_cache();
    let end_offset = model.batches.len() as i64;
    model.check_reads(&model.source, 0..end_offset, None);
    let mut listed = 0..end_offset;
    model.get_shard().list_aborted_batches(&model.source, &mut listed).unwrap();
    assert!(listed.end < end_offset / 2, "{listed:?}");

    let count_bytes = |model: &mut Model| {
        model.cluster.restart();
        model.cluster.shards[model.shard_index][0]
            .entries
            .values()
            .map(|value| value.len())
            .sum::<usize>()
    };
    model.cluster.time_ms += SECTION_DURATION_MS;
    model.write_record(0);
    assert!(count_bytes(&mut model) > 20_000);
    model.delete_chunks(end_offset + 1, Vec::new());
    assert!(count_bytes(&mut model) < 1000);
}

#[test]
fn observation_lists_only_the_writes_to_its_partitions() {
    let mut model = Model::new();
    (0..2).for_each(|producer_id| model.write_record(producer_id));
    model.end_transaction(0, Outcome::Committed);
    let owner_ids = [model.source.root_id].into();
    for (partitions, expected_count) in [(None, 2), (Some([0].into()), 2), (Some([1].into()), 0)] {
        let logs = (&owner_ids, partitions.as_ref());
        let writes = model.get_shard().list_transaction_writes(0, logs, false, false);
        assert_eq!(writes.unwrap().len(), expected_count);
    }
}
