//! Asks the source what its compaction can have removed, and what it has copied from another cluster.
//! Its configs show compaction only for the present.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use forklog_api::{
    AdminErrorKind, FORK_PROMOTE_ENABLE, PartitionOffsets, SourceReport, execute_admin,
};
use forklog_client::{Client, ClientError, Result};
use futures::StreamExt;

use crate::copier::CopierContext;
use crate::groups::CONCURRENT_REQUEST_COUNT;
use crate::source_topics::{get_tombstone_retention_ms, select_configs};

/// By partition, the offset from which a fetch can have had holes. `i64::MAX` stands for none.
pub(crate) type HoleOffsets = BTreeMap<u32, i64>;

pub(crate) struct TopicCompaction {
    /// `None` if no hole is from compaction.
    configs: Option<BTreeMap<String, String>>,
    /// Only a forklog source describes its partitions.
    partitions: BTreeMap<u32, PartitionOffsets>,
}

impl TopicCompaction {
    pub fn find_partition(&self, partition: u32) -> Option<&PartitionOffsets> {
        self.partitions.get(&partition)
    }

    /// Whether a link of the source can still append to `partition`.
    pub fn is_linked(&self, partition: u32) -> bool {
        let origin = self.find_partition(partition).and_then(|offsets| offsets.copy_origin);
        origin.is_some_and(|origin| origin.link_epoch.is_some())
    }

    /// `report` is of an earlier fetch from `offset`.
    pub fn update_report(&self, partition: u32, offset: i64, report: &mut SourceReport) {
        let Some(details) = &mut report.details else { return };
        let offsets = self.find_partition(partition);
        // Release 0.4 lists no splits, so each counts as a forced recovery.
        details.split_epochs =
            offsets.map(|offsets| offsets.split_epochs.clone().unwrap_or_default());
        let origin = offsets.and_then(|offsets| offsets.copy_origin);
        details.has_transactions |= origin.is_some_and(|origin| {
            origin.link_epoch.is_some() && offset < origin.transactions.end_offset
        });
        if !details.has_holes {
            return;
        }
        if let Some(retention_ms) = self.configs.as_ref().map(get_tombstone_retention_ms) {
            report.tombstone_retention_ms =
                report.tombstone_retention_ms.into_iter().chain(retention_ms).min();
            details.tombstone_retention_ms = retention_ms;
        }
        // Only forklog has holes for other reasons, such as aborts.
        let Some(offsets) = offsets else {
            (details.is_compacted, details.has_unreported_purge) = (true, true);
            return;
        };
        details.is_compacted = offset.max(offsets.start_offset) < offsets.compaction_horizon;
        details.purged_offset = offsets.purged_offset;
        details.stable_offset = match report.tombstone_retention_ms {
            None if details.is_compacted => offsets.compaction_horizon,
            _ => details.stable_offset,
        };
        if let Some(origin) = origin.filter(|origin| offset < origin.compacted_offset) {
            details.is_compacted = true;
            details.stable_offset = details.stable_offset.max(origin.compacted_offset);
        }
    }
}

/// Returns `None` for release 0.4.
async fn describe_partitions(
    source: &Client,
    name: &str,
    offsets: &HoleOffsets,
) -> Result<Option<Vec<PartitionOffsets>>> {
    let partitions = offsets.keys().copied().collect();
    match execute_admin!(source, DescribePartitions { name: name.into(), partitions }) {
        Err(ClientError::Admin(error)) if error.kind == AdminErrorKind::InvalidArgument => Ok(None),
        result => result.map(Some),
    }
}

/// A forklog source needs its controller only for the configs, and they matter only below the horizon.
async fn read_compaction(
    context: &CopierContext,
    name: &str,
    offsets: HoleOffsets,
) -> Result<TopicCompaction> {
    let (source, mut configs) = (&context.clients.source, None);
    let mut is_forklog = context.is_source_forklog.load(Relaxed);
    if !is_forklog {
        is_forklog =
            configs.insert(source.describe_configs(name).await?).contains_key(FORK_PROMOTE_ENABLE);
        context.is_source_forklog.fetch_or(is_forklog, Relaxed);
    }
    let partitions = match is_forklog {
        true => describe_partitions(source, name, &offsets).await?,
        false => Some(Vec::new()),
    };
    let is_compacted = |partition: &PartitionOffsets| {
        offsets.get(&partition.partition).is_some_and(|&o| o < partition.compaction_horizon)
    };
    if configs.is_none() && partitions.as_ref().is_none_or(|list| list.iter().any(is_compacted)) {
        configs = Some(source.describe_configs(name).await?);
    }
    // Release 0.4 reports no horizon, so only its configs show compaction.
    let create_default = |&partition| PartitionOffsets { partition, ..PartitionOffsets::default() };
    let partitions = partitions.unwrap_or_else(|| offsets.keys().map(create_default).collect());
    let partitions = partitions.into_iter().map(|offsets| (offsets.partition, offsets)).collect();
    Ok(TopicCompaction { configs: configs.map(select_configs), partitions })
}

/// `topics` has the partitions to describe, by the name of their topic.
pub(crate) async fn read_compactions(
    context: &CopierContext,
    topics: BTreeMap<String, HoleOffsets>,
) -> BTreeMap<String, Result<TopicCompaction>> {
    let reads = Vec::from_iter(topics.into_iter().map(|(name, offsets)| async move {
        let result = read_compaction(context, &name, offsets).await;
        (name, result)
    }));
    futures::stream::iter(reads).buffered(CONCURRENT_REQUEST_COUNT).collect().await
}

#[cfg(test)]
mod tests {
    use forklog_api::ReadDetails;

    use super::*;

    #[test]
    fn hole_counts_as_compacted_unless_a_forklog_source_has_not_passed_it() {
        let offsets = PartitionOffsets { compaction_horizon: 5, ..PartitionOffsets::default() };
        for (partitions, offset, expected) in [
            (BTreeMap::new(), 7, (true, 9)),
            ([(0, offsets.clone())].into(), 4, (true, 5)),
            ([(0, offsets)].into(), 5, (false, 9)),
        ] {
            let is_kafka = partitions.is_empty();
            let details =
                Some(ReadDetails { stable_offset: 9, has_holes: true, ..ReadDetails::default() });
            let mut report = SourceReport { details, ..SourceReport::default() };
            let compaction = TopicCompaction { configs: None, partitions };
            compaction.update_report(0, offset, &mut report);
            let details = report.details.unwrap();
            assert_eq!((details.is_compacted, details.stable_offset), expected);
            assert_eq!(details.has_unreported_purge, is_kafka);
        }
    }
}
