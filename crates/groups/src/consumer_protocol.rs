//! Reads the payloads that members of protocol type `consumer` embed in JoinGroup and SyncGroup.
//!
//! Like Kafka, this reads only the first fields, which every later version starts with. The
//! decoders of `kafka-protocol` reject unknown versions and allocate by the declared array length.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::{Buf, Bytes};

use crate::Protocol;

pub const PROTOCOL_TYPE: &str = "consumer";

/// The topic names that a member subscribes to.
pub type Subscription = Arc<BTreeSet<String>>;

/// Returns `None` if the member is not a consumer or none of its protocols has valid metadata.
pub fn parse_subscription(protocol_type: &str, protocols: &[Protocol]) -> Option<Subscription> {
    if protocol_type != PROTOCOL_TYPE {
        return None;
    }
    let names = protocols.iter().filter_map(|protocol| parse_topic_names(&protocol.metadata));
    let union = names.reduce(|mut union, names| {
        union.extend(names);
        union
    });
    union.map(Arc::new)
}

/// Whether the member joined with a partition that `assignment` lacks. It then has to revoke that
/// partition and join again, and only that rebalance gives the partition to another member.
pub fn has_revoked_partitions(protocols: &[Protocol], assignment: &[u8]) -> bool {
    let assigned =
        assignment.get(size_of::<i16>()..).and_then(parse_partitions).unwrap_or_default();
    (protocols.iter())
        .filter_map(|protocol| parse_partitions(find_owned_topics(&protocol.metadata)?))
        .any(|owned| !owned.is_subset(&assigned))
}

/// Returns `metadata` from its array of owned topics.
fn find_owned_topics(mut metadata: &[u8]) -> Option<&[u8]> {
    for _ in 0..read_topic_count(&mut metadata)? {
        read_string(&mut metadata)?;
    }
    let user_data_length = metadata.try_get_i32().ok()?.max(0) as usize;
    metadata.get(user_data_length..)
}

/// Parses an array of topics, each with an array of partition indexes.
fn parse_partitions(mut input: &[u8]) -> Option<BTreeSet<(&str, i32)>> {
    let mut partitions = BTreeSet::new();
    for _ in 0..input.try_get_i32().ok()? {
        let name = read_string(&mut input)?;
        for _ in 0..input.try_get_i32().ok()? {
            partitions.insert((name, input.try_get_i32().ok()?));
        }
    }
    Some(partitions)
}

/// An assignment, split into its topics.
pub struct Assignment<'a> {
    version: &'a [u8],
    /// Each name, its partition count, and the bytes of its whole entry.
    topics: Vec<(&'a str, usize, &'a [u8])>,
    later_fields: &'a [u8],
}

impl<'a> Assignment<'a> {
    pub fn parse(mut input: &'a [u8]) -> Option<Self> {
        let version = input.get(..size_of::<i16>())?;
        let topics = (0..read_topic_count(&mut input)?).map(|_| {
            let entry = input;
            let name = read_string(&mut input)?;
            let partition_count = usize::try_from(input.try_get_i32().ok()?).ok()?;
            input.split_off(..partition_count * size_of::<i32>())?;
            Some((name, partition_count, &entry[..entry.len() - input.len()]))
        });
        Some(Self { version, topics: topics.collect::<Option<_>>()?, later_fields: input })
    }

    /// The topics of which it assigns a partition.
    pub fn into_names(self) -> impl Iterator<Item = &'a str> {
        self.topics.into_iter().filter(|(_, count, _)| *count > 0).map(|(name, ..)| name)
    }

    pub fn encode_without(mut self, names: &BTreeSet<String>) -> Bytes {
        self.topics.retain(|(name, ..)| !names.contains(*name));
        let mut output = [self.version, &(self.topics.len() as i32).to_be_bytes()].concat();
        self.topics.iter().for_each(|(.., entry)| output.extend(*entry));
        output.extend(self.later_fields);
        output.into()
    }
}

fn parse_topic_names(mut metadata: &[u8]) -> Option<BTreeSet<String>> {
    let topic_count = read_topic_count(&mut metadata)?;
    (0..topic_count).map(|_| read_string(&mut metadata).map(str::to_owned)).collect()
}

fn read_topic_count(input: &mut &[u8]) -> Option<u32> {
    let _version = input.try_get_i16().ok()?;
    input.try_get_i32().ok()?.try_into().ok()
}

fn read_string<'a>(input: &mut &'a [u8]) -> Option<&'a str> {
    let length = usize::try_from(input.try_get_i16().ok()?).ok()?;
    str::from_utf8(input.split_off(..length)?).ok()
}
