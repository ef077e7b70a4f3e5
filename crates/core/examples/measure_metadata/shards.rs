//! One node's shards. Each timed call is one that the replication thread makes for one shard.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::num::NonZeroU32;
use std::ops::Range;
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result};
use bytes::Bytes;
use forklog_core::fork::Prefix;
use forklog_core::shard::{
    AppendItem, BatchEvidence, Log, LogSource, ObjectCommand, ObjectId, ObjectRange, SessionId,
    Shard, ShardCommand, ShardOutput, TailOrigin, encode_with_batches,
};
use forklog_core::{Change, LogId, TopicId, encode};
use forklog_kafka::records::{BatchBuilder, Compression, ProducerStamp, validate_produced_batch};

use crate::report::{ALLOCATOR, Timer, print_memory, print_size};
use crate::{measure_restart, open_checkpoint, write_checkpoint};

const SHARD_COUNT: usize = 24;
const PARTITION_COUNT: u32 = 4;
const NODE_BYTES: i64 = 6_500_000_000_000;
const RECORD_SIZE: i64 = 1000;
const TAIL_COUNT: usize = 500_000;
/// 1,550 tails of a fork are spread over 480 shards.
const TAILS_PER_FORK_AND_SHARD: u32 = 3;
const TOPIC_ID: TopicId = 1;
const HOUR_MS: i64 = 3_600_000;
const DAY_MS: i64 = 24 * HOUR_MS;
const FIRST_TIME_MS: i64 = 1_800_000_000_000;
const FIRST_PRODUCER_ID: i64 = 1 << 60;
const RECORD_COUNT_FIELD: Range<usize> = 57..61;
const LAST_OFFSET_DELTA_FIELD: Range<usize> = 23..27;

#[derive(Default)]
struct Replica {
    shard: Shard,
    index: u64,
}

struct Append {
    log_id: LogId,
    time_ms: i64,
    producer_index: i64,
    base_sequence: i64,
    /// A shard reads only the header, so the batch can claim more records than its one.
    record_count: i64,
    value_size: usize,
}

impl Append {
    fn encode(&self) -> Bytes {
        let mut builder = BatchBuilder::new();
        builder.append_record(self.time_ms, None, Some(&vec![0; self.value_size]), &[]);
        let stamp = ProducerStamp {
            producer_id: FIRST_PRODUCER_ID + self.producer_index,
            producer_epoch: 0,
            base_sequence: self.base_sequence as i32,
        };
        let (_, batch, content) = validate_produced_batch(builder.finish(Compression::None, stamp))
            .expect("the batch is valid");
        let mut batch = batch.to_vec();
        batch[RECORD_COUNT_FIELD].copy_from_slice(&(self.record_count as i32).to_be_bytes());
        batch[LAST_OFFSET_DELTA_FIELD]
            .copy_from_slice(&(self.record_count as i32 - 1).to_be_bytes());
        let tail_origin = (self.log_id.owner_id != TOPIC_ID).then_some(TailOrigin {
            root_id: TOPIC_ID,
            edit: None,
            inherited: 1 << 31..1 << 32,
            catalog_index: 0,
            followed: None,
        });
        let item = AppendItem {
            log_id: self.log_id,
            tail_origin,
            batch_size: batch.len() as u32,
            first_sequence: Default::default(),
            compared_offset: None,
            transaction_key_digest: 0,
            presumes_session: false,
            batch_timeout_ms: None,
            records_gap: false,
            other_key_digest: None,
            first_offset: 0,
        };
        let session_id = SessionId([1; 4]);
        let evidence = content.map(|content| BatchEvidence {
            content,
            session_id,
            may_skip_sequences: false,
            stored_digest: None,
        });
        let command = ShardCommand::Produce {
            append_time_ms: self.time_ms,
            items: [item].into_iter().collect(),
            evidence: [evidence].into_iter().collect(),
        };
        encode_with_batches(&command, &[batch])
    }
}

impl Replica {
    fn append(&mut self, entry: &Bytes) {
        let output = self.shard.apply(1, entry, |_| ());
        assert!(matches!(&output, ShardOutput::Appended(r) if r[0].is_ok()), "{output:?}");
    }

    fn commit(&mut self, command: &ShardCommand, timer: &mut Timer) {
        let entry = encode(command);
        while let ShardOutput::DeletionIncomplete =
            timer.measure(|| self.shard.apply(1, &entry, |_| ()))
        {}
    }

