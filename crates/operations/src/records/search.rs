//! Searches the partitions of a topic or fork in order, one bounded page at a time.

use std::collections::VecDeque;
use std::ops::Range;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use forklog_access::{LogAccess, Permission, Principal};
use forklog_api::{PageLimits, Partitioner, SearchPage, SearchRequest, parse_partitions};
use forklog_cluster::protocol::{Filter, Scan};
use forklog_cluster::{RequestError, Result, TrafficClass};
use forklog_core::catalog::{ClusterMap, select_key_partition};
use forklog_core::fork::{Prefix, TransactionCut};
use forklog_core::{TopicId, decode, encode};
use forklog_kafka::protocol::ResponseError;
use forklog_logs::Target;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::completeness::list_cuts;
use super::large_records::load_large_records;
use super::routing::TargetReader;
use super::scan::{MAX_SCAN_BYTES, MAX_SCAN_TIME, check_limits};

const MAX_CONCURRENT_PARTITIONS: usize = 32;
/// The partitions that one page looks at.
const MAX_PAGE_PARTITIONS: usize = 4096;

#[derive(Serialize, Deserialize)]
struct Cursor {
    /// A name that was dropped and created again has another ID.
    target_id: TopicId,
    /// All pages interpret a time such as `-2h` as the first did.
    now_ms: i64,
    partition: u32,
    /// What remains of the partition, if its search has begun.
    offsets: Option<Range<i64>>,
    /// The last stable offset and the cuts of that partition, if it had an open transaction when
    /// its search began. They follow the other fields, where release 0.4 ignores them.
    #[serde(skip)]
    transactions: Option<(i64, Vec<TransactionCut>)>,
}

impl Cursor {
    fn format(&self) -> String {
        BASE64_URL_SAFE_NO_PAD.encode(match &self.transactions {
            Some(transactions) => encode(&(self, transactions)),
            None => encode(self),
        })
    }

    fn decode_text(text: &str) -> Option<Self> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
        match decode::<(Self, _)>(&bytes) {
            Ok((cursor, transactions)) => Some(Self { transactions: Some(transactions), ..cursor }),
            Err(_) => decode(&bytes).ok().filter(|cursor| encode(cursor) == bytes),
        }
    }

    fn parse(text: &str, target: &Target) -> Result<Self> {
        let cursor = Self::decode_text(text);
        cursor.filter(|cursor| cursor.target_id == target.get_id()).ok_or_else(|| {
            RequestError::invalid_request(
                "cursor is not a next_cursor of a search of this topic or fork; omit it to start \
                 again",
            )
        })
    }
}

/// Whether all records of `target` were appended with its partition count. A link's source can have
/// had another.
pub(crate) fn has_initial_partition_count(map: &ClusterMap, target: &Target) -> bool {
    let placement = target.get_placement();
    let mut linked_topics = map.links.values().flat_map(|link| &link.topics);
    !linked_topics.any(|topic| topic.topic_id == placement.root_id)
        && map.get_topic_by_id(placement.root_id).is_some_and(|topic| {
            topic.earlier_partition_counts.is_empty()
                && topic.placement.partition_count == placement.partition_count
        })
}

/// Whether a config shows that `target` can have records that another partitioner has placed.
fn has_other_partitioner(map: &ClusterMap, target: &Target, partitioner: Partitioner) -> bool {
    let root = map.get_topic_by_id(target.get_placement().root_id);
    let placements = [Some(target.get_key_placement(map)), root.map(|t| t.config.key_placement)];
    // The configs of the forks between them are unknown.
    let is_nested = matches!(target, Target::Fork { descriptor, .. }
        if descriptor.parent_id != descriptor.placement.root_id
            && descriptor.configs.iter().any(|(name, _)| name == forklog_api::PARTITIONER));
    is_nested
        || placements.into_iter().flatten().any(|placement| {
            placement.change_count > 0 || placement.partitioner.is_some_and(|p| p != partitioner)
        })
}

