//! A shard's objects under random, delayed and repeated commands.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;

use forklog_core::catalog::TopicConfig;
use forklog_core::fork::Prefix;
use forklog_core::shard::{
    AppendItem, Chunk, LogCursor, LogSource, ObjectCommand, ObjectId, ObjectRange, ObjectState,
    Shard, ShardCommand, encode_with_batches,
};
use forklog_core::{LogId, decode, encode};
use forklog_kafka::records::ProducerStamp;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::cluster::build_batch;
use crate::replica::Replica;

const LOG_IDS: [LogId; 2] =
    [LogId { owner_id: 1, partition: 0 }, LogId { owner_id: 1, partition: 1 }];

struct Model {
    replica: Replica,
    /// A replay node's copy of the first log, which is seldom updated.
    shard_cache: (Shard, LogCursor),
    random: StdRng,
    /// Each object that exists, with the chunks that it lists if it is a manifest.
    store: BTreeMap<ObjectId, Vec<Chunk>>,
    /// Any of them can be applied at any later time, also again.
    proposals: Vec<ObjectCommand>,
}

impl Model {
    fn apply_command(&mut self, command: ObjectCommand) {
        self.replica.apply(&encode(&ShardCommand::Object(command)));
    }

    fn propose_command(&mut self, command: ObjectCommand) {
        self.proposals.push(command.clone());
        if self.random.random_bool(0.8) {
            self.apply_command(command);
        }
    }

    fn write_object(&mut self, listed_chunks: Vec<Chunk>) -> ObjectRange {
        let epoch = self.replica.shard.get_objects().get_fence().epoch;
        let object_id = ObjectId::new(epoch, self.random.random());
        self.store.insert(object_id, listed_chunks);
        ObjectRange {
            object_id,
            position: 0,
            header_length: NonZeroU32::MIN,
            compressed_length: NonZeroU32::new(object_id.nonce[7].into()),
        }
    }

    fn append_chunks(&mut self) {
        for log_id in LOG_IDS {
            let batch = build_batch(&[0], ProducerStamp::NONE);
            let source =
                LogSource { log_id, root_id: 1, prefix: Prefix::default(), first_offset: 0 };
            let items =
                [AppendItem::new(&source, 0, &batch, &Default::default())].into_iter().collect();
            let command = ShardCommand::Append { append_time_ms: 0, items };
            self.replica.apply(&encode_with_batches(&command, &[batch]));
        }
        self.replica.take_checkpoint();
    }

    fn list_resident_chunks(&self) -> Vec<(LogId, Chunk)> {
        let (shard, mut chunks) = (&self.replica.shard, Vec::new());
        for log_id in LOG_IDS {
            let offsets = 0..shard.get_log(log_id).map_or(0, |log| log.get_end_offset());
            chunks.extend(
                offsets.filter_map(|offset| Some((log_id, shard.find_chunk(log_id, offset)?))),
            );
        }
        chunks.dedup();
        chunks
    }

    /// It also uploads a chunk again, as after the loss of its object.
    fn upload_chunks(&mut self) {
        let max_count = self.random.random_range(1..20);
        let mut chunks =
            self.replica.shard.list_pending_chunks(LOG_IDS[0], u64::MAX, max_count).chunks;
        chunks.retain(|_| self.random.random_bool(0.9));
        chunks.extend(self.list_resident_chunks().choose(&mut self.random));
        let range = self.write_object(Vec::new());
        let chunks = chunks.into_iter().map(|(log_id, chunk)| (log_id, chunk, range)).collect();
        self.propose_command(ObjectCommand::CommitUpload { chunks });
    }

    fn fold_chunks(&mut self, log_id: LogId) {
        if let Some(chunks) = self.replica.shard.find_foldable_chunks(log_id, 1, 3, &[].into()) {
            let range = self.write_object(chunks.clone());
            self.propose_command(ObjectCommand::FoldChunks { log_id, chunks, range });
        }
    }

    fn trim_log(&mut self, log_id: LogId) {
        let end_offset = self.replica.shard.get_log(log_id).map_or(0, |log| log.get_end_offset());
        let start = self.random.random_range(0..=end_offset / 2);
        let pins = Vec::from_iter(Some(start / 2..start / 2 + 5));
        self.replica
            .apply(&encode(&ShardCommand::TrimLogs { logs: vec![(log_id, start, Some(pins))] }));
    }

    fn create_sweep(&self) -> ObjectCommand {
        let table = self.replica.shard.get_objects();
        let mut unused_ids = BTreeSet::from_iter(self.store.keys().copied());
        for (object_id, _) in table.iter_objects().filter(|(_, state)| !state.is_garbage()) {
            unused_ids.remove(&object_id);
            for chunk in &self.store[&object_id] {
                unused_ids.remove(&chunk.object.unwrap().object_id);
            }
        }
        unused_ids
            .retain(|&id| id.epoch < table.get_fence().epoch || table.get_state(id).is_some());
        ObjectCommand::QueueObjects { time_ms: 0, object_ids: unused_ids.into_iter().collect() }
    }

