//! A linearizable store of topics and forks in memory, with optional planted bugs.

use std::collections::BTreeMap;
use std::time::Duration;

use forklog_api::*;
use forklog_kafka::records::{BatchHeader, StoredBatch};
use kafka_protocol::ResponseError;
use tokio::time::Instant;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    NoDeduplication,
    ForkPointOffByOne,
    StaleEndOffset,
    LostAppend,
    StaleName,
    NoRetirement,
    InheritedGroupOffsets,
    UnpinnedPrefix,
    EarlyRetention,
    EarlyLeaseExpiry,
}

#[derive(Clone, Default)]
pub struct Log {
    pub start: i64,
    pub end: i64,
    pub fork_point: i64,
    pub batches: Vec<(StoredBatch, Instant)>,
    /// By producer ID: the header of each batch, with its assigned offset.
    producers: BTreeMap<i64, Vec<BatchHeader>>,
}

#[derive(Clone)]
pub struct Topic {
    pub logs: Vec<Log>,
    /// By principal, group and partition.
    pub group_offsets: BTreeMap<(String, String, i32), i64>,
    parent: Option<String>,
    /// The retention of a topic, or the lease of a fork.
    lifetime: Duration,
    last_use: Instant,
}

#[derive(Default)]
pub struct Store {
    /// FindCoordinator returns a node ID that Metadata omits.
    pub has_unlisted_coordinator: bool,
    pub bug: Option<Bug>,
    topics: BTreeMap<String, Topic>,
    dropped_topics: BTreeMap<String, Topic>,
    /// When each name was last created.
    creation_times: BTreeMap<String, Instant>,
    /// When the current request arrived.
    pub request_time: Option<Instant>,
}

type Result<T> = std::result::Result<T, ResponseError>;

