//! Copies the partitions that have one source leader and one target leader. It fetches the next
//! batches while the previous ones commit.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use forklog_api::{
    AdminError, AdminErrorKind, CopyChange, CopyState, CopyStep, LinkedPartitionId, SourceReport,
};
use forklog_client::{Client, ClientError, Connection, OffsetQuery, Result};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::Clients;
use crate::cursor::{Action, Assignment, Cursor};
use crate::error_log::ErrorLog;
use crate::fetch_session::FetchSession;
use crate::source_compaction::{HoleOffsets, TopicCompaction, read_compactions};

const RETRY_DELAY: Duration = Duration::from_millis(200);
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
/// After this, batches count as transactional instead of waiting for the source's description.
const ORIGIN_QUERY_TIMEOUT: Duration = Duration::from_secs(1);

/// Node IDs. `None` if the partitions have no leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Leaders {
    pub source: Option<i32>,
    pub target: Option<i32>,
}

/// What the copiers of a process share.
pub(crate) struct CopierContext {
    pub clients: Clients,
    /// A client of the source for DescribeConfigs. Without a controller, that request delays all later
    /// ones on its connection.
    pub config_source: Client,
    pub link_name: String,
    /// A copier has had an error that new metadata can cure.
    pub failure: Notify,
    /// The target's protocol version has [`SourceReport::details`].
    pub accepts_details: AtomicBool,
    pub is_source_forklog: OnceLock<bool>,
    /// The copies can have transactions that are not confirmed as whole.
    pub has_recent_transactions: AtomicBool,
    /// The copies of the topics that no link of the source has written. That never changes.
    pub original_topic_ids: Mutex<BTreeSet<u64>>,
    /// The end of the copied transactions in each source partition whose link is cut over.
    pub cutover_transaction_ends: Mutex<BTreeMap<LinkedPartitionId, i64>>,
}

impl CopierContext {
    /// The end of the transactions that a link of the source has copied to the partition of `id`.
    /// `None` if such a link can still append.
    pub fn get_final_transaction_end(&self, id: LinkedPartitionId) -> Option<i64> {
        if self.original_topic_ids.lock().expect("no holder panics").contains(&id.topic_id) {
            return Some(0);
        }
        self.cutover_transaction_ends.lock().expect("no holder panics").get(&id).copied()
    }

    /// `description` has the source's partition of `id`, if the source describes any.
    pub fn record_source_kind(&self, id: LinkedPartitionId, description: &TopicCompaction) {
        match description.find_partition(id.partition).and_then(|offsets| offsets.copy_origin) {
            None => {
                self.original_topic_ids.lock().expect("no holder panics").insert(id.topic_id);
            }
            Some(origin) if origin.link_epoch.is_none() => {
                let mut ends = self.cutover_transaction_ends.lock().expect("no holder panics");
                ends.insert(id, origin.transactions.end_offset);
            }
            Some(_) => {}
        }
    }
}

/// The target's append time had reached `time_ms` at `receive_time`.
#[derive(Clone, Copy)]
struct ClockSample {
    time_ms: i64,
    receive_time: Instant,
}

impl ClockSample {
    /// Returns a lower bound of the target's append time at `time`.
    fn convert_time(self, time: Instant) -> i64 {
        let later_ms = time.saturating_duration_since(self.receive_time).as_millis() as i64;
        let earlier_ms = self.receive_time.saturating_duration_since(time).as_millis() as i64;
        self.time_ms + later_ms - earlier_ms
    }
}

/// By the index of the cursor.
type Changes = BTreeMap<usize, CopyChange>;

struct Copier {
    context: Arc<CopierContext>,
    leaders: Leaders,
    cursors: Vec<Cursor>,
    session: Option<FetchSession>,
    /// The changes that the next round sends.
    changes: Changes,
    /// When the fetch of `changes` began.
    fetch_time: Instant,
    heartbeat_time: Instant,
    /// Renewed with each heartbeat, so that the rates of the two clocks do not matter.
    target_clock: ClockSample,
    errors: ErrorLog,
}

