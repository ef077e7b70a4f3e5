//! Opens a host from its directory, and adds replicas to it.

use std::io;
use std::sync::Arc;

use forklog_storage::{CheckpointFile, Wal, WalOptions};
use futures::{StreamExt, TryStreamExt};
use tokio::sync::{Semaphore, mpsc};

use super::assignment::CheckpointerHandle;
use super::driver::{Queues, Replicas};
use super::{Host, HostOptions, Shared};
use crate::checkpointer::{Checkpointer, MAX_CONCURRENT_LARGE_WRITES, RestoredMachine};
use crate::identity::{DiskIdentity, find_last_change_time};
use crate::replica::log::LogPosition;
use crate::wal_record::{LOST_INCARNATION, StoredGroup, WalContents};
use crate::{DiskCredit, GroupFiles, GroupId, StateMachine};

const LINK_EVENT_CAPACITY: usize = 1024;
const CONCURRENT_CHECKPOINT_READS: usize = 8;
/// A node without peers keeps this many checkpoints open, since it has no other copy of a deleted one.
const MAX_OPEN_CHECKPOINTS: GroupId = 256;

impl<M: StateMachine> Host<M> {
    /// Recovers every replica that the WAL names, and starts the host's task.
    pub async fn open(
        options: HostOptions,
        group_files: Arc<dyn GroupFiles<M>>,
    ) -> io::Result<Self> {
        let environment = options.dialer.environment.clone();
        environment.disk.create_directory(&options.directory.join("checkpoints")).await?;
        let wal_options = WalOptions {
            directory: options.directory.join("wal"),
            file_size: options.wal_file_size,
            pool: options.wal_pool,
            retained_file_count: options.get_retained_wal_file_count(DiskCredit::UNLIMITED),
            sync_monitor: options.sync_monitor.clone(),
        };
        let change_time = find_last_change_time(&environment, &wal_options.directory).await?;
        let (mut contents, mut replay_error) = (WalContents::default(), None);
        let (wal, recovery) = Wal::open(&environment, wal_options, |sequence, record| {
            replay_error =
                replay_error.take().or_else(|| contents.replay_record(sequence, &record).err());
        })
        .await?;
        if let Some(error) = replay_error {
            return Err(io::Error::other(format!("cannot decode an intact WAL record: {error}")));
        }
        if let Some(damage) = recovery.corruption.as_ref().filter(|_| options.is_only_node) {
            let message =
                format!("{damage}; acknowledged entries follow, and no peer has a copy of them");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }

        let identity =
            DiskIdentity::open(&environment, &options.directory, &recovery, &contents, change_time)
                .await?;
        if recovery.corruption.is_some() {
            for group in contents.groups.values_mut() {
                group.state.trusted_incarnation = LOST_INCARNATION;
            }
        }

        let (high_priority_calls, high_priority) = mpsc::unbounded_channel();
        let (low_priority_calls, low_priority) = mpsc::unbounded_channel();
        let (link_events, links) = mpsc::channel(LINK_EVENT_CAPACITY);
        let host = Self(Arc::new(Shared {
            options,
            group_files,
            high_priority_calls,
            low_priority_calls,
            call_event: Default::default(),
            proposal_event: Default::default(),
            link_events,
            status: Default::default(),
            statistics: Default::default(),
            large_write_permits: Semaphore::new(MAX_CONCURRENT_LARGE_WRITES),
        }));
        let groups = std::mem::take(&mut contents.groups);
        let mut replicas =
            Replicas::new(host.clone(), wal, identity, recovery.last_sequence, contents);
        let mut opened = futures::stream::iter(groups)
            .map(|(group_id, stored)| host.open_replica(group_id, stored))
            .buffered(CONCURRENT_CHECKPOINT_READS);
        while let Some(insert_replica) = opened.try_next().await? {
            insert_replica(&mut replicas);
        }
        drop(opened);
        // The WAL can hold the records of replicas that an earlier process has deleted.
        if recovery.last_sequence > 0 {
            replicas.schedule_erasure();
        }
        environment.spawn(
            host.0.options.pool,
            replicas.run(Queues { high_priority, low_priority, links }),
        );
        Ok(host)
    }

    pub(super) async fn open_replica(
        &self,
        group_id: GroupId,
        mut stored: StoredGroup,
    ) -> io::Result<impl FnOnce(&mut Replicas<M>) + Send + use<M>> {
        let environment = self.0.options.dialer.environment.clone();
        let path = self.get_checkpoint_path(group_id);
        let (mut file, recovery) =
            CheckpointFile::open_replica(&environment, path, !self.0.options.is_only_node).await?;
        if self.0.options.is_only_node && group_id < MAX_OPEN_CHECKPOINTS {
            file.retain_handle().await?;
        }
        if let Some(damage) = recovery.damage {
            // Whether anything was lost shows in whether the WAL continues the intact prefix.
            tracing::error!(group_id, damage, "the checkpoint is damaged");
        }
        let restored = RestoredMachine::from_checkpoint(group_id, recovery.checkpoint)?;
        self.restore_blobs(group_id, &mut stored, restored.position).await?;
        let (jobs, receiver) = mpsc::unbounded_channel();
        let checkpointer = Checkpointer {
            environment: environment.clone(),
            host: self.clone(),
            group_files: self.0.group_files.clone(),
            group_id,
            file,
            durable_index: restored.position.index,
            is_damaged: false,
            skipped_positions: Vec::new(),
        };
        let handle = CheckpointerHandle::spawn(&environment, checkpointer.run(receiver));
        Ok(move |replicas: &mut Replicas<M>| {
            replicas.insert(group_id, stored, restored, jobs, handle)
        })
    }

    /// A corrupt blob ends the replica's log, and the replica recovers from its peers.
    async fn restore_blobs(
        &self,
        group_id: GroupId,
        stored: &mut StoredGroup,
        checkpoint: LogPosition,
    ) -> io::Result<()> {
        let options = &self.0.options;
        let references = std::mem::take(&mut stored.blob_references);
        let Some(store) = options.blob_store.as_ref().filter(|_| !references.is_empty()) else {
            return Ok(());
        };
        match stored
            .live_blobs
            .restore_entries(store, &mut stored.log, checkpoint, &references)
            .await
        {
            Err(error) if error.kind() == io::ErrorKind::InvalidData && !options.is_only_node => {
                tracing::error!(group_id, %error, "an entry is corrupt; recovering from peers");
                stored.state.trusted_incarnation = LOST_INCARNATION;
                Ok(())
            }
            result => result,
        }
    }
}
