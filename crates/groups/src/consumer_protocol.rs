//! Reads the payloads that members of protocol type `consumer` embed in JoinGroup and SyncGroup.
//!
//! Like Kafka, this reads only the fields of version 0, which every later version starts with. The
//! decoders of `kafka-protocol` reject unknown versions and allocate by the declared array length.

use std::collections::BTreeSet;

use bytes::Buf;

use crate::Protocol;

pub const PROTOCOL_TYPE: &str = "consumer";

/// The topic names that a member subscribes to.
pub type Subscription = BTreeSet<String>;

/// Returns `None` if the member is not a consumer or none of its protocols has valid metadata.
pub fn parse_subscription(protocol_type: &str, protocols: &[Protocol]) -> Option<Subscription> {
    if protocol_type != PROTOCOL_TYPE {
        return None;
    }
    protocols.iter().filter_map(|protocol| parse_topic_names(&protocol.metadata)).reduce(
        |mut union, names| {
            union.extend(names);
            union
        },
    )
}

/// Whether `assignment` is valid and assigns at least one partition.
pub fn has_assigned_partition(mut assignment: &[u8]) -> bool {
    let mut find_partition = || {
        for _ in 0..read_topic_count(&mut assignment)? {
            read_string(&mut assignment)?;
            if assignment.try_get_i32().ok()? > 0 {
                return Some(());
            }
        }
        None
    };
    find_partition().is_some()
}

fn parse_topic_names(mut metadata: &[u8]) -> Option<Subscription> {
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