fn select_partitions(
    request: &SearchRequest,
    map: &ClusterMap,
    target: &Target,
) -> Result<Vec<u32>> {
    let partition_count = target.get_placement().partition_count;
    let partitioner = match (&request.partitions, request.partitioner) {
        (None, None) => return Ok((0..partition_count).collect()),
        (Some(text), None) => {
            return parse_partitions(text, partition_count)
                .map_err(|error| RequestError::invalid_request(format!("partitions: {error}")));
        }
        (None, Some(partitioner)) => partitioner,
        (Some(_), Some(_)) => {
            return Err(RequestError::invalid_request("give partitions or partitioner, not both"));
        }
    };
    let key = request.filter.key.as_ref();
    let key = key.ok_or_else(|| RequestError::invalid_request("partitioner needs a key"))?;
    // librdkafka spreads empty keys over all partitions.
    if !has_initial_partition_count(map, target)
        || has_other_partitioner(map, target, partitioner)
        || (partitioner == Partitioner::Crc32 && key.is_empty())
    {
        return Ok((0..partition_count).collect());
    }
    Ok(vec![select_key_partition(partitioner, key, partition_count)])
}

/// Scans `pending` from the front until the page is complete, and removes what it has scanned.
///
/// Many partitions are scanned at once while they turn out small and without matches. Results are
/// taken in order, so those after the first incomplete partition are discarded.
async fn fill_page(
    reader: TargetReader<'_>,
    pending: &mut VecDeque<(u32, Option<i64>, i64)>,
    filter: Filter,
    mut limits: PageLimits,
) -> Result<SearchPage> {
    let (deadline, mut page, mut width) =
        (Instant::now() + MAX_SCAN_TIME, SearchPage::default(), 1);
    let first_position = pending.front().copied();
    while !pending.is_empty() && page.scanned_bytes < MAX_SCAN_BYTES && Instant::now() < deadline {
        let share = PageLimits { byte_count: limits.byte_count.div_ceil(width as u32), ..limits };
        let max_scan_bytes = (MAX_SCAN_BYTES - page.scanned_bytes).div_ceil(width as u64);
        let scan_partition = |&(partition, offset, end_offset): &(u32, Option<i64>, i64)| {
            let (end_offset, filter) = (Some(end_offset), filter.clone());
            let scan = Scan {
                offset,
                end_offset,
                filter,
                limits: share,
                max_scan_bytes,
                is_own_only: false,
            };
            reader.scan_partition(partition, scan)
        };
        let scans: Vec<_> = pending.iter().take(width).map(scan_partition).collect();
        let results = join_all(scans).await;
        page.scanned_bytes += results.iter().flatten().map(|part| part.scanned_bytes).sum::<u64>();
        width = (width * 4).min(MAX_CONCURRENT_PARTITIONS);
        for result in results {
            // A retry would spend the quota on the same records again.
            if result.as_ref().is_err_and(|error| error.is(ResponseError::ThrottlingQuotaExceeded))
                && pending.front() != first_position.as_ref()
            {
                return Ok(page);
            }
            let (part, (partition, offset, end_offset)) = (result?, &mut pending[0]);
            for record in part.records {
                let size = record.get_size().try_into().unwrap_or(u32::MAX);
                if limits.record_count == 0
                    || (size > limits.byte_count && !page.records.is_empty())
                {
                    *offset = Some(record.offset);
                    return Ok(page);
                }
                limits.record_count -= 1;
                limits.byte_count = limits.byte_count.saturating_sub(size);
                page.records.push(record);
            }
            if part.next_offset < *end_offset {
                (*offset, width) = (Some(part.next_offset), 1);
                if part.next_offset >= part.end_offset {
                    // The matches so far need not wait. The next page does.
                    if !page.records.is_empty() {
                        return Ok(page);
                    }
                    reader.wait_for_transactions(*partition, part.next_offset).await?;
                }
                break;
            }
            pending.pop_front();
        }
        if limits.record_count == 0 || limits.byte_count == 0 {
            break;
        }
    }
    Ok(page)
}

