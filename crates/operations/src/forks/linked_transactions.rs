//! Gives a fork or branch at the end of linked topics whole transactions of their source, or refuses
//! it. See `docs/internals/links.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use forklog_api::{CopyState, LinkedPartitionId, SourceSample, SourceWriter};
use forklog_cluster::protocol::PointRequest;
use forklog_cluster::{Cluster, RequestError, Result, TrafficClass};
use forklog_core::Feature;
use forklog_kafka::protocol::ResponseError;
use forklog_logs::Target;
use tokio::time::{Instant, sleep};

use super::whole_transactions::PreparedFork;
use crate::links::{READ_TIMEOUT, find_topic_link, read_copies};

/// Covers two rounds of a link process.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);
/// The interval of a link's samples is at least twice as long.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(25);
const POLL_INTERVAL_PER_PARTITION: Duration = Duration::from_micros(100);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The oldest ones stay, since a copy that lags reaches those first.
const MAX_SAMPLE_COUNT: usize = 16;

/// The offsets that replace the ends of linked topics.
#[derive(Default)]
pub(crate) struct LinkedPoints {
    offsets: BTreeMap<LinkedPartitionId, i64>,
    /// The present, from which a history is measured.
    time_ms: i64,
}

impl LinkedPoints {
    pub fn select_point(
        &self,
        parent: &Target,
        partition: u32,
        point: PointRequest,
    ) -> PointRequest {
        match self.offsets.get(&LinkedPartitionId { topic_id: parent.get_id(), partition }) {
            Some(&offset) => {
                PointRequest::BranchPoint { offset: Some(offset), time_ms: self.time_ms }
            }
            None => point,
        }
    }
}

/// A partition of a link that is forked at its end.
#[derive(Clone, Copy)]
pub(super) struct LinkedEnd {
    id: LinkedPartitionId,
    is_cut_over: bool,
}

/// Returns those of `points` that are at the end of a linked topic, also through continuous forks.
pub(super) fn list_linked_ends(
    cluster: &Cluster,
    parent: &Target,
    points: &[(u32, PointRequest)],
) -> Vec<LinkedEnd> {
    let (map, topic_id) = (cluster.map.load(), parent.get_placement().root_id);
    let is_linked = map.get_topic_by_id(topic_id).is_some_and(|topic| topic.is_read_only);
    let is_cut_over = !is_linked && find_topic_link(cluster, topic_id).is_some();
    if !(is_linked || is_cut_over) || !map.supports(Feature::LinkReadDetails) {
        return Vec::new();
    }
    let ends = points.iter().filter(|(partition, point)| {
        let log_ids = parent.get_source(*partition).list_growing_logs();
        matches!(point, PointRequest::End | PointRequest::ResolvedEnd)
            && log_ids.iter().any(|log_id| log_id.owner_id == topic_id)
    });
    let ids = ends.map(|&(partition, _)| LinkedPartitionId { topic_id, partition });
    ids.map(|id| LinkedEnd { id, is_cut_over }).collect()
}

fn select_end_ids(forks: &[PreparedFork], is_cut_over: bool) -> Vec<LinkedPartitionId> {
    let ends = forks.iter().flat_map(|fork| &fork.linked_ends);
    ends.filter(|end| end.is_cut_over == is_cut_over).map(|end| end.id).collect()
}

async fn read_states(cluster: &Cluster, ids: &[LinkedPartitionId]) -> Result<Vec<CopyState>> {
    Box::pin(read_copies(cluster, TrafficClass::Fork, ids, READ_TIMEOUT))
        .await
        .into_iter()
        .collect()
}

/// Whether end offsets that were read after `earlier`, and before `later`, have whole transactions.
/// A topic that was added to its link has not counted for the earlier confirmations.
fn has_whole_transactions(earlier: &[CopyState], later: &[CopyState]) -> bool {
    earlier.iter().zip(later).all(|(CopyState { position: earlier, .. }, later)| {
        earlier.has_first_copy
            && later.position.transactions.end_offset <= earlier.transactions.whole_offset
    })
}

