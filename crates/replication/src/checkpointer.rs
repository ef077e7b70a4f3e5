//! The background task that owns one replica's checkpoint file. It runs jobs in order.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::LazyChanges;
use forklog_core::membership::Configuration;
use forklog_env::{DESCRIPTOR_SHORTAGE, Environment};
use forklog_storage::{Blob, Checkpoint, CheckpointFile};
use tokio::sync::{mpsc, oneshot};

use crate::replica::log::LogPosition;
use crate::stalls::detect_stall;
use crate::{GroupFiles, GroupId, Host, NodeId, Priority, Replica, StateMachine};

const RETRY_DELAY: Duration = Duration::from_millis(500);
/// A write that fails this many times impairs its replica until the checkpoint is durable.
const LASTING_FAILURE_COUNT: u64 = 2;

/// A backlog is written this many checkpoints at a time, so that a replica that lags can gain on
/// its leader even where syncs limit the rate of checkpoints.
const MAX_COMBINED_WRITES: usize = 8;
/// Bounds the time for which encoding keeps other tasks from the thread.
const CHANGES_PER_YIELD: usize = 4096;
/// How many of a host's checkpoints may hold more than `CHANGES_PER_YIELD` encoded changes. A full
/// WAL starts those of all groups at once, and an offset's change takes ten times its stored size.
pub(crate) const MAX_CONCURRENT_LARGE_WRITES: usize = 4;

pub(crate) struct CheckpointWrite<M: StateMachine> {
    pub position: LogPosition,
    pub configuration: Configuration,
    pub term_starts: VecDeque<LogPosition>,
    pub changes: LazyChanges,
    /// `changes` are the whole state, and replace a damaged file.
    pub is_complete: bool,
    pub files: M::Files,
    pub blobs: Vec<Blob>,
}

pub(crate) enum Job<M: StateMachine> {
    Write(CheckpointWrite<M>),
    /// Replaces the checkpoint with that of `source`, unless its index is below `min_index`.
    Install {
        source: NodeId,
        min_index: u64,
        /// The end of the replica's log, which does not grow meanwhile.
        last_index: u64,
    },
    Read(oneshot::Sender<Option<Bytes>>),
    /// Replies when it has finished.
    Verify(oneshot::Sender<()>),
}

pub(crate) struct RestoredMachine<M> {
    pub position: LogPosition,
    pub configuration: Configuration,
    pub term_starts: VecDeque<LogPosition>,
    pub machine: M,
}

impl<M: StateMachine> RestoredMachine<M> {
    pub fn from_checkpoint(group_id: GroupId, checkpoint: Option<Checkpoint>) -> io::Result<Self> {
        let ((position, configuration), term_starts, entries) = match checkpoint {
            Some(Checkpoint { metadata, entries }) => {
                let (head, tail) =
                    postcard::take_from_bytes(&metadata).map_err(io::Error::other)?;
                // Releases 0.1 and 0.2 write no `term_starts`.
                let term_starts = match tail {
                    [] => VecDeque::new(),
                    _ => postcard::from_bytes(tail).map_err(io::Error::other)?,
                };
                (head, term_starts, entries)
            }
            None => Default::default(),
        };
        let (position, mut machine): (LogPosition, _) = (position, M::restore(group_id, entries)?);
        machine.handle_durable_checkpoint(position.index);
        Ok(Self { position, configuration, term_starts, machine })
    }
}

pub(crate) struct Checkpointer<M: StateMachine> {
    pub environment: Environment,
    pub host: Host<M>,
    pub group_files: Arc<dyn GroupFiles<M>>,
    pub group_id: GroupId,
    pub file: CheckpointFile,
    /// The index of the checkpoint in `file`.
    pub durable_index: u64,
    /// The file no longer reads back, so deltas are useless until a whole state replaces it.
    pub is_damaged: bool,
    /// The checkpoints whose files are written, and whose deltas were discarded for that reason.
    pub skipped_positions: Vec<LogPosition>,
}

fn update_replica<M: StateMachine>(
    host: &Host<M>,
    group_id: GroupId,
    update: impl FnOnce(&mut Replica<M>) + Send + 'static,
) {
    host.run(Priority::High, move |replicas| {
        if let Ok(replica) = replicas.get_mut(group_id) {
            update(replica);
        }
    });
}

