//! The steps of a split that run on the child's leader.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use forklog_admission::check_background_space;
use forklog_cluster::protocol::{
    CheckLocalCopies, CopyParentSegment, END_LEASE, ExportSplit, ListSegmentFiles, PeerRequest,
    ShardRequest,
};
use forklog_cluster::{
    Freshness, RequestError, Result, TrafficClass, announce_split, change_topology,
    check_split_size, wait_for_map,
};
use forklog_core::membership::{TERM_AND_VERSION_STEP, TopologyCommand};
use forklog_core::shard::{Chunk, ImportPage, ShardCommand, SplitCommand, SplitExport};
use forklog_core::{Feature, NodeId, ShardId, ShardSplit, encode};
use forklog_kafka::protocol::ResponseError;
use forklog_replication::{Priority, ReplicaError};
use forklog_storage::{Checkpoint, SegmentError, TransferClass};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::{POLL_INTERVAL, RETRY_DELAY, wait_while_live};
use crate::machine::ShardMachine;
use crate::moves::MAX_SMALL_SEGMENT_BYTES;
use crate::service::ShardService;

/// By [`TransferClass`]: the segments that one replica copies at a time.
const CONCURRENT_COPIES: [usize; 2] = [3, 16];
/// The parent is frozen after a round that has copied no more than this to each replica.
const MAX_LAST_ROUND_BYTES: u64 = 4 << 20;
/// A larger entry would delay the commits of other shards.
const IMPORT_PAGE_BYTES: usize = 128 << 10;
/// Each round makes the parent write a segment.
const FAILED_ROUND_DELAY: Duration = Duration::from_secs(1);
/// How long the moved partitions wait for the controller, and a restarted node for an announcement.
const ANNOUNCEMENT_DELAY: Duration = Duration::from_millis(500);

fn count_bytes<'a>(chunks: impl IntoIterator<Item = &'a Chunk>) -> u64 {
    chunks.into_iter().map(|chunk| u64::from(chunk.byte_count)).sum()
}

pub(super) struct SplitDriver<'a> {
    service: &'a ShardService,
    child_id: ShardId,
    term: u64,
    /// By node and seal index: the chunks that the node has confirmed to this leader.
    copied_chunks: Mutex<BTreeMap<(NodeId, u64), Vec<Chunk>>>,
    /// The parent may be frozen, so its clients wait for this leader.
    is_urgent: bool,
    /// The copies do not fit, or the parent has too many tails. So the split moves nothing unless the
    /// parent is already frozen.
    is_abandoned: bool,
}

impl<'a> SplitDriver<'a> {
    pub fn new(service: &'a ShardService, child_id: ShardId, term: u64) -> Self {
        Self {
            service,
            child_id,
            term,
            copied_chunks: Mutex::default(),
            is_urgent: false,
            is_abandoned: false,
        }
    }

