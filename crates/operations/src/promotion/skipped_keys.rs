//! A partition's search omits the keys that the fork wrote there, since its check covers them. But
//! with `skip_conflicts`, that check skips only the partition's own records of a key in conflict.

use std::collections::{BTreeMap, BTreeSet};

use forklog_api::{MAX_LISTED_KEY_BYTES, PartitionPromotion};
use forklog_cluster::protocol::{KeyList, KeyScope, PartitionResult};
use forklog_core::compute_digest;
use forklog_kafka::partitioner::compute_key_hash;

/// No partition has this index, so no search omits the keys of its list.
const UNOWNED_INDEX: u32 = u32::MAX;

fn iter_hashes(list: &KeyList) -> impl Iterator<Item = u64> {
    list.get_hashes().iter().map(|bytes| u64::from_le_bytes(*bytes))
}

/// Returns the hashes that are in more than one of `lists`.
fn find_shared_hashes(lists: &BTreeMap<u32, KeyList>) -> BTreeSet<u64> {
    let mut pairs = Vec::new();
    for (&partition, list) in lists {
        pairs.extend(iter_hashes(list).map(|hash| (hash, partition)));
    }
    pairs.sort_unstable();
    pairs.dedup();
    pairs.windows(2).filter(|pair| pair[0].0 == pair[1].0).map(|pair| pair[0].0).collect()
}

/// Returns `None` if `report` can lack a key in conflict, or a part of one.
fn list_conflict_hashes(report: &PartitionPromotion) -> Option<BTreeSet<u64>> {
    let keys = report.conflicts.iter().map(|conflict| &conflict.key.0);
    // Text is truncated between characters, which have up to 4 bytes.
    let is_complete = report.conflicts.len() as u64 == report.conflict_count
        && keys.clone().all(|key| key.len() + 4 <= MAX_LISTED_KEY_BYTES);
    is_complete.then(|| keys.map(|key| compute_key_hash(key)).collect())
}

/// Makes each partition's search cover the keys that it skips and that another partition promotes.
/// If a report is truncated, that holds for all keys that its partition shares with another.
pub(super) fn include_skipped_keys(scope: &mut KeyScope, results: &BTreeMap<u32, PartitionResult>) {
    let reports = results.values().map(|result| &result.report);
    let reports = Vec::from_iter(reports.filter(|r| r.conflict_count > 0 && r.reason.is_none()));
    let Some(lists) = scope.key_hashes.as_mut().filter(|_| !reports.is_empty()) else { return };
    let (shared_hashes, mut unowned_hashes) = (find_shared_hashes(lists), Vec::new());
    for report in reports {
        let Some(list) = lists.get_mut(&report.partition) else { continue };
        let conflict_hashes = list_conflict_hashes(report);
        let (skipped, remaining): (Vec<_>, Vec<_>) = iter_hashes(list).partition(|hash| {
            shared_hashes.contains(hash)
                && conflict_hashes.as_ref().is_none_or(|hashes| hashes.contains(hash))
        });
        if skipped.is_empty() {
            continue;
        }
        *list = KeyList::from_hashes(&remaining);
        // A search with the earlier digest can have passed records with these keys.
        let digest = compute_digest(&(scope.digest, report.partition, &skipped));
        scope.digest = u64::from_le_bytes(digest);
        if conflict_hashes.is_none() {
            unowned_hashes.extend(skipped);
        }
    }
    if !unowned_hashes.is_empty() {
        let list = lists.entry(UNOWNED_INDEX).or_default();
        unowned_hashes.extend(iter_hashes(list));
        unowned_hashes.sort_unstable();
        *list = KeyList::from_hashes(&unowned_hashes);
    }
}
