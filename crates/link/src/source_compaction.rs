//! Asks the source what its compaction can have removed. Its configs show that only for the present.

use std::collections::{BTreeMap, BTreeSet};

use forklog_api::{FORK_PROMOTE_ENABLE, PartitionOffsets, SourceReport, execute_admin};
use forklog_client::{Client, Result};
use futures::StreamExt;

use crate::groups::CONCURRENT_REQUEST_COUNT;
use crate::source_topics::{get_tombstone_retention_ms, select_configs};

pub(crate) struct TopicCompaction {
    tombstone_retention_ms: Option<i64>,
    /// Only a forklog source describes its partitions.
    partitions: Option<Vec<PartitionOffsets>>,
}

impl TopicCompaction {
    pub fn find_partition(&self, partition: u32) -> Option<&PartitionOffsets> {
        self.partitions.as_ref()?.get(partition as usize)
    }

    /// `report` is of an earlier fetch from `offset`.
    pub fn update_report(&self, partition: u32, offset: i64, report: &mut SourceReport) {
        let Some(details) = &mut report.details else { return };
        let offsets = self.find_partition(partition);
        details.split_epochs = offsets.and_then(|offsets| offsets.split_epochs.clone());
        if !details.has_holes {
            return;
        }
        report.tombstone_retention_ms =
            report.tombstone_retention_ms.into_iter().chain(self.tombstone_retention_ms).min();
        details.tombstone_retention_ms = self.tombstone_retention_ms;
        // Only forklog has holes for other reasons, such as aborts.
        let Some(offsets) = offsets else {
            details.is_compacted = true;
            return;
        };
        details.is_compacted = offset.max(offsets.start_offset) < offsets.compaction_horizon;
        details.purged_offset = offsets.purged_offset;
        details.stable_offset = match report.tombstone_retention_ms {
            None if details.is_compacted => offsets.compaction_horizon,
            _ => details.stable_offset,
        };
    }
}

async fn read_compaction(source: &Client, name: &str) -> Result<TopicCompaction> {
    let configs = source.describe_configs(name).await?;
    let partitions = match configs.contains_key(FORK_PROMOTE_ENABLE) {
        true => Some(execute_admin!(source, DescribeTopic { name: name.into() })?.partitions),
        false => None,
    };
    let tombstone_retention_ms = get_tombstone_retention_ms(&select_configs(configs));
    Ok(TopicCompaction { tombstone_retention_ms, partitions })
}

pub(crate) async fn read_compactions(
    source: &Client,
    topic_names: BTreeSet<String>,
) -> BTreeMap<String, Result<TopicCompaction>> {
    let reads = Vec::from_iter(topic_names.into_iter().map(|name| async move {
        let result = read_compaction(source, &name).await;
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
            (None, 7, (true, 9)),
            (Some(vec![offsets.clone()]), 4, (true, 5)),
            (Some(vec![offsets]), 5, (false, 9)),
        ] {
            let details =
                Some(ReadDetails { stable_offset: 9, has_holes: true, ..ReadDetails::default() });
            let mut report = SourceReport { details, ..SourceReport::default() };
            let compaction = TopicCompaction { tombstone_retention_ms: None, partitions };
            compaction.update_report(0, offset, &mut report);
            let details = report.details.unwrap();
            assert_eq!((details.is_compacted, details.stable_offset), expected);
        }
    }
}