    fn flush(
        &mut self,
        [seal_timer, eviction_timer, release_timer]: &mut [Timer; 3],
    ) -> Vec<Change> {
        self.index += 30_000;
        let (changes, _) = seal_timer.measure(|| self.shard.take_checkpoint(self.index));
        let batches = eviction_timer.measure(|| self.shard.evict_batches(self.index));
        release_timer.measure(|| drop(batches));
        changes.collect()
    }

    fn append_to_topic(&mut self, time_ms: i64, record_count: i64) {
        for partition in 0..PARTITION_COUNT {
            let log_id = LogId { owner_id: TOPIC_ID, partition };
            let base_sequence = self.shard.get_log(log_id).map_or(0, Log::get_end_offset);
            let (producer_index, value_size) = (0, 0);
            let append =
                Append { log_id, time_ms, producer_index, base_sequence, record_count, value_size };
            self.append(&append.encode());
        }
    }

    fn apply_object_command(&mut self, command: ObjectCommand, timer: &mut Timer) {
        self.commit(&ShardCommand::Object(command), timer);
    }

    fn create_object_range(&mut self) -> ObjectRange {
        self.index += 1;
        let nonce = self.index.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let object_id = ObjectId::new(self.shard.get_objects().get_fence().epoch, nonce);
        ObjectRange {
            object_id,
            position: 8 << 20,
            header_length: NonZeroU32::MIN.saturating_add(20_000),
            compressed_length: NonZeroU32::new(1_000_000),
        }
    }

    /// Uploads each log's chunks as one object, and evicts and folds those older than an hour.
    fn upload_chunks(&mut self, time_ms: i64, [upload_timer, fold_timer]: &mut [Timer; 2]) {
        let first_log_id = LogId { owner_id: TOPIC_ID, partition: 0 };
        let pending = self.shard.list_pending_chunks(first_log_id, u64::MAX, 512).chunks;
        for log_chunks in pending.chunk_by(|first, next| first.0 == next.0) {
            let (log_id, range) = (log_chunks[0].0, self.create_object_range());
            let chunks = log_chunks.iter().map(|&(_, chunk)| (log_id, chunk, range)).collect();
            self.apply_object_command(ObjectCommand::CommitUpload { chunks }, upload_timer);
            if let Some(chunks) =
                self.shard.find_foldable_chunks(log_id, time_ms - HOUR_MS, 128, &[].into())
            {
                let range = self.create_object_range();
                self.apply_object_command(
                    ObjectCommand::FoldChunks { log_id, chunks, range },
                    fold_timer,
                );
            }
        }
        for (_, chunk) in self.shard.list_expired_copies(|_| time_ms - HOUR_MS, 512) {
            self.shard.evict_local_copy(&chunk);
        }
        while self.shard.pop_shrunk_segment(u64::MAX).is_some() {}
    }

    fn trim_topic(&mut self, start: i64, pins: &[Range<i64>], timer: &mut Timer) {
        let get_log_id = |partition| LogId { owner_id: TOPIC_ID, partition };
        let logs = (0..PARTITION_COUNT).map(|p| (get_log_id(p), start, Some(pins.to_vec())));
        self.commit(&ShardCommand::TrimLogs { logs: logs.collect() }, timer);
    }
}

/// Times `inspect` on all topic logs of each shard, with the processor's caches cold.
fn measure_inspection<T>(
    label: &str,
    replicas: &[Replica],
    inspect: impl Fn(&Shard, &LogSource, &Log) -> T,
) {
    black_box(vec![1u8; 256 << 20]);
    let mut timer = Timer::default();
    for Replica { shard, .. } in replicas {
        timer.measure(|| {
            for (partition, log) in shard.get_logs(TOPIC_ID) {
                let log_id = LogId { owner_id: TOPIC_ID, partition: *partition };
                let source = LogSource {
                    log_id,
                    root_id: TOPIC_ID,
                    prefix: Prefix::default(),
                    first_offset: 0,
                };
                black_box(inspect(shard, &source, log));
            }
        });
    }
    timer.print(label);
}

