//! Asks the source what its compaction can have removed, and what it has copied from another cluster.
//! Its configs show compaction only for the present.

use std::collections::BTreeMap;
use std::time::Duration;

use forklog_api::{
    AdminErrorKind, AdminRequest, CopyOrigin, CopyState, FORK_PROMOTE_ENABLE, Link, LinkState,
    LinkedPartitionId, LinkedTopic, PartitionOffsets, SourceReport, execute_admin,
};
use forklog_client::{Client, ClientError, Result};
use futures::StreamExt;
use tokio::time::sleep;

use crate::copier::CopierContext;
use crate::groups::CONCURRENT_REQUEST_COUNT;
use crate::source_topics::{get_tombstone_retention_ms, select_configs};

/// A Kafka broker logs a probe as an error, so it follows only a slow DescribeConfigs.
const PROBE_DELAY: Duration = Duration::from_millis(250);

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

    /// `report` is of an earlier fetch from `offset`.
    pub fn update_report(&self, partition: u32, offset: i64, report: &mut SourceReport) {
        let Some(details) = &mut report.details else { return };
        let offsets = self.find_partition(partition);
        // Release 0.4 lists no splits, so each counts as a forced recovery.
        details.split_epochs =
            offsets.map(|offsets| offsets.split_epochs.clone().unwrap_or_default());
        let origin = offsets.and_then(|offsets| offsets.copy_origin);
        details.has_transactions |= origin.is_some_and(|o| offset < o.transactions.end_offset);
        if !details.has_holes {
            return;
        }
        if let Some(retention_ms) = self.configs.as_ref().map(get_tombstone_retention_ms) {
            report.tombstone_retention_ms =
                report.tombstone_retention_ms.into_iter().chain(retention_ms).min();
            details.tombstone_retention_ms = retention_ms;
        }
        // Release 0.4 reports neither splits nor a horizon.
        let reports_horizon = offsets.is_some_and(|offsets| offsets.split_epochs.is_some());
        details.needs_key_comparison = !reports_horizon;
        // Only forklog has holes for other reasons, such as aborts.
        let Some(offsets) = offsets else {
            (details.is_compacted, details.has_unreported_purge) = (true, true);
            return;
        };
        details.is_compacted = offset.max(offsets.start_offset) < offsets.compaction_horizon;
        details.purged_offset = offsets.purged_offset;
        if reports_horizon || details.is_compacted {
            details.stable_offset = offsets.compaction_horizon;
        }
        if let Some(origin) = origin.filter(|origin| offset < origin.compacted_offset) {
            details.is_compacted = true;
            details.stable_offset = details.stable_offset.max(origin.compacted_offset);
        }
    }
}

/// Returns `None` for release 0.4.
pub(crate) async fn describe_partitions(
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

fn find_linked_topic<'a>(links: &'a [Link], name: &str) -> Option<(&'a Link, &'a LinkedTopic)> {
    let mut topics = links.iter().flat_map(|link| link.topics.iter().map(move |t| (link, t)));
    topics.find(|(_, topic)| topic.source.name == name)
}

/// Describes the partitions of a source of release 0.4, which reports no horizon, and shows its links
/// only to an administrator. Any record that such a link has copied can be of an unconfirmed transaction.
async fn describe_old_partitions(
    source: &Client,
    name: &str,
    offsets: &HoleOffsets,
) -> Result<Vec<PartitionOffsets>> {
    let create_default = |&partition| PartitionOffsets { partition, ..PartitionOffsets::default() };
    let mut partitions = Vec::from_iter(offsets.keys().map(create_default));
    let links = match execute_link!(source, List { is_confirmed: false }) {
        Err(ClientError::Admin(error)) if error.kind == AdminErrorKind::Forbidden => Vec::new(),
        result => result?,
    };
    let Some((link, topic)) = find_linked_topic(&links, name) else {
        return Ok(partitions);
    };
    let create_id = |&partition| LinkedPartitionId { topic_id: topic.topic_id, partition };
    let partition_ids = offsets.keys().map(create_id).collect();
    let copies = execute_link!(source, GetCopies { partition_ids, includes_details: false })?;
    for (offsets, copy) in partitions.iter_mut().zip(copies) {
        let CopyState { end_offset, mut position, .. } = copy?;
        position.mark_unknown_transactions();
        offsets.end_offset = end_offset;
        offsets.copy_origin = Some(CopyOrigin {
            link_epoch: (link.state != LinkState::CutOver).then_some(link.epoch),
            has_first_copy: position.has_first_copy,
            compacted_offset: 0,
            transactions: position.transactions,
        });
    }
    Ok(partitions)
}

/// Returns whether a node of `source` answers a request of forklog. Kafka closes the connection.
async fn probe_forklog(source: &Client, name: &str) -> bool {
    let request =
        AdminRequest::DescribePartitions { name: name.into(), partitions: Default::default() };
    for node_id in source.list_nodes().await.unwrap_or_default().into_keys() {
        if let Ok(connection) = source.open_connection(node_id).await {
            let result = connection.execute_admin(&request).await;
            return matches!(result, Ok(_) | Err(ClientError::Admin(_)));
        }
    }
    false
}

/// The configs show it, but a forklog source needs its controller for them.
async fn is_source_forklog(context: &CopierContext, name: &str) -> Result<bool> {
    if let Some(&is_forklog) = context.is_source_forklog.get() {
        return Ok(is_forklog);
    }
    let source = &context.clients.source;
    let probe = async {
        sleep(PROBE_DELAY).await;
        probe_forklog(source, name).await
    };
    let is_forklog = tokio::select! {
        biased;
        configs = context.config_source.describe_configs(name) => configs?.contains_key(FORK_PROMOTE_ENABLE),
        true = probe => true,
    };
    Ok(*context.is_source_forklog.get_or_init(|| is_forklog))
}

/// The configs matter only for holes, and in a forklog source only for those below the horizon.
async fn read_compaction(
    context: &CopierContext,
    name: &str,
    offsets: HoleOffsets,
) -> Result<TopicCompaction> {
    let (source, mut configs) = (&context.clients.source, None);
    let is_forklog = Box::pin(is_source_forklog(context, name)).await?;
    let partitions = match is_forklog {
        true => describe_partitions(source, name, &offsets).await?,
        false => Some(Vec::new()),
    };
    let is_compacted = |partition: &PartitionOffsets| {
        offsets.get(&partition.partition).is_some_and(|&o| o < partition.compaction_horizon)
    };
    let horizons = partitions.as_ref().filter(|_| is_forklog);
    if offsets.values().any(|offset| *offset < i64::MAX)
        && horizons.is_none_or(|list| list.iter().any(is_compacted))
    {
        configs = Some(context.config_source.describe_configs(name).await?);
    }
    // Release 0.4 reports no horizon, so only its configs show compaction.
    let partitions = match partitions {
        Some(partitions) => partitions,
        None => Box::pin(describe_old_partitions(source, name, &offsets)).await?,
    };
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
