//! Creates and deletes a host's replicas as their [`Assignment`]s require.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use forklog_core::membership::Assignment;
use forklog_env::{Environment, Pool};
use forklog_storage::CheckpointFile;
use futures::future::{AbortHandle, RemoteHandle, abortable};

use super::{Host, Priority, Replicas};
use crate::identity::write_confirmation_file;
use crate::replica::SuffixReplacement;
use crate::wal_record::{StoredGroup, encode_removal_record};
use crate::{GroupId, NodeId, Replica, ReplicaError, StateMachine};

const SYNC_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(super) struct CheckpointerHandle {
    abort: AbortHandle,
    task: RemoteHandle<()>,
}

impl CheckpointerHandle {
    pub fn spawn(
        environment: &Environment,
        run: impl Future<Output = ()> + Send + 'static,
    ) -> Self {
        let (run, abort) = abortable(run);
        let task =
            environment.spawn_with_handle(Pool::Background, async { run.await.unwrap_or(()) });
        Self { abort, task }
    }

    /// Afterwards the checkpointer starts no write, and sends nothing to a later replica of its group.
    async fn stop(self) {
        self.abort.abort();
        self.task.await
    }
}

/// The replica's log has a configuration that the assignment does not know yet.
struct StillMember;

struct RemovedReplica<M: StateMachine> {
    /// It holds blobs that its WAL records refer to.
    replica: Replica<M>,
    checkpointer: CheckpointerHandle,
    /// The WAL record that voids those records.
    removal_sequence: u64,
}

impl<M: StateMachine> Replicas<M> {
    fn remove(
        &mut self,
        group_id: GroupId,
        assignment: &Assignment,
    ) -> Result<Option<RemovedReplica<M>>, StillMember> {
        let Some(replica) = self.replicas.get_mut(&group_id) else { return Ok(None) };
        if replica.is_voter_after(assignment.configuration.version) {
            // As the leader, it has to move itself away.
            replica.update_assignment(&mut self.context, assignment);
            return Err(StillMember);
        }
        replica.step_down(&mut self.context);
        let removed = self.replicas.remove(&group_id).zip(self.checkpointers.remove(&group_id));
        let removal_sequence = self.context.wal.append(encode_removal_record(group_id));
        self.context.last_appended_sequence = removal_sequence;
        self.handle_replica_count_change();
        self.schedule_erasure();
        tracing::info!(group_id, channel = ?self.host.0.options.channel, "deleting a replica");
        Ok(removed.map(|(replica, checkpointer)| RemovedReplica {
            replica,
            checkpointer,
            removal_sequence,
        }))
    }
}

impl<M: StateMachine> Host<M> {
    pub(super) fn get_checkpoint_path(&self, group_id: GroupId) -> PathBuf {
        self.0.options.directory.join("checkpoints").join(group_id.to_string())
    }

    pub fn set_peer_addresses(&self, addresses: BTreeMap<NodeId, String>) {
        self.run(Priority::High, |replicas| replicas.context.outbox.set_addresses(addresses));
    }

    /// Passes `assignment` to this node's replica, which it creates if there is none. Calls of this
    /// and of [`Self::remove_group`] for one group must not overlap.
    pub async fn assign_group(&self, group_id: GroupId, assignment: &Assignment) -> io::Result<()> {
        let update = || {
            let assignment = assignment.clone();
            self.call(Priority::High, move |Replicas { replicas, context, .. }| {
                let replica = replicas.get_mut(&group_id);
                replica.map(|replica| replica.update_assignment(context, &assignment))
            })
        };
        if update().await.is_none() {
            let mut stored = StoredGroup::default();
            stored.state.configuration = assignment.configuration.clone();
            self.call(Priority::High, self.open_replica(group_id, stored).await?).await;
            update().await;
        }
        Ok(())
    }

    /// The operator states that the disk is current. Its replicas then recover from all other members,
    /// also if those are recovering too.
    pub async fn confirm_disk(&self) -> io::Result<()> {
        let confirm = self.call(Priority::High, |Replicas { replicas, context, .. }| {
            replicas.values_mut().for_each(|replica| replica.confirm_disk(context));
            context.incarnation
        });
        let options = &self.0.options;
        write_confirmation_file(&options.dialer.environment, &options.directory, confirm.await)
            .await
    }

    /// Deletes this node's replica and its files, given an `assignment` that excludes this node.
    /// It keeps a replica that has been made a voter since.
    pub async fn remove_group(&self, group_id: GroupId, assignment: Assignment) -> io::Result<()> {
        let dialer = &self.0.options.dialer;
        assert!(!assignment.includes(dialer.node_id), "group {group_id} needs this replica");
        let remove = move |replicas: &mut Replicas<M>| replicas.remove(group_id, &assignment);
        let Ok(removed) = self.call(Priority::High, remove).await else { return Ok(()) };
        if let Some(RemovedReplica { replica, checkpointer, removal_sequence }) = removed {
            checkpointer.stop().await;
            // After a crash, missing files of a replica that is still in the WAL would count as damage.
            while self.call(Priority::Low, |replicas| replicas.durable_sequence).await
                < removal_sequence
            {
                tokio::time::sleep(SYNC_POLL_INTERVAL).await;
            }
            drop(replica);
        }
        // The checkpoint goes first, so that none ever refers to a deleted file.
        CheckpointFile::remove(&dialer.environment, &self.get_checkpoint_path(group_id)).await?;
        self.0.group_files.remove_files(group_id).await
    }

    /// Returns the groups that have a checkpoint file, with or without a replica.
    pub async fn list_stored_groups(&self) -> io::Result<Vec<GroupId>> {
        let disk = &self.0.options.dialer.environment.disk;
        let names = disk.list_directory(&self.0.options.directory.join("checkpoints")).await?;
        Ok(names.iter().filter_map(|name| name.parse().ok()).collect())
    }

    /// Runs `read` on the state that the replica knows to be committed. [`Self::force_sole_voter`]
    /// keeps at least that.
    pub async fn read_forced_state<T: Send + 'static>(
        &self,
        group_id: GroupId,
        read: impl FnOnce(&M) -> T + Send + 'static,
    ) -> Result<T, ReplicaError> {
        self.call(Priority::Low, move |Replicas { replicas, context, .. }| {
            let replica = replicas.get_mut(&group_id).ok_or(ReplicaError::NotLeader)?;
            replica.poll(context);
            Ok(read(replica.get_machine()))
        })
        .await
    }

    pub async fn get_commit_index(&self, group_id: GroupId) -> Result<u64, ReplicaError> {
        let read_index = move |replicas: &mut Replicas<M>| {
            Ok(replicas.get_mut(group_id)?.get_committed_log_index())
        };
        self.call(Priority::High, read_index).await
    }

    /// Makes this node's replica the only voter of its group, with `version` and at least `term`.
    /// Entries that its log lacks are lost, so the other voters must be gone permanently. Returns false
    /// if another recovery has already raised the group to `version`.
    pub async fn force_sole_voter(
        &self,
        group_id: GroupId,
        (version, term): (u64, u64),
        replacement: Option<SuffixReplacement>,
    ) -> Result<bool, ReplicaError> {
        self.call(Priority::High, move |Replicas { replicas, context, .. }| {
            let replica = replicas.get_mut(&group_id).ok_or(ReplicaError::NotLeader)?;
            Ok(replica.force_sole_voter(context, (version, term), replacement))
        })
        .await
    }
}
