//! Selects the other partitions in which the parent's producers can have written a fork's keys.
//!
//! The Java client maps keys by Murmur2 and librdkafka by CRC32, and both mappings change when a
//! topic gains partitions.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use forklog_kafka::partitioner::{select_crc32_partition, select_partition};
use serde::{Deserialize, Serialize};
use tokio::task::yield_now;

#[derive(Clone, Copy, Hash, Serialize, Deserialize)]
pub(super) struct PartitionCounts {
    pub fork: u32,
    pub parent: u32,
}

impl PartitionCounts {
    /// The partitions that the default partitioners select for `key`, with either count.
    fn select_partitions(self, key: &[u8]) -> impl Iterator<Item = u32> {
        let select = |count| [select_partition(key, count), select_crc32_partition(key, count)];
        let counts = [self.fork as usize, self.parent as usize];
        counts.into_iter().flat_map(select).map(|partition| partition as u32)
    }

    /// Whether a default partitioner can map `key` to `partition`. librdkafka maps an empty key
    /// to a random one.
    pub fn is_default_partition(self, key: &[u8], partition: u32) -> bool {
        key.is_empty() || self.select_partitions(key).any(|selected| selected == partition)
    }
}

/// Keys in one allocation, since a promotion can have millions.
#[derive(Clone, Default, Hash, Serialize, Deserialize)]
pub(crate) struct KeyList(Bytes);

impl KeyList {
    pub(super) fn new(keys: &[&[u8]]) -> Self {
        Self(postcard::to_allocvec(keys).expect("byte slices are serializable").into())
    }

    pub(super) fn decode_keys(&self) -> Vec<&[u8]> {
        match self.0.is_empty() {
            true => Vec::new(),
            false => postcard::from_bytes(&self.0).expect("`KeyList::new` encoded the keys"),
        }
    }
}

/// Returns, by partition of the parent, the keys to search that its own check does not cover.
/// `own_keys` has the sorted pending keys of each partition of the fork.
///
/// The result is empty if any key shows that the fork's partitions are explicit or custom.
pub(super) async fn plan_key_searches(
    own_keys: BTreeMap<u32, Vec<&[u8]>>,
    counts: PartitionCounts,
) -> BTreeMap<u32, KeyList> {
    let mut searches = BTreeMap::<u32, Vec<&[u8]>>::new();
    for (&partition, keys) in &own_keys {
        for key in keys.iter().filter(|key| !key.is_empty()) {
            let partitions = BTreeSet::from_iter(counts.select_partitions(key));
            if !partitions.contains(&partition) {
                return BTreeMap::new();
            }
            for other in partitions {
                if own_keys.get(&other).is_none_or(|keys| keys.binary_search(key).is_err()) {
                    searches.entry(other).or_default().push(key);
                }
            }
        }
        yield_now().await;
    }
    searches.into_iter().map(|(partition, keys)| (partition, KeyList::new(&keys))).collect()
}