    pub async fn run_split(&mut self) -> Result<()> {
        let (cluster, map) = (&self.service.cluster, self.service.cluster.map.load_full());
        let Some(parent_id) = map.topology.find_pending_parent(self.child_id) else {
            return Ok(());
        };
        let pending = map.topology.pending_splits.get(&parent_id);
        let Some(&pending) = pending.filter(|split| split.child_id == self.child_id) else {
            return Err(RequestError::timed_out("an earlier split must finish first"));
        };
        let mut freeze_time = Instant::now();
        if self.read_origin().await?.is_none() {
            let topic_ids = map.iter_topics().map(|topic| topic.placement.root_id);
            let split = ShardSplit { last_root_id: topic_ids.fold(0, u64::max), ..pending };
            if !self.is_urgent {
                let export = self.fetch_export(parent_id, split, false).await?;
                match self.copy_ahead(parent_id, split, export).await {
                    Ok(()) => {}
                    Err(error)
                        if error.is(ResponseError::PolicyViolation)
                            && map.supports(Feature::AbandonedSplits) =>
                    {
                        tracing::warn!(parent_id, "abandoning a split: {}", error.message);
                        self.check_controller().await?;
                        self.is_abandoned = true;
                    }
                    Err(error) => {
                        sleep(FAILED_ROUND_DELAY).await;
                        return Err(error);
                    }
                }
            }
            self.is_urgent = true;
            let split = if self.is_abandoned { split.abandon() } else { split };
            let export = self.fetch_export(parent_id, split, true).await?;
            if !export.is_final {
                return Err(RequestError::timed_out(
                    "the parent has not released its previous split",
                ));
            }
            freeze_time = Instant::now();
            self.copy_to_quorum(&export).await?;
            self.import_entries(export.entries).await?;
        }
        let split = self.read_origin().await?.ok_or(ReplicaError::NotLeader)?;
        // A replay node can hold the parent's lease on a fork's end.
        sleep_until(freeze_time + END_LEASE.get_grantor_duration()).await;
        let announce = async {
            loop {
                sleep(ANNOUNCEMENT_DELAY).await;
                if cluster.supports(Feature::AnnouncedSplits) {
                    announce_split(cluster, parent_id, self.renew_term_offset(parent_id, split))
                        .await;
                }
            }
        };
        let finish = async {
            loop {
                let error = match self.finish_split(parent_id, split).await {
                    Ok(version) => return version,
                    Err(error) => error,
                };
                tracing::debug!(parent_id, error.message, "cannot record a split; retrying");
                sleep(RETRY_DELAY).await;
            }
        };
        let version =
            tokio::select! { biased; version = finish => version, never = announce => never };
        tracing::info!(parent_id, ?split, import_duration = ?freeze_time.elapsed(), "split a shard");
        // The catalog ignores the split while a forced recovery has queued it behind a reopened one.
        wait_for_map(cluster, version).await?;
        match cluster.map.load().topology.find_pending_parent(self.child_id) {
            Some(_) => Err(RequestError::timed_out("the catalog has not recorded the split")),
            None => Ok(()),
        }
    }

    /// A node with an older map goes on giving clients the parent's terms, which the child's must
    /// exceed. The imported offset stays while they do by far, so that all leaders announce and record
    /// the same one.
    fn renew_term_offset(&self, parent_id: ShardId, split: ShardSplit) -> ShardSplit {
        let (cluster, step) = (&self.service.cluster, TERM_AND_VERSION_STEP as u32);
        let parent_term = cluster.gossip.get_view().get_shard(parent_id).term as u32
            + cluster.map.load().shard_table.get_term_offset(parent_id);
        match split.term_offset > parent_term + step / 2 {
            true => split,
            false => ShardSplit { term_offset: parent_term + step, ..split },
        }
    }

    async fn finish_split(&self, parent_id: ShardId, split: ShardSplit) -> Result<u64> {
        let (cluster, split) = (&self.service.cluster, self.renew_term_offset(parent_id, split));
        let controller_id =
            cluster.gossip.get_view().controller_leader.ok_or(ReplicaError::NotLeader)?;
        let finish = change_topology(cluster, TopologyCommand::FinishSplit { parent_id, split });
        wait_while_live(cluster, controller_id, finish).await?
    }

    /// Returns the imported split, once no new replica can get the import without its segments.
    async fn read_origin(&self) -> Result<Option<ShardSplit>> {
        loop {
            let read = |machine: &mut ShardMachine| {
                machine.import_index.is_none().then(|| machine.shard.get_origin())
            };
            match self.service.access_shard(Priority::High, self.child_id, read).await? {
                Some(origin) => return Ok(origin),
                None => sleep(POLL_INTERVAL).await,
            }
        }
    }