/// Impairs the replica from a stall of `job` until its end.
async fn watch_progress<M: StateMachine, T>(
    host: &Host<M>,
    group_id: GroupId,
    job: impl Future<Output = T>,
) -> T {
    let (output, is_stalled) = detect_stall(job, || {
        tracing::error!(group_id, "the I/O of a segment or a checkpoint makes no progress");
        update_replica(host, group_id, |replica| replica.set_write_failure(true));
    })
    .await;
    if is_stalled {
        update_replica(host, group_id, |replica| replica.set_write_failure(false));
    }
    output
}

impl<M: StateMachine> Checkpointer<M> {
    pub async fn run(mut self, mut jobs: mpsc::UnboundedReceiver<Job<M>>) {
        let (mut next_job, host, group_id) = (None, self.host.clone(), self.group_id);
        while let Some(job) = if next_job.is_some() { next_job.take() } else { jobs.recv().await } {
            match job {
                Job::Write(write) => {
                    let mut writes = vec![write];
                    while writes.len() < MAX_COMBINED_WRITES && next_job.is_none() {
                        match jobs.try_recv() {
                            Ok(Job::Write(write)) => writes.push(write),
                            Ok(other) => next_job = Some(other),
                            Err(_) => break,
                        }
                    }
                    watch_progress(&host, group_id, self.write_until_durable(writes)).await;
                }
                Job::Install { source, min_index, last_index } => {
                    self.install(source, min_index, last_index).await
                }
                Job::Verify(reply) => {
                    let result = watch_progress(&host, group_id, self.file.verify()).await;
                    result.unwrap_or_else(|error| self.handle_error(&error));
                    let _ = reply.send(());
                }
                Job::Read(reply) => {
                    let result = watch_progress(&host, group_id, self.file.read()).await;
                    let checkpoint = result.unwrap_or_else(|error| {
                        self.handle_error(&error);
                        None
                    });
                    let _ = reply.send(checkpoint.map(|checkpoint| checkpoint.encode()));
                }
            }
        }
    }

    fn update_replica(&self, update: impl FnOnce(&mut Replica<M>) + Send + 'static) {
        update_replica(&self.host, self.group_id, update);
    }