pub(crate) async fn search_records(
    access: &LogAccess,
    principal: &Principal,
    request: SearchRequest,
) -> Result<SearchPage> {
    check_limits(&request.limits)?;
    let target =
        &access.names.resolve_request_target(principal, &request.name, Permission::Use).await?;
    let mut cursor = match request.cursor.as_ref().filter(|text| !text.is_empty()) {
        Some(text) => Cursor::parse(text, target)?,
        None => Cursor {
            target_id: target.get_id(),
            now_ms: access.cluster.read_current_time_ms(request.filter.has_relative_time()).await?,
            partition: 0,
            offsets: None,
            transactions: None,
        },
    };
    let mut partitions = select_partitions(&request, &access.cluster.map.load(), target)?;
    partitions.retain(|&partition| partition >= cursor.partition);
    let later_partitions = partitions.split_off(partitions.len().min(MAX_PAGE_PARTITIONS));
    let filter = Filter::parse(request.filter, cursor.now_ms)?;

    let reader = TargetReader { access, principal, target, class: TrafficClass::Fork, cuts: &[] };
    let contents = reader.query_contents(partitions).await?;
    let (mut pending, mut stable_ends, mut cuts) = (VecDeque::new(), Vec::new(), Vec::new());
    for entry @ &(partition, Prefix { start, end, .. }) in &contents {
        if let Some(offsets) = cursor.offsets.as_ref().filter(|_| partition == cursor.partition) {
            let (stable_end, own_cuts) =
                cursor.transactions.take().unwrap_or((offsets.end, vec![]));
            pending.push_back((partition, Some(offsets.start.max(0)), offsets.end.min(end)));
            stable_ends.push((partition, stable_end));
            cuts.extend(own_cuts.into_iter().map(|cut| (partition, cut)));
        } else if start < end {
            pending.push_back((partition, None, end));
            stable_ends.push((partition, entry.1.get_stable_end()));
            cuts.extend(list_cuts(std::slice::from_ref(entry)));
        }
    }
    let reader = TargetReader { cuts: &cuts, ..reader };
    let mut page = fill_page(reader, &mut pending, filter, request.limits).await?;
    let (searched, remaining) = stable_ends.split_at(stable_ends.len() - pending.len());
    reader.check_compaction(searched).await?;
    let records = page.records.iter_mut().map(|record| (reader, record)).collect();
    load_large_records(records, request.limits.max_value_bytes).await?;

    page.remaining_partition_count = (pending.len() + later_partitions.len()) as u32;
    (cursor.partition, cursor.offsets) = match (pending.front(), later_partitions.first()) {
        (Some(&(partition, offset, end_offset)), _) => {
            (partition, offset.map(|offset| offset..end_offset))
        }
        (None, Some(&partition)) => (partition, None),
        (None, None) => return Ok(page),
    };
    cuts.retain(|(partition, _)| *partition == cursor.partition && cursor.offsets.is_some());
    cursor.transactions =
        (!cuts.is_empty()).then(|| (remaining[0].1, cuts.iter().map(|(_, cut)| *cut).collect()));
    page.next_cursor = Some(cursor.format());
    Ok(page)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn release_0_4_reads_a_cursor_with_transactions() {
        let transactions = Some((4, Vec::new()));
        let cursor =
            Cursor { target_id: 1, now_ms: 2, partition: 3, offsets: Some(4..9), transactions };
        let text = cursor.format();
        assert_eq!(Cursor::decode_text(&text).unwrap().transactions, cursor.transactions);
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).unwrap();
        let old_fields: (TopicId, i64, u32, Option<Range<i64>>) = decode(&bytes).unwrap();
        assert_eq!(old_fields, (1, 2, 3, Some(4..9)));
        let truncated_text = BASE64_URL_SAFE_NO_PAD.encode(&bytes[..bytes.len() - 1]);
        assert!(Cursor::decode_text(&truncated_text).is_none());
    }
}