fn has_equal_transactions(earlier: &[CopyState], later: &[CopyState]) -> bool {
    let get_end = |copy: &CopyState| copy.position.transactions.end_offset;
    earlier.iter().map(get_end).eq(later.iter().map(get_end))
}

/// Whether two links copy `ids` from one source. Each confirms only its own part of a transaction.
fn has_shared_source(cluster: &Cluster, ids: &[LinkedPartitionId]) -> bool {
    let topic_ids = BTreeSet::from_iter(ids.iter().map(|id| id.topic_id));
    let links = topic_ids.into_iter().filter_map(|topic_id| find_topic_link(cluster, topic_id));
    let sources = BTreeMap::from_iter(
        links.map(|link| (link.settings.name.clone(), link.settings.source_cluster_id.clone())),
    );
    BTreeSet::from_iter(sources.values()).len() < sources.len()
}

/// Whether a transaction in `copies`, the states of `ids`, can span two links of their source, or of an
/// earlier one. Each of those confirms only its own part. The origin of a source's copy is unknown, so it
/// can be that of any other source's topic.
fn spans_source_links(cluster: &Cluster, ids: &[LinkedPartitionId], copies: &[CopyState]) -> bool {
    let mut topics = BTreeMap::<_, Vec<_>>::new();
    for (id, CopyState { position, .. }) in ids.iter().zip(copies) {
        if position.transactions.writer != Some(SourceWriter::Producers) {
            topics.entry(id.topic_id).or_default().push(position.transactions);
        }
    }
    let get_source_id = |topic_id| {
        find_topic_link(cluster, topic_id).map(|link| link.settings.source_cluster_id.clone())
    };
    let topic_ids = BTreeSet::from_iter(ids.iter().map(|id| id.topic_id));
    if !topics.is_empty()
        && copies.iter().any(|copy| copy.position.transactions.end_offset > 0)
        && BTreeSet::from_iter(topic_ids.into_iter().map(get_source_id)).len() > 1
    {
        return true;
    }
    let mut sources = BTreeMap::<_, Vec<_>>::new();
    for (topic_id, partitions) in topics {
        sources.entry(get_source_id(topic_id)).or_default().push(partitions);
    }
    sources.values().filter(|topics| topics.len() > 1).any(|topics| {
        let writers = BTreeSet::from_iter(topics.iter().flatten().map(|t| t.writer));
        topics.iter().flatten().any(|transactions| transactions.end_offset > 0)
            && (writers.len() > 1 || writers.contains(&None))
    })
}

/// Returns the samples of `copies`, if they are of one read, and none precedes the end in `first`.
fn collect_samples(first: &[CopyState], copies: &[CopyState]) -> Option<Vec<SourceSample>> {
    let id = copies.first()?.position.transactions.sample?.id;
    let get_sample = |(first, copy): (&CopyState, &CopyState)| {
        let sample = copy.position.transactions.sample?;
        (sample.id == id && sample.stable_offset >= first.end_offset).then_some(sample)
    };
    first.iter().zip(copies).map(get_sample).collect()
}

/// Whether the stable offsets of `samples` have whole transactions, which they do if no record of one
/// lies between them and the end offsets. Returns `None` until `copies` have reached the latter.
fn check_samples(samples: &[SourceSample], copies: &[CopyState]) -> Option<bool> {
    let mut pairs = samples.iter().zip(copies);
    let is_whole = pairs.clone().all(|(sample, CopyState { position, .. })| {
        position.stop_reason.is_none()
            && (sample.stable_offset == sample.end_offset
                || position.transactions.end_offset <= sample.stable_offset)
    });
    (!is_whole || pairs.all(|(sample, copy)| copy.end_offset >= sample.end_offset))
        .then_some(is_whole)
}

/// Returns `copies` with the stable offsets of `samples` as their whole offsets.
fn apply_stable_offsets(samples: &[SourceSample], copies: &[CopyState]) -> Vec<CopyState> {
    let mut copies = copies.to_vec();
    for (copy, sample) in copies.iter_mut().zip(samples) {
        copy.position.transactions.whole_offset = sample.stable_offset;
    }
    copies
}