pub(crate) async fn run_copier(
    context: Arc<CopierContext>,
    leaders: Leaders,
    assignments: Vec<Assignment>,
) {
    let mut copier = Copier {
        context,
        leaders,
        cursors: assignments.into_iter().map(Cursor::new).collect(),
        session: None,
        changes: Changes::new(),
        fetch_time: Instant::now(),
        heartbeat_time: Instant::now(),
        target_clock: ClockSample { time_ms: 0, receive_time: Instant::now() },
        errors: ErrorLog::default(),
    };
    loop {
        let Err(error) = copier.copy_partitions().await;
        copier.errors.log_error(error);
        copier.context.failure.notify_one();
        copier.cursors.iter_mut().for_each(|cursor| cursor.unload(Duration::ZERO));
        (copier.session, copier.changes) = Default::default();
        sleep(RETRY_DELAY).await;
    }
}

/// A missing last copied record counts too.
fn has_holes(change: &CopyChange) -> bool {
    let CopyStep::Append(report) = &change.step else { return false };
    report.details.as_ref().is_some_and(|details| details.has_holes || details.lacks_last_record)
}

/// Returns whether each of `changes` was applied. Their fetch began at `fetch_time`.
async fn send_changes(
    target: &Connection,
    context: &CopierContext,
    mut changes: Vec<CopyChange>,
    (fetch_time, target_clock): (Instant, ClockSample),
) -> Result<Vec<Result<bool, AdminError>>> {
    if changes.is_empty() {
        return Ok(Vec::new());
    }
    for change in &mut changes {
        if let CopyStep::Append(report) = &mut change.step {
            report.age_ms = fetch_time.elapsed().as_millis().try_into().unwrap_or(u32::MAX);
            report.details.take_if(|_| !context.accepts_details.load(Relaxed));
            if let Some(details) = &mut report.details {
                details.start_time_ms = target_clock.convert_time(fetch_time);
                context.has_recent_transactions.fetch_or(details.has_transactions, Relaxed);
            }
        }
    }
    execute_link!(target, ChangeCopies { name: context.link_name.clone(), changes })
}

impl Copier {
    /// Returns the first error that concerns all partitions.
    async fn copy_partitions(&mut self) -> Result<std::convert::Infallible> {
        let client = &self.context.clients.target;
        let Some(node_id) = self.leaders.target else {
            let message = "a linked partition has no leader in this cluster";
            return Err(AdminError::new(AdminErrorKind::Unavailable, message).into());
        };
        let mut target = client.open_connection(node_id).await?;
        loop {
            // Either connection can close as idle during a slow transfer on the other.
            if target.is_closed() {
                target = self.context.clients.target.open_connection(node_id).await?;
            }
            self.session.take_if(|session| session.connection.is_closed());
            self.load_cursors(&target).await?;
            self.read_initial_horizons().await;
            self.run_round(&target).await?;
        }
    }

    async fn read_copies(
        &mut self,
        target: &Connection,
        indexes: &[usize],
    ) -> Result<Vec<Result<CopyState, AdminError>>> {
        let partition_ids =
            indexes.iter().map(|index| self.cursors[*index].assignment.id).collect();
        let copies = execute_link!(target, GetCopies { partition_ids, includes_details: false })?;
        if let Some(time_ms) = copies.iter().flatten().map(|copy| copy.read_time_ms).max() {
            self.target_clock = ClockSample { time_ms, receive_time: Instant::now() };
        }
        Ok(copies)
    }

    async fn load_cursors(&mut self, target: &Connection) -> Result<()> {
        let is_due =
            |index: &usize| self.cursors[*index].is_load_due() && !self.changes.contains_key(index);
        let indexes = Vec::from_iter((0..self.cursors.len()).filter(is_due));
        if indexes.is_empty() {
            return Ok(());
        }
        let copies = self.read_copies(target, &indexes).await?;
        for (index, copy) in indexes.into_iter().zip(copies) {
            let action = copy.map_err(Into::into).and_then(|c| self.cursors[index].load_copy(c));
            self.handle_action(index, action);
        }
        Ok(())
    }

