//! Selects the other partitions in which the parent's producers can have written a fork's keys.
//!
//! The Java client maps keys by Murmur2 and librdkafka by CRC32, and both mappings change when a
//! topic gains partitions. From protocol version 5, all partitions are searched instead.

use std::collections::{BTreeMap, BTreeSet};

use forklog_cluster::protocol::{KeyList, PartitionCounts};
use tokio::task::yield_now;

/// Returns, by partition of the parent, the keys to search that its own check does not cover.
/// `own_keys` has the sorted pending keys of each partition of the fork.
///
/// The result is empty if any key shows that the fork's partitions are explicit or custom.
pub(crate) async fn plan_key_searches(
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