impl Store {
    pub fn new(bug: Option<Bug>) -> Self {
        Self { bug, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.topics.is_empty()
    }

    fn check_name_is_not_reused(&self, name: &str) -> Result<()> {
        match self.creation_times.get(name).copied() > self.request_time {
            true => Err(ResponseError::RequestTimedOut),
            false => Ok(()),
        }
    }

    pub fn get_topic(&mut self, name: &str) -> Result<&mut Topic> {
        self.check_name_is_not_reused(name)?;
        let topic = self.topics.get(name).ok_or(ResponseError::UnknownTopicOrPartition)?;
        let early_bug =
            if topic.parent.is_some() { Bug::EarlyLeaseExpiry } else { Bug::EarlyRetention };
        let lifetime = topic.lifetime / if self.bug == Some(early_bug) { 4 } else { 1 };
        if topic.parent.is_some() && topic.last_use.elapsed() > lifetime {
            self.topics.remove(name);
            return Err(ResponseError::UnknownTopicOrPartition);
        }
        let parent = topic.parent.as_ref().and_then(|parent| self.topics.get(parent));
        let unpinned = parent.filter(|_| self.bug == Some(Bug::UnpinnedPrefix)).cloned();
        let topic = self.topics.get_mut(name).unwrap();
        topic.last_use = Instant::now();
        for (partition, log) in topic.logs.iter_mut().enumerate() {
            if let Some(parent) = &unpinned {
                log.start = log.start.max(parent.logs[partition].start.min(log.fork_point));
            } else if topic.parent.is_none() {
                let expired = log.batches.iter().take_while(|(_, time)| time.elapsed() > lifetime);
                log.start =
                    expired.fold(log.start, |start, (batch, _)| start.max(batch.get_end_offset()));
            }
        }
        Ok(topic)
    }

    pub fn get_log(&mut self, name: &str, partition: i32) -> Result<&mut Log> {
        Ok(&mut self.get_topic(name)?.logs[partition as usize])
    }

    pub fn drop_topic(&mut self, name: &str) -> Result<()> {
        self.get_topic(name)?;
        self.dropped_topics.extend(self.topics.remove_entry(name));
        Ok(())
    }

    pub fn create_topic(
        &mut self,
        name: &str,
        partition_count: i32,
        configs: &BTreeMap<&str, &str>,
    ) -> Result<()> {
        self.check_name_is_not_reused(name)?;
        if self.get_topic(name).is_ok() {
            return Err(ResponseError::TopicAlreadyExists);
        }
        let is_reuse_allowed =
            configs.contains_key(NAME_REUSE) || self.bug == Some(Bug::NoRetirement);
        if self.creation_times.contains_key(name) && !is_reuse_allowed {
            return Err(ResponseError::PolicyViolation);
        }
        let lifetime_ms = configs.get(RETENTION_MS).or(configs.get(FORK_LEASE_MS)).unwrap();
        let mut topic = Topic {
            logs: vec![Log::default(); partition_count.max(0) as usize],
            group_offsets: BTreeMap::new(),
            parent: configs.get(FORK_PARENT).map(|parent| parent.to_string()),
            lifetime: Duration::from_millis(lifetime_ms.parse().unwrap()),
            last_use: Instant::now(),
        };
        if let Some(parent) = &topic.parent {
            let bug = self.bug;
            let logs = (0..).zip(&self.get_topic(parent)?.logs);
            topic.logs = logs
                .map(|(partition, log)| log.fork(partition, configs, bug))
                .collect::<Result<_>>()?;
        }
        match (self.bug, self.dropped_topics.remove(name)) {
            (Some(Bug::StaleName), Some(old)) => topic.logs = old.logs,
            (Some(Bug::InheritedGroupOffsets), Some(old)) => {
                topic.group_offsets = old.group_offsets
            }
            _ => {}
        }
        self.creation_times.insert(name.into(), Instant::now());
        self.topics.insert(name.into(), topic);
        Ok(())
    }

    pub fn append(&mut self, name: &str, partition: i32, batch: StoredBatch) -> Result<i64> {
        let bug = self.bug;
        let log = self.get_log(name, partition)?;
        let batch = StoredBatch { base_offset: log.end, ..batch };
        let header = batch.parse_header().unwrap();
        let earlier = log.producers.entry(header.producer_id).or_default();
        let original =
            earlier.iter().rev().take(5).find(|other| other.base_sequence == header.base_sequence);
        match original {
            Some(_) if bug == Some(Bug::NoDeduplication) => {}
            Some(original) => return Ok(original.base_offset),
            None if header.base_sequence
                == earlier.last().map_or(0, |last| last.base_sequence + last.record_count) =>
            {
                earlier.push(header);
            }
            None if earlier.is_empty() => return Err(ResponseError::UnknownProducerId),
            None => return Err(ResponseError::OutOfOrderSequenceNumber),
        }
        if bug != Some(Bug::LostAppend) || earlier.len() != 9 {
            log.end = batch.get_end_offset();
            log.batches.push((batch, Instant::now()));
        }
        Ok(header.base_offset)
    }
}

impl Log {
    fn fork(
        &self,
        partition: u32,
        configs: &BTreeMap<&str, &str>,
        bug: Option<Bug>,
    ) -> Result<Self> {
        let selected =
            configs.get(FORK_PARTITIONS).map(|text| parse_partitions(text, u32::MAX).unwrap());
        if selected.is_some_and(|selected| !selected.contains(&partition)) {
            return Ok(Self::default());
        }
        let offsets = parse_fork_offsets(configs.get(FORK_OFFSETS).unwrap_or(&"")).unwrap();
        let find_timestamp = || {
            let timestamp = configs.get(FORK_TIMESTAMP)?.parse().unwrap();
            let mut batches = self.batches.iter();
            let found = batches.find_map(|(batch, _)| {
                batch.find_timestamp(self.start..self.end, timestamp).unwrap()
            });
            Some(found?.offset)
        };
        let mut end = offsets.get(&partition).copied().or_else(find_timestamp).unwrap_or(self.end);
        if !(self.start..=self.end).contains(&end) {
            return Err(ResponseError::InvalidConfig);
        }
        if bug == Some(Bug::ForkPointOffByOne) {
            end = (end + 1).min(self.end);
        }
        let prefix = self.batches.iter().take_while(|(batch, _)| batch.base_offset < end);
        let slice_batch = |(batch, time): &(StoredBatch, _)| {
            (batch.slice_offsets(0..end).unwrap().remove(0), *time)
        };
        let batches = prefix.map(slice_batch).collect();
        Ok(Self { start: self.start, end, fork_point: end, batches, producers: BTreeMap::new() })
    }

    pub fn read(&self, offset: i64, max_bytes: usize) -> Result<Vec<u8>> {
        if !(self.start..=self.end).contains(&offset) {
            return Err(ResponseError::OffsetOutOfRange);
        }
        let mut bytes = Vec::new();
        for (batch, _) in
            self.batches.iter().skip_while(|(batch, _)| batch.get_end_offset() <= offset)
        {
            if bytes.len() < max_bytes {
                batch.encode(&mut bytes);
            }
        }
        Ok(bytes)
    }
}