/// Whether each of `copies` has all that its source had at the read of `baseline`.
fn has_passed_baseline(copies: &[CopyState], baseline: &[CopyState]) -> bool {
    let mut pairs = copies.iter().zip(baseline);
    pairs.all(|(copy, earlier)| copy.position.complete_time_ms > earlier.read_time_ms)
}

/// Waits until the copies of `ids` have the rest of each transaction that a link of the same source has
/// copied to `cutover_ids`. Returns whether there is such a transaction.
async fn wait_for_cutover_transactions(
    cluster: &Cluster,
    ids: &[LinkedPartitionId],
    cutover_ids: &[LinkedPartitionId],
) -> Result<bool> {
    let topic_ids = BTreeSet::from_iter(ids.iter().chain(cutover_ids).map(|id| id.topic_id));
    let sources = BTreeMap::from_iter(topic_ids.into_iter().map(|topic_id| {
        let link = find_topic_link(cluster, topic_id);
        (topic_id, link.map(|link| link.settings.source_cluster_id.clone()))
    }));
    let select_by_source = |ids: &[LinkedPartitionId], other_ids: &[LinkedPartitionId]| {
        let source_ids = BTreeSet::from_iter(other_ids.iter().map(|id| &sources[&id.topic_id]));
        Vec::from_iter(ids.iter().copied().filter(|id| source_ids.contains(&sources[&id.topic_id])))
    };
    let cutover_ids = select_by_source(cutover_ids, ids);
    let cutover_copies = cutover_ids.iter().zip(read_states(cluster, &cutover_ids).await?);
    let transactional = cutover_copies.filter(|(_, c)| c.position.transactions.end_offset > 0);
    let ids = select_by_source(ids, &Vec::from_iter(transactional.map(|(id, _)| *id)));
    if ids.is_empty() {
        return Ok(false);
    }
    let baseline = read_states(cluster, &ids).await?;
    let deadline = Instant::now() + CONFIRMATION_TIMEOUT;
    while Instant::now() < deadline {
        sleep(MAX_POLL_INTERVAL).await;
        if has_passed_baseline(&read_states(cluster, &ids).await?, &baseline) {
            return Ok(true);
        }
    }
    Err(RequestError::refused(
        "the end of the topics can have a part of a transaction of their source: one link is cut \
         over, and another link is stopped or lags; repeat the request while `forklog link run` \
         runs, or create a continuous branch, or a branch at a time or at offsets",
    ))
}

enum WholePoint {
    /// The ends that follow these states, until the copies get another transaction.
    End(Vec<CopyState>),
    Offsets(LinkedPoints),
}