fn measure_reads(replicas: &[Replica], chunk_record_count: i64) {
    measure_inspection("disk budget scan", replicas, |_, _, log| log.count_retained_bytes());
    measure_inspection("retention inspection by time and size", replicas, |shard, source, log| {
        let point = shard.find_start_by_time(source.log_id, log, FIRST_TIME_MS + 2000);
        (point, shard.find_start_by_size(source.log_id, log, u64::MAX))
    });
    measure_inspection("fork points at the end", replicas, |shard, source, _| {
        shard.get_contents(source, 0)
    });
    measure_inspection("fork points by timestamp, with history", replicas, |shard, source, _| {
        let mut prefix = shard.get_contents(source, 0).expect("the topic exists");
        prefix.end_at_timestamp(FIRST_TIME_MS + 23 * HOUR_MS);
        prefix.start_at_timestamp(FIRST_TIME_MS + 21 * HOUR_MS);
        shard.tighten_bounds(source, &mut prefix).map(|()| prefix)
    });
    measure_inspection("collection pass with the day pinned", replicas, |_, _, log| {
        let pin = 0..log.get_end_offset() - chunk_record_count;
        log.has_deletable_chunks(pin.end, &[pin])
    });
    measure_inspection("listing a pinned day for fork usage", replicas, |_, _, log| {
        log.list_held_chunks(&mut (0..i64::MAX), &mut 2000)
    });
    measure_inspection("listing a page of segments", replicas, |shard, source, _| {
        (source.log_id.partition == 0).then(|| Vec::from_iter(shard.iter_segments(0).take(4096)))
    });
}

pub async fn measure_history(directory: &Path, segment_mib: i64) -> Result<()> {
    let segment_count = NODE_BYTES / SHARD_COUNT as i64 / (segment_mib << 20);
    let record_count = (segment_mib << 20) / i64::from(PARTITION_COUNT) / RECORD_SIZE;
    let mut replicas = Vec::new();
    for shard_index in 0..SHARD_COUNT {
        let (mut replica, mut changes) = (Replica::default(), Vec::new());
        for index in 0..segment_count {
            replica.append_to_topic(FIRST_TIME_MS + DAY_MS * index / segment_count, record_count);
            changes.extend(replica.flush(&mut Default::default()));
        }
        write_checkpoint(directory, shard_index, &changes).await?;
        replicas.push(replica);
    }
    println!("{SHARD_COUNT} shards of {segment_count} segments");
    print_size("heap", ALLOCATOR.allocated());
    measure_restart("restore-shards", directory)?;
    measure_reads(&replicas, record_count);

    let (mut trim_timer, mut seal_timers, mut changes) = Default::default();
    for replica in &mut replicas {
        replica.trim_topic(record_count, &[], &mut trim_timer);
        replica.append_to_topic(FIRST_TIME_MS + DAY_MS, record_count);
        changes = replica.flush(&mut seal_timers);
    }
    Timer::print(trim_timer, "deleting the oldest segment");
    let [seal_timer, ..] = seal_timers;
    seal_timer.print("incremental checkpoint, in memory");
    let mut file = open_checkpoint(directory, SHARD_COUNT - 1).await?;
    let start_time = Instant::now();
    file.append(Bytes::new(), &changes).await?;
    println!("incremental checkpoint, written and synced: {:.1?}", start_time.elapsed());
    let start_time = Instant::now();
    file.replace(&file.read().await?.context("the checkpoint is empty")?).await?;
    println!("compaction of one shard's checkpoint: {:.1?}", start_time.elapsed());

    let (mut timer, replica) = (Timer::default(), &mut replicas[0]);
    replica.trim_topic(segment_count * record_count, &[], &mut timer);
    timer.print("entries that delete one shard's day");
    Ok(())
}

/// Objects have at least 24 MiB, and `local.retention.ms` is an hour.
pub async fn measure_uploaded_history(directory: &Path, days: i64, segment_mib: i64) -> Result<()> {
    let daily_count = NODE_BYTES / SHARD_COUNT as i64 / (segment_mib << 20);
    let record_count = (segment_mib << 20) / i64::from(PARTITION_COUNT) / RECORD_SIZE;
    let upload_period = (24 * i64::from(PARTITION_COUNT) + segment_mib - 1) / segment_mib;
    let (mut replicas, mut timers) = (Vec::new(), Default::default());
    for shard_index in 0..SHARD_COUNT {
        let (mut replica, mut changes) = (Replica::default(), BTreeMap::new());
        timers = Default::default();
        let fence = ObjectCommand::FenceUploads { time_ms: FIRST_TIME_MS };
        replica.apply_object_command(fence, &mut Timer::default());
        for index in 0..days * daily_count {
            let time_ms = FIRST_TIME_MS + DAY_MS * index / daily_count;
            replica.append_to_topic(time_ms, record_count);
            changes.extend(replica.flush(&mut Default::default()));
            if index % upload_period == 0 {
                replica.upload_chunks(time_ms, &mut timers);
            }
        }
        changes.extend(replica.flush(&mut Default::default()));
        changes.retain(|_, value| value.is_some());
        write_checkpoint(directory, shard_index, &Vec::from_iter(changes)).await?;
        replicas.push(replica);
    }
    let [upload_timer, fold_timer]: [Timer; 2] = timers;
    upload_timer.print("applying an upload");
    fold_timer.print("applying a manifest");
    println!("{SHARD_COUNT} shards of {} segments", days * daily_count);
    print_size("heap", ALLOCATOR.allocated());
    measure_restart("restore-shards", directory)
}