    async fn call_node<R: PeerRequest<Service = ShardRequest>>(
        &self,
        node_id: NodeId,
        request: R,
    ) -> Result<R::Response> {
        let call = self.service.files.call(node_id, request);
        Ok(wait_while_live(&self.service.cluster, node_id, call)
            .await?
            .map_err(SegmentError::Io)?)
    }

    fn find_leader(&self, shard_id: ShardId) -> Result<NodeId> {
        Ok(self
            .service
            .cluster
            .gossip
            .get_view()
            .get_shard(shard_id)
            .leader
            .ok_or(ReplicaError::NotLeader)?)
    }

    async fn fetch_export(
        &self,
        parent_id: ShardId,
        split: ShardSplit,
        is_final: bool,
    ) -> Result<SplitExport> {
        let snapshot = self
            .call_node(self.find_leader(parent_id)?, ExportSplit { parent_id, split, is_final })
            .await?;
        let split = self.renew_term_offset(parent_id, split);
        let export =
            Checkpoint::decode(snapshot).and_then(|parent| SplitExport::new(parent.entries, split));
        Ok(export.map_err(SegmentError::Io)?)
    }

    fn get_configuration(&self) -> Result<forklog_core::membership::Configuration> {
        let statuses = self.service.router.get_status();
        Ok(statuses.get(&self.child_id).ok_or(ReplicaError::NotLeader)?.configuration.clone())
    }

    /// Fails while the controller is unavailable, since only it lets the parent free its copies.
    async fn check_controller(&self) -> Result<()> {
        let freshness = Freshness::Linearizable(TrafficClass::Production);
        self.service.cluster.read_map(freshness).await.map(drop)
    }

    /// Copies segments to the live replicas while the parent still serves, until few bytes are left.
    async fn copy_ahead(
        &self,
        parent_id: ShardId,
        split: ShardSplit,
        mut export: SplitExport,
    ) -> Result<()> {
        let (mut class, mut previous_bytes) = (TransferClass::Repair, u64::MAX);
        loop {
            if export.is_final {
                return Ok(());
            }
            // Retention frees no copy before the split ends, so a round that cannot end it must not start.
            self.check_controller().await?;
            let view = self.service.cluster.gossip.get_view().clone();
            let mut members = Vec::from_iter(self.get_configuration()?.iter_members());
            members.retain(|node_id| view.live_nodes.contains_key(node_id));
            let copies = members.into_iter().map(|id| self.copy_to_node(id, &export, class));
            let byte_counts = futures::future::join_all(copies).await;
            let byte_count = byte_counts
                .into_iter()
                .try_fold(0, |max, count| count.map(|count| count.max(max)))?;
            let is_gaining = byte_count < std::mem::replace(&mut previous_bytes, byte_count) / 2;
            if byte_count <= MAX_LAST_ROUND_BYTES || !is_gaining && class == TransferClass::Urgent {
                break;
            }
            if !is_gaining {
                (class, previous_bytes) = (TransferClass::Urgent, u64::MAX);
            }
            export = self.fetch_export(parent_id, split, false).await?;
        }
        // The release deletes the parent's local copies of uploaded chunks.
        while !self
            .call_node(self.find_leader(parent_id)?, CheckLocalCopies { shard_id: parent_id })
            .await?
        {
            sleep(RETRY_DELAY).await;
        }
        // Forks can have gained tails during the copies.
        check_split_size(&self.service.cluster, parent_id, true).await?;
        self.check_controller().await
    }