    fn handle_action(&mut self, index: usize, action: Result<Action>) {
        match action {
            Ok(Action::Change(change)) => drop(self.changes.insert(index, change)),
            Ok(_) => {}
            Err(error) => {
                let cursor = &mut self.cursors[index];
                self.errors.log_error(format_args!("{}: {error}", cursor.assignment.partition));
                cursor.unload(RETRY_DELAY);
                self.context.failure.notify_one();
            }
        }
    }

    async fn run_round(&mut self, target: &Connection) -> Result<()> {
        let is_fetching = self.cursors.iter().any(|cursor| cursor.get_fetch_position().is_some());
        if let (None, Some(node_id), true) = (&self.session, self.leaders.source, is_fetching) {
            let connection = self.context.clients.source.open_connection(node_id).await?;
            self.session = Some(FetchSession::new(connection, &self.cursors)?);
        }
        let changes = std::mem::take(&mut self.changes);
        let offsets = Vec::from_iter(changes.iter().map(|(index, c)| (*index, c.expected_offset)));
        let previous_fetch_time = std::mem::replace(&mut self.fetch_time, Instant::now());
        let changes = changes.into_values().collect();
        let fetch = async {
            match self.session.as_mut().filter(|_| is_fetching) {
                Some(session) => session.fetch_partitions(&self.cursors).await,
                None => {
                    sleep(RETRY_DELAY).await;
                    Ok(Vec::new())
                }
            }
        };
        let (results, partitions) = futures::try_join!(
            send_changes(target, &self.context, changes, (previous_fetch_time, self.target_clock)),
            fetch
        )?;

        for ((index, expected_offset), result) in offsets.into_iter().zip(results) {
            let action = self.handle_result(index, expected_offset, result);
            self.handle_action(index, action);
        }
        for (index, data) in partitions {
            let mut action = self.cursors[index].handle_fetch(&data);
            if let Ok(Action::QueryRange { is_out_of_range }) = action {
                let offsets = self.query_source_range(index).await;
                action =
                    offsets.map(|o| self.cursors[index].handle_source_range(o, is_out_of_range));
            }
            self.handle_action(index, action);
        }
        self.explain_holes().await;
        self.mark_copied_transactions().await;
        self.add_heartbeats(target).await
    }

    fn get_topic_name(&self, index: usize) -> String {
        self.cursors[index].assignment.partition.topic.to_string()
    }

    /// Selects the partitions of the cursors at `indexes`.
    fn create_queries(&self, indexes: &[usize]) -> BTreeMap<String, HoleOffsets> {
        let mut topics = BTreeMap::<_, HoleOffsets>::new();
        for &index in indexes {
            let change = self.changes.get(&index).filter(|change| has_holes(change));
            let offset = change.map_or(i64::MAX, |change| change.expected_offset);
            let partition = self.cursors[index].assignment.id.partition;
            topics.entry(self.get_topic_name(index)).or_default().insert(partition, offset);
        }
        topics
    }

    /// Calls `update` with each of the cursors at `indexes`, and the current state of its topic.
    async fn query_compactions(
        &mut self,
        indexes: Vec<usize>,
        update: impl Fn(&mut Self, usize, &TopicCompaction),
    ) {
        let results = read_compactions(&self.context, self.create_queries(&indexes)).await;
        for index in indexes {
            match &results[&self.get_topic_name(index)] {
                Ok(compaction) => update(self, index, compaction),
                Err(error) => {
                    self.changes.remove(&index);
                    self.handle_action(index, Err(error.clone()));
                }
            }
        }
    }