    fn handle_error(&mut self, error: &io::Error) {
        tracing::error!(group_id = self.group_id, %error, "checkpoint I/O failed");
        let is_lost = matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::NotFound);
        if is_lost && !self.is_damaged {
            self.is_damaged = true;
            self.update_replica(Replica::handle_damaged_checkpoint);
        }
    }

    /// Waits before the next attempt of a write that has failed `failure_count` times in a row.
    async fn wait_for_retry(&self, failure_count: u64) {
        if failure_count == LASTING_FAILURE_COUNT {
            self.update_replica(|replica| replica.set_write_failure(true));
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }

    async fn write_until_durable(&mut self, writes: Vec<CheckpointWrite<M>>) {
        let is_urgent = writes.len() > 1 || self.host.is_memory_scarce();
        let (checkpointer, group_files, group_id) = (&*self, &self.group_files, self.group_id);
        let write_files =
            async |CheckpointWrite { position, files, blobs, .. }: &CheckpointWrite<M>| {
                let mut failure_count = 0;
                while let Err(error) =
                    group_files.write_files(group_id, position.index, files, blobs, is_urgent).await
                {
                    tracing::error!(group_id, %error, "cannot write a segment; retrying");
                    failure_count += 1;
                    checkpointer.wait_for_retry(failure_count).await;
                }
            };
        let mut file_writes = Vec::new();
        for write in &writes {
            file_writes.push(write_files(write));
        }
        futures::future::join_all(file_writes).await;
        let positions: Vec<_> = writes.iter().map(|write| write.position).collect();
        let last = &writes[writes.len() - 1];
        let metadata =
            forklog_core::encode(&(last.position, &last.configuration, &last.term_starts));
        let (host, mut permit) = (self.host.clone(), None);
        let mut changes = Vec::new();
        let mut is_complete = false;
        for write in writes {
            if write.is_complete {
                (is_complete, changes) = (true, Vec::new());
            }
            for change in write.changes {
                changes.push(change);
                if changes.len() % CHANGES_PER_YIELD == 0 {
                    if permit.is_none() {
                        permit = Some(host.acquire_large_write_permit().await);
                    }
                    tokio::task::yield_now().await;
                }
            }
        }
        let mut failure_count = 0;
        self.skipped_positions.extend(positions);
        while is_complete || !self.is_damaged {
            let result = match is_complete {
                true => {
                    self.file.replace(&Checkpoint::from_changes(metadata.clone(), &changes)).await
                }
                false => self.file.append(metadata.clone(), &changes).await,
            };
            match result {
                Ok(()) => {
                    let positions = std::mem::take(&mut self.skipped_positions);
                    self.durable_index = positions[positions.len() - 1].index;
                    self.is_damaged = false;
                    let environment = self.environment.clone();
                    return self.update_replica(move |replica| {
                        replica.set_write_failure(false);
                        positions
                            .into_iter()
                            .for_each(|position| replica.handle_durable_checkpoint(position));
                        replica.evict_entries_with_files(&environment);
                    });
                }
                Err(error) => self.handle_error(&error),
            }
            // A file that stays unwritable must not block the checkpoints of other groups.
            drop(permit.take());
            failure_count += 1;
            self.wait_for_retry(failure_count).await;
        }
        self.update_replica(|replica| replica.set_write_failure(false));
    }

    async fn install(&mut self, source: NodeId, min_index: u64, last_index: u64) {
        let group_id = self.group_id;
        let result = self.fetch_and_replace(source, min_index, last_index).await;
        let lacks_space = result.as_ref().is_err_and(|e| e.kind() == io::ErrorKind::StorageFull);
        self.update_replica(move |replica| replica.set_snapshot_too_large(lacks_space));
        let restored = match result {
            Ok(restored) => {
                tracing::info!(
                    group_id,
                    source,
                    index = restored.position.index,
                    "installed a snapshot"
                );
                (self.durable_index, self.is_damaged) = (restored.position.index, false);
                self.skipped_positions.clear();
                Some(restored)
            }
            Err(error) => {
                tracing::warn!(group_id, source, %error, "cannot install a snapshot");
                tokio::time::sleep(RETRY_DELAY).await;
                None
            }
        };
        self.update_replica(move |replica| replica.handle_install_result(restored));
    }

    async fn fetch_and_replace(
        &mut self,
        source: NodeId,
        min_index: u64,
        last_index: u64,
    ) -> io::Result<RestoredMachine<M>> {
        let snapshot = self.group_files.fetch_snapshot(source, self.group_id).await?;
        let checkpoint = Checkpoint::decode(snapshot.clone())?;
        let restored = RestoredMachine::from_checkpoint(self.group_id, Some(checkpoint))?;
        let index = restored.position.index;
        if index < min_index {
            return Err(io::Error::other(format!("snapshot index {index} is below {min_index}")));
        }
        let logged_indexes = self.durable_index + 1..last_index + 1;
        self.group_files
            .free_deleted_files(&self.host, self.group_id, &restored.machine, logged_indexes)
            .await;
        self.group_files
            .fetch_files(&self.host, source, self.group_id, &restored.machine, self.durable_index)
            .await?;
        let checkpoint = Checkpoint::decode(snapshot)?;
        match self.file.replace(&checkpoint).await {
            // The file may hold either checkpoint.
            Err(error) if !is_refused_operation(&error) => {
                let reason =
                    format!("cannot replace the checkpoint of group {}: {error}", self.group_id);
                self.environment.stop_node(&reason).await
            }
            result => result.map(|()| restored),
        }
    }
}

/// Whether the operation that failed with `error` is known to have had no effect.
fn is_refused_operation(error: &io::Error) -> bool {
    use io::ErrorKind::{
        NotFound, PermissionDenied, QuotaExceeded, ReadOnlyFilesystem, StorageFull,
    };
    [
        DESCRIPTOR_SHORTAGE,
        NotFound,
        PermissionDenied,
        QuotaExceeded,
        ReadOnlyFilesystem,
        StorageFull,
    ]
    .contains(&error.kind())
}