    /// Returns the bytes that `node_id` lacked. Before the freeze, a segment that has lost a chunk is
    /// left to the next round.
    async fn copy_to_node(
        &self,
        node_id: NodeId,
        export: &SplitExport,
        class: TransferClass,
    ) -> Result<u64> {
        let stored = self.call_node(node_id, ListSegmentFiles { shard_id: self.child_id }).await?;
        let is_missing = |(seal_index, chunks): &(u64, Vec<Chunk>)| {
            let copied_chunks = self.copied_chunks.lock();
            // Both lists are in the order of the checkpoint's keys.
            let mut copied = copied_chunks.get(&(node_id, *seal_index)).into_iter().flatten();
            stored.binary_search(seal_index).is_err()
                || !chunks.iter().all(|chunk| copied.any(|other| other == chunk))
        };
        let missing = Vec::from_iter(export.segments.clone().into_iter().filter(is_missing));
        let (cluster, job_bytes) =
            (&self.service.cluster, count_bytes(export.segments.values().flatten()));
        // A copy that an earlier leader has made is only verified, and a frozen parent cannot wait.
        let needs_space =
            |seal_index| !export.is_final && stored.binary_search(&seal_index).is_err();
        let new_segments = missing.iter().filter(|(seal_index, _)| needs_space(*seal_index));
        let new_bytes = count_bytes(new_segments.flat_map(|(_, chunks)| chunks));
        check_background_space(cluster, &[node_id], new_bytes, job_bytes)?;
        let needs_space = &needs_space;
        let copy_segment = |(seal_index, chunks): (u64, Vec<Chunk>)| async move {
            let byte_count = count_bytes(&chunks);
            if needs_space(seal_index) {
                let writes = &self.service.background_writes;
                writes.admit_write(cluster, &[node_id], byte_count, job_bytes).await?;
            }
            let create_request =
                || CopyParentSegment { child_id: self.child_id, chunks: chunks.clone(), class };
            let is_copied = loop {
                if let Some(is_copied) = self.call_node(node_id, create_request()).await? {
                    break is_copied;
                }
            };
            if is_copied {
                self.copied_chunks.lock().insert((node_id, seal_index), chunks);
            } else if export.is_final {
                return Err(RequestError::timed_out(
                    "the parent has lost a chunk since its export",
                ));
            }
            Ok(byte_count)
        };
        let are_small = job_bytes <= export.segments.len() as u64 * MAX_SMALL_SEGMENT_BYTES;
        let concurrency_class = if are_small { TransferClass::Urgent } else { class };
        let copies = stream::iter(missing)
            .map(copy_segment)
            .buffer_unordered(CONCURRENT_COPIES[concurrency_class as usize]);
        copies.collect::<Vec<Result<u64>>>().await.into_iter().sum()
    }

    /// Returns once this node and a quorum have all segments. Any other replica repairs the rest.
    async fn copy_to_quorum(&self, export: &SplitExport) -> Result<()> {
        let configuration = self.get_configuration()?;
        let copy = |id| async move {
            self.copy_to_node(id, export, TransferClass::Urgent).await.map(|_| id)
        };
        let mut copies = FuturesUnordered::from_iter(configuration.iter_members().map(copy));
        let (mut complete_ids, mut last_error) = (BTreeSet::new(), ReplicaError::NotLeader.into());
        while let Some(result) = copies.next().await {
            complete_ids.extend(result.map_err(|error| last_error = error));
            if complete_ids.contains(&self.service.cluster.config.node_id)
                && self.get_configuration()?.has_quorum(|id| complete_ids.contains(&id))
            {
                return Ok(());
            }
        }
        Err(last_error)
    }

    async fn import_entries(&self, entries: ImportPage) -> Result<()> {
        let (host, mut remaining) =
            (self.service.router.host_for(self.child_id), entries.into_iter());
        for page_index in 0.. {
            let (mut entries, mut byte_count) = (Vec::new(), 0);
            while byte_count < IMPORT_PAGE_BYTES
                && let Some(entry) = remaining.next()
            {
                byte_count += entry.0.len() + entry.1.len();
                entries.push(entry);
            }
            let is_last = remaining.len() == 0;
            let command =
                ShardCommand::Split(SplitCommand::Import { page_index, entries, is_last });
            host.propose(Priority::High, self.child_id, Some(self.term), encode(&command)).await?;
            if is_last {
                break;
            }
        }
        Ok(())
    }
}