    fn delete_objects(&mut self) -> ObjectCommand {
        let garbage = self.replica.shard.get_objects().iter_garbage();
        let queued = garbage.filter(|(state, _)| *state != ObjectState::Unused);
        let object_ids = Vec::from_iter(queued.map(|(_, object_id)| object_id));
        self.store.retain(|object_id, _| !object_ids.contains(object_id));
        ObjectCommand::ForgetObjects { object_ids }
    }

    fn check_state(&mut self) {
        let (chunks, shard) = (self.list_resident_chunks(), &mut self.replica.shard);
        let (uploaded, pending): (Vec<_>, Vec<_>) =
            chunks.iter().partition(|(_, c)| c.object.is_some());
        assert_eq!(shard.list_pending_chunks(LOG_IDS[0], u64::MAX, usize::MAX).chunks, pending);
        let count_bytes = |chunks: &[(LogId, Chunk)]| {
            chunks.iter().map(|(_, c)| u64::from(c.byte_count)).sum::<u64>()
        };
        assert_eq!(shard.get_uploaded_bytes(), count_bytes(&uploaded));
        assert_eq!(shard.get_segment_bytes(), count_bytes(&pending));
        let mut unchecked = Vec::from_iter(uploaded.into_iter().map(|(_, chunk)| chunk));
        while let Some(chunk) = unchecked.pop() {
            let object_id = chunk.object.unwrap().object_id;
            assert!(!shard.get_objects().get_state(object_id).is_some_and(ObjectState::is_garbage));
            unchecked.extend(self.store.get(&object_id).expect("a live chunk's object exists"));
        }
    }

    fn check_shard_cache(&mut self) {
        let ((shard_cache, cursor), log_id) = (&mut self.shard_cache, LOG_IDS[0]);
        let delta = self.replica.shard.create_log_delta(log_id, *cursor, u64::MAX, 0);
        shard_cache.apply_log_delta(std::mem::replace(cursor, delta.cursor), delta);
        let (log, mut record_count) = (shard_cache.get_log(log_id).unwrap(), 0);
        for offset in 0..log.get_end_offset() {
            let is_listed = shard_cache.find_chunk(log_id, offset).is_some();
            assert!(is_listed || self.replica.shard.find_chunk(log_id, offset).is_none());
            record_count += usize::from(is_listed);
        }
        let expected = record_count * build_batch(&[0], ProducerStamp::NONE).len();
        assert_eq!(log.count_bytes(), expected as u64, "the shard cache lists each record once");
    }

    fn run_step(&mut self) {
        let log_id = *LOG_IDS.choose(&mut self.random).unwrap();
        match self.random.random_range(0..20) {
            0..=4 => self.append_chunks(),
            5..=8 => self.upload_chunks(),
            9..=11 => self.fold_chunks(log_id),
            12 => self.trim_log(log_id),
            13 => self.propose_command(ObjectCommand::FenceUploads { time_ms: 0 }),
            14 => self.propose_command(self.create_sweep()),
            15 => {
                let command = self.delete_objects();
                self.propose_command(command);
            }
            16 => {
                let describe_state = |model: &Self| {
                    (
                        model.list_resident_chunks(),
                        format!("{:?}", model.replica.shard.get_objects()),
                    )
                };
                let expected = describe_state(self);
                self.replica.restart();
                assert_eq!(describe_state(self), expected);
            }
            _ => {
                let recent = &self.proposals[self.proposals.len().saturating_sub(20)..];
                if let Some(command) = recent.choose(&mut self.random).cloned() {
                    self.apply_command(command);
                }
            }
        }
    }
}

#[test]
fn no_live_object_is_deleted_and_no_object_leaks() {
    for seed in 0..40 {
        let (replica, random) = (Replica::new(0), StdRng::seed_from_u64(seed));
        let mut model = Model {
            replica,
            shard_cache: Default::default(),
            random,
            store: BTreeMap::new(),
            proposals: Vec::new(),
        };
        model.append_chunks();
        model.apply_command(ObjectCommand::FenceUploads { time_ms: 0 });
        for step in 0..600 {
            model.run_step();
            model.check_state();
            if step % 100 == 99 {
                model.check_shard_cache();
            }
        }
        assert!(model.replica.shard.get_objects().count_manifests() > 0, "seed {seed}");
        let drop_topic =
            ShardCommand::DropOwners { catalog_index: 1, owners: vec![(1, Vec::new())] };
        model.replica.apply(&encode(&drop_topic));
        model.apply_command(ObjectCommand::FenceUploads { time_ms: 0 });
        model.apply_command(model.create_sweep());
        let command = model.delete_objects();
        model.apply_command(command);
        assert_eq!(
            (model.store.len(), model.replica.shard.get_objects().iter_objects().len()),
            (0, 0)
        );
    }
}

#[test]
fn topic_config_has_the_encoding_of_release_0_1_until_a_later_config_is_set() {
    let mut config =
        TopicConfig { accepts_promotions: true, max_batch_bytes: Some(9), ..Default::default() };
    assert_eq!(*encode(&config), [0, 0, 0, 1, 1, 9]);
    for local_retention_ms in [None, Some(-2)] {
        config.local_retention_ms = local_retention_ms;
        let expected = (config.clone(), 7u8);
        assert_eq!(decode::<(TopicConfig, u8)>(&encode(&expected)).unwrap(), expected);
    }
}