/// Seals segments of 32 MiB that have one record in each batch, from 10,000 producers in each log.
pub fn measure_seal() -> Result<()> {
    let (mut replica, mut timers, mut apply_timer) =
        (Replica::default(), Default::default(), Timer::default());
    for segment_index in 0..20 {
        let encode_entry = |index: i64| {
            let index = segment_index * 32_000 + index;
            let partition = (index % i64::from(PARTITION_COUNT)) as u32;
            let batch_index = index / i64::from(PARTITION_COUNT);
            // The producers all start, and then 100 stay active.
            let (producer_index, base_sequence) = match batch_index - 10_000 {
                ..0 => (batch_index, 0),
                later_index => (later_index % 100, 1 + later_index / 100),
            };
            let (log_id, time_ms) =
                (LogId { owner_id: TOPIC_ID, partition }, FIRST_TIME_MS + index);
            let (record_count, value_size) = (1, RECORD_SIZE as usize);
            Append { log_id, time_ms, producer_index, base_sequence, record_count, value_size }
                .encode()
        };
        // The Raft log holds the entries, and frees them before the shard evicts.
        let entries = Vec::from_iter((0..32_000).map(encode_entry));
        apply_timer.measure(|| entries.iter().for_each(|entry| replica.append(entry)));
        drop(entries);
        replica.flush(&mut timers);
    }
    apply_timer.print("applying 32,000 entries");
    print_flush_timers(timers);
    measure_inspection("looking for idle producers", &[replica], |_, _, log| {
        log.has_producers_idle_since(FIRST_TIME_MS)
    });
    Ok(())
}

fn print_flush_timers([seal_timer, eviction_timer, release_timer]: [Timer; 3]) {
    seal_timer.print("take_checkpoint");
    eviction_timer.print("evict_batches");
    release_timer.print("freeing the evicted batches");
}

/// Each tail has one producer and two batches.
pub async fn measure_tails(directory: &Path, tails_per_seal: usize) -> Result<()> {
    let (mut replicas, mut timers, mut apply_timer) =
        (Vec::new(), Default::default(), Timer::default());
    let (tail_count, fork_size) = (TAIL_COUNT / SHARD_COUNT, TAILS_PER_FORK_AND_SHARD as usize);
    for shard_index in 0..SHARD_COUNT {
        let (mut replica, mut changes) = (Replica::default(), Vec::new());
        for tail_indexes in Vec::from_iter(0..tail_count).chunks(tails_per_seal) {
            let encode_entry = |(&index, base_sequence): (&usize, i64)| {
                let (owner_id, partition) = (1000 + index / fork_size, index % fork_size * 480);
                let log_id = LogId { owner_id: owner_id as TopicId, partition: partition as u32 };
                let (time_ms, producer_index) = (FIRST_TIME_MS, owner_id as i64);
                let (record_count, value_size) = (1, RECORD_SIZE as usize);
                Append { log_id, time_ms, producer_index, base_sequence, record_count, value_size }
                    .encode()
            };
            let batches = tail_indexes.iter().flat_map(|index| [(index, 0), (index, 1)]);
            let entries = Vec::from_iter(batches.map(encode_entry));
            apply_timer.measure(|| entries.iter().for_each(|entry| replica.append(entry)));
            drop(entries);
            changes.extend(replica.flush(&mut timers));
        }
        write_checkpoint(directory, shard_index, &changes).await?;
        replicas.push(replica);
    }
    apply_timer.print("applying the batches of one seal");
    print_flush_timers(timers);
    println!("heap for each tail: {} bytes", ALLOCATOR.allocated() / TAIL_COUNT);
    measure_restart("restore-shards", directory)?;

    let (mut list_timer, mut drop_timer, mut timers) = <(Timer, Timer, _)>::default();
    for replica in &mut replicas {
        list_timer.measure(|| Vec::from_iter(replica.shard.iter_owners(0).take(2000)));
        for owners in Vec::from_iter(replica.shard.iter_owners(0)).chunks(256 / fork_size) {
            let owners = owners.iter().map(|(owner_id, _)| (*owner_id, Vec::new())).collect();
            replica.commit(&ShardCommand::DropOwners { catalog_index: 1, owners }, &mut drop_timer);
        }
        replica.flush(&mut timers);
    }
    list_timer.print("listing 2,000 owners");
    drop_timer.print("dropping 255 tails");
    print_flush_timers(timers);
    print_memory("after all are dropped")
}