    async fn read_initial_horizons(&mut self) {
        let is_due = |index: &usize| self.cursors[*index].needs_initial_horizon();
        let indexes = (0..self.cursors.len()).filter(is_due).collect();
        self.query_compactions(indexes, |copier, index, compaction| {
            let cursor = &mut copier.cursors[index];
            let offsets = compaction.find_partition(cursor.assignment.id.partition);
            cursor.set_initial_horizon(offsets.map(|offsets| offsets.compaction_horizon));
        })
        .await
    }

    fn update_report(&mut self, index: usize, compaction: &TopicCompaction) {
        let change = self.changes.get_mut(&index).expect("the index is of a change");
        if let CopyStep::Append(report) = &mut change.step {
            compaction.update_report(change.partition_id.partition, change.expected_offset, report);
            self.context.record_source_kind(change.partition_id, compaction);
        }
    }

    /// A report of a hole needs the source's state from after its fetch.
    async fn explain_holes(&mut self) {
        let changes = self.changes.iter().filter(|(_, change)| has_holes(change));
        let indexes = changes.map(|(index, _)| *index).collect();
        self.query_compactions(indexes, Self::update_report).await
    }

    /// The batches of a source that is itself a copy do not show their transactions.
    async fn mark_copied_transactions(&mut self) {
        let changes = self.changes.iter().filter(|(_, change)| {
            !change.batches.is_empty()
                && !has_holes(change)
                && (self.context.get_final_transaction_end(change.partition_id))
                    .is_none_or(|end_offset| change.expected_offset < end_offset)
        });
        let indexes = Vec::from_iter(changes.map(|(index, _)| *index));
        let read = read_compactions(&self.context, self.create_queries(&indexes));
        let results = timeout(ORIGIN_QUERY_TIMEOUT, read).await.unwrap_or_default();
        for index in indexes {
            if let Some(Ok(compaction)) = results.get(&self.get_topic_name(index)) {
                self.update_report(index, compaction);
            } else if let Some(CopyStep::Append(SourceReport { details: Some(details), .. })) =
                self.changes.get_mut(&index).map(|change| &mut change.step)
            {
                details.has_transactions = true;
            }
        }
    }

    fn handle_result(
        &mut self,
        index: usize,
        expected_offset: i64,
        result: Result<bool, AdminError>,
    ) -> Result<Action> {
        match result {
            Ok(true) => {}
            // Another process has appended, or the partition is stopped.
            Ok(false) => self.cursors[index].unload(RETRY_DELAY),
            Err(error) if error.kind == AdminErrorKind::InvalidArgument => {
                let stop =
                    self.cursors[index].stop_copy(format!("cannot copy {:.300}", error.message));
                return Ok(Action::Change(CopyChange { expected_offset, ..stop }));
            }
            Err(error) => return Err(error.into()),
        }
        Ok(Action::None)
    }

    async fn query_source_range(&self, index: usize) -> Result<Range<i64>> {
        let connection = &self.session.as_ref().ok_or(ClientError::Closed)?.connection;
        let partition = &self.cursors[index].assignment.partition;
        let (start, end) = futures::try_join!(
            connection.list_offset(partition, OffsetQuery::Earliest),
            connection.list_offset(partition, OffsetQuery::Latest)
        )?;
        Ok(start.offset..end.offset)
    }

    async fn add_heartbeats(&mut self, target: &Connection) -> Result<()> {
        let is_throttled = self.session.as_ref().is_some_and(|session| session.is_throttled);
        if self.heartbeat_time.elapsed() < HEARTBEAT_INTERVAL {
            return Ok(());
        }
        self.heartbeat_time = Instant::now();
        for (index, cursor) in self.cursors.iter().enumerate() {
            if let Some(heartbeat) = cursor.create_heartbeat().filter(|_| !is_throttled) {
                self.changes.entry(index).or_insert(heartbeat);
            }
        }
        if let Some(&index) = self.changes.keys().next() {
            self.read_copies(target, &[index]).await?;
        }
        Ok(())
    }
}
