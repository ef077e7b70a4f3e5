//! Finds a missed tombstone of a source that reports no purges. See `docs/internals/links.md`.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use anyhow::{Context, Result};
use forklog_api::{CopyState, CopyStep, Link, LinkedTopic};
use forklog_client::{Client, TopicPartition};
use tokio::time::{Instant, sleep};
use uuid::Uuid;

use crate::Clients;
use crate::administration::read_copy_states;
use crate::copier::CopierContext;
use crate::partition_reader::{KeyReader, KeyedRecord, PartitionReader};
use crate::transactions::send_steps;

/// About 200 MB. With more keys, each pass covers a part of the digests.
const MAX_MISSING_KEY_COUNT: usize = 8 << 20;
/// The pause after comparisons, relative to their duration. It bounds the load on both clusters if
/// holes keep arriving.
const PAUSE_FACTOR: u32 = 3;

/// The keys whose last value in the copy the source has removed, and of which it has shown no later record.
struct MissingKeys {
    /// The offset of the value, by the key's digest.
    offsets: BTreeMap<u64, i64>,
    /// Those that the pass covers.
    digests: RangeInclusive<u64>,
    max_count: usize,
}

impl MissingKeys {
    fn add_record(&mut self, record: KeyedRecord) {
        if self.digests.contains(&record.key_digest) {
            self.offsets.insert(record.key_digest, record.offset);
        }
        if self.offsets.len() > self.max_count {
            let middle = *self.offsets.keys().nth(self.offsets.len() / 2).expect("it has keys");
            self.offsets.split_off(&middle);
            self.digests = *self.digests.start()..=middle - 1;
        }
    }

    /// Reads both partitions in the order of their offsets, so it holds no key whose record both have.
    async fn read_keys(
        &mut self,
        (source, copy): (&mut impl KeyReader, &mut impl KeyReader),
        offsets: Range<i64>,
    ) -> Result<()> {
        let mut offset = offsets.start;
        while offset < offsets.end {
            let is_covered = |record: &KeyedRecord| record.offset < offsets.end;
            let copied = copy.find_record(offset).await?.filter(is_covered);
            let original = source.find_record(offset).await?.filter(is_covered);
            let records = original.into_iter().chain(copied);
            let Some(record) = records.min_by_key(|record| record.offset) else { break };
            if record.has_value && original.is_none_or(|other| other.offset != record.offset) {
                self.add_record(record);
            } else {
                self.offsets.remove(&record.key_digest);
            }
            offset = record.offset + 1;
        }
        // The record that has replaced a value can be as late as the source's end during this read. Its
        // tombstone can have been copied since `offsets.end` was read, and then purged.
        self.remove_later_keys(source, offsets.end).await?;
        copy.restart();
        self.remove_later_keys(copy, offsets.end).await
    }

    async fn remove_later_keys(
        &mut self,
        reader: &mut impl KeyReader,
        mut offset: i64,
    ) -> Result<()> {
        while !self.offsets.is_empty()
            && let Some(record) = reader.find_record(offset).await?
        {
            self.offsets.remove(&record.key_digest);
            offset = record.offset + 1;
        }
        Ok(())
    }
}

/// Returns the offset of a value among the copy's `offsets` whose key the source has deleted without a
/// tombstone that the copy has or can still get.
async fn find_stale_record(
    (source, copy): (&mut impl KeyReader, &mut impl KeyReader),
    offsets: Range<i64>,
    max_count: usize,
) -> Result<Option<i64>> {
    let mut next_digest = Some(0);
    while let Some(first_digest) = next_digest {
        let digests = first_digest..=u64::MAX;
        let mut keys = MissingKeys { offsets: BTreeMap::new(), digests, max_count };
        source.restart();
        copy.restart();
        keys.read_keys((source, copy), offsets.clone()).await?;
        // The source's retention deletes a key without a tombstone.
        let mut candidates = Vec::from_iter(keys.offsets.into_values());
        candidates.retain(|offset| *offset >= source.get_start_offset());
        candidates.sort_unstable();
        // The copy's own compaction can have removed a value and its tombstone during the read.
        copy.restart();
        for offset in candidates {
            if copy.find_record(offset).await?.is_some_and(|record| record.offset == offset) {
                return Ok(Some(offset));
            }
        }
        next_digest = keys.digests.end().checked_add(1);
    }
    Ok(None)
}

async fn compare_partition(
    Clients { source, target }: &Clients,
    (topic, partition): (&LinkedTopic, &TopicPartition),
    state: &CopyState,
    hole_offsets: Range<i64>,
) -> Result<Option<i64>> {
    let (source_id, end_offset) = (Uuid::from_bytes(topic.source.uuid), state.end_offset);
    let mut source = PartitionReader::new(source, partition, source_id, end_offset);
    if !source.has_holes(hole_offsets).await? {
        return Ok(None);
    }
    let copy_id = target.get_topic_metadata(&partition.topic).await?.topic_id;
    let mut copy = PartitionReader::new(target, partition, copy_id, end_offset);
    let start_offset =
        state.position.first_offset.max(state.position.compaction.accepted_loss_offset);
    find_stale_record((&mut source, &mut copy), start_offset..end_offset, MAX_MISSING_KEY_COUNT)
        .await
}

/// Compares each partition that has its first copy, and has received holes since its last comparison.
/// The error of one partition does not hold up the others.
pub(crate) async fn compare_keys(context: &CopierContext, link: &Link) -> Result<()> {
    let states = read_copy_states(&context.clients.target, link, true).await?;
    // Their fetches would delay the other requests on a shared connection.
    let create_client = |client: &Client| {
        Client::new(client.get_environment().clone(), client.get_config().clone())
    };
    let (mut clients, mut outcome, mut duration) = (None, Ok(()), Duration::ZERO);
    for ((topic, id), state) in link.iter_partitions().zip(&states) {
        let position = &state.position;
        let is_due = position.has_first_copy && position.stop_reason.is_none();
        let Some(offsets) = position.compaction.uncompared_offsets.clone().filter(|_| is_due)
        else {
            continue;
        };
        let clients = clients.get_or_insert_with(|| Clients {
            source: create_client(&context.clients.source),
            target: create_client(&context.clients.target),
        });
        let partition = TopicPartition::new(&topic.source.name, id.partition as i32);
        let (start_time, end_offset) = (Instant::now(), offsets.end);
        let result = async {
            let stale_offset =
                compare_partition(clients, (topic, &partition), state, offsets).await?;
            duration += start_time.elapsed();
            let step = (id, end_offset, CopyStep::FinishKeyComparison { stale_offset });
            send_steps(context, link, std::iter::once(step)).await.map(drop)
        };
        let result =
            result.await.with_context(|| format!("cannot compare the keys of {partition}"));
        outcome = outcome.and(result);
    }
    drop(clients);
    sleep(duration * PAUSE_FACTOR).await;
    outcome
}

#[cfg(test)]
mod tests;