/// Waits for a point with whole transactions and with all records of `first`, the states of `ids`.
async fn wait_for_whole_point(
    cluster: &Cluster,
    (ids, first): (&[LinkedPartitionId], Vec<CopyState>),
    accepts_offsets: bool,
    deadline: Instant,
) -> Result<WholePoint> {
    let interval = MIN_POLL_INTERVAL + POLL_INTERVAL_PER_PARTITION * ids.len() as u32;
    let has_shared_source = has_shared_source(cluster, ids);
    let (mut copies, mut candidates) = (first.clone(), Vec::<Vec<SourceSample>>::new());
    // The first read that began after all present transactions were copied.
    let mut baseline: Option<Vec<CopyState>> = None;
    loop {
        let is_complete = |baseline: &Vec<CopyState>| has_passed_baseline(&copies, baseline);
        let spans_links = spans_source_links(cluster, ids, &copies);
        if !spans_links
            && has_whole_transactions(&copies, &copies)
            && (!has_shared_source || baseline.as_ref().is_some_and(is_complete))
        {
            return Ok(WholePoint::End(copies));
        }
        let is_new = |samples: &Vec<_>| !candidates.contains(samples);
        let has_room = !spans_links && candidates.len() < MAX_SAMPLE_COUNT;
        candidates.extend(collect_samples(&first, &copies).filter(|s| has_room && is_new(s)));
        // The ends are whole too if no record of a transaction follows whole stable offsets.
        candidates.retain(|samples| {
            check_samples(samples, &copies) != Some(false)
                && (accepts_offsets
                    || has_whole_transactions(&apply_stable_offsets(samples, &copies), &copies))
        });
        if let Some(samples) = candidates.iter().rfind(|s| check_samples(s, &copies).is_some()) {
            if !accepts_offsets {
                return Ok(WholePoint::End(apply_stable_offsets(samples, &copies)));
            }
            let offsets = ids.iter().copied().zip(samples.iter().map(|s| s.stable_offset));
            let time_ms = cluster.get_current_time_ms();
            return Ok(WholePoint::Offsets(LinkedPoints { offsets: offsets.collect(), time_ms }));
        }
        if Instant::now() >= deadline {
            if spans_links && copies.iter().all(|c| c.position.transactions.writer.is_some()) {
                return Err(RequestError::refused(
                    "the end of the linked topics can have a part of a transaction: their source \
                     copies them with different links, or one of their sources copies a topic from a \
                     cluster that the others can depend on; branch the topics of one of those links, \
                     or create a continuous branch, or a branch at a time or at offsets",
                ));
            }
            return Err(RequestError::refused(
                "the end of a linked topic can have a part of a transaction of its source: the link \
                 is stopped or lags, its process is of release 0.4, its source is a copy in that \
                 release, or the source has always had an open transaction in the forked partitions; \
                 repeat the request while a current `forklog link run` runs and those transactions \
                 pause, or create a continuous fork, or a fork at a time or at offsets",
            ));
        }
        sleep(interval.min(MAX_POLL_INTERVAL)).await;
        let earlier = std::mem::replace(&mut copies, read_states(cluster, ids).await?);
        baseline = (has_shared_source && has_equal_transactions(&earlier, &copies))
            .then(|| baseline.unwrap_or_else(|| copies.clone()));
    }
}

/// Returns the result of `prepare`, which runs again if it ends linked topics that have transactions.
pub(crate) async fn prepare_linked_forks<F: Future<Output = Result<Vec<PreparedFork>>>>(
    cluster: &Cluster,
    prepare: impl Fn(LinkedPoints) -> F,
) -> Result<Vec<PreparedFork>> {
    let (mut deadline, mut confirmed) = (Instant::now() + CONFIRMATION_TIMEOUT, None);
    let mut checked_cutover_ids = Vec::new();
    // A continuous fork of a linked topic has other offsets, so it ignores them.
    let mut accepts_offsets = true;
    loop {
        let forks = prepare(LinkedPoints::default()).await?;
        let (ids, cutover_ids) = (select_end_ids(&forks, false), select_end_ids(&forks, true));
        if ids.is_empty() {
            return Ok(forks);
        }
        if cutover_ids != checked_cutover_ids {
            checked_cutover_ids = cutover_ids;
            if Box::pin(wait_for_cutover_transactions(cluster, &ids, &checked_cutover_ids)).await? {
                deadline = Instant::now() + CONFIRMATION_TIMEOUT;
                continue;
            }
        }
        let copies = read_states(cluster, &ids).await?;
        let is_whole = |(earlier_ids, earlier): (Vec<_>, Vec<_>)| {
            earlier_ids == ids && has_whole_transactions(&earlier, &copies)
        };
        if copies.iter().all(|copy| copy.position.transactions.end_offset == 0)
            || confirmed.take().is_some_and(is_whole)
        {
            return Ok(forks);
        }
        drop(forks);
        let wait = wait_for_whole_point(cluster, (&ids, copies), accepts_offsets, deadline);
        match Box::pin(wait).await? {
            WholePoint::End(copies) => confirmed = Some((ids, copies)),
            WholePoint::Offsets(points) => {
                let forks = match Box::pin(prepare(points)).await {
                    // The copy has since received holes, and its source's compaction can have made them.
                    Err(e) if e.is(ResponseError::InvalidConfig) && Instant::now() < deadline => {
                        continue;
                    }
                    result => result?,
                };
                if select_end_ids(&forks, false).is_empty() {
                    return Ok(forks);
                }
                accepts_offsets = false;
            }
        }
    }
}
