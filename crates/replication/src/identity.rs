//! Detects a disk that has forgotten something: one that is empty, copied, rolled back or corrupt.
//!
//! Every Raft frame carries the sender's durable [`DiskPosition`], and the receiver remembers it.
//! A starting node compares what its peers remember with its own history of boots. On any mismatch it
//! takes a new incarnation, which makes each of its replicas recover before it votes. A disk on
//! which no replica has taken part in Raft sends the default position, which replaces no other.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use forklog_env::{ChangeTime, Environment};
use forklog_storage::{read_checked_file, retry_while_full, write_checked_file};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::replica::recovery::RecoveryCause;
use crate::wal_record::SUSPECT_INCARNATION;

/// A peer that remembers an evicted boot causes a needless, but safe, recovery.
const MAX_REMEMBERED_BOOTS: usize = 256;
/// Of an entry that stands for consecutive evicted boots, and keeps the end of the boot before them.
const EVICTED_BOOT_ID: u64 = 0;
/// A running node writes the time to its WAL every second.
const MAX_UNRECORDED_MS: i64 = 2000;
const FILE_NAME: &str = "identity";
const STOP_FILE_NAME: &str = "stop";
const STOP_MARKER_NAME: &str = "stopped";
/// Holds the incarnation of the first start after `forklog restore`, or `None` before that start.
const RESTORE_FILE_NAME: &str = "restored";
/// Holds the incarnation that `cluster confirm-disks` has confirmed.
const CONFIRMATION_FILE_NAME: &str = "confirmed";

/// Birth times that last exactly from a clean stop to the next start, which no restore brings back.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
struct StopMarker {
    /// Of an empty directory that a start removes. Unlike a file, it survives in no hard link.
    directory_birth_time: Duration,
    /// Releases 0.1 and 0.2 leave that directory, but replace the identity file at each start.
    identity_birth_time: Duration,
}

async fn read_stop_marker(environment: &Environment, directory: &Path) -> Option<StopMarker> {
    let get_birth_time =
        async |name| environment.disk.get_birth_time(&directory.join(name)).await.ok().flatten();
    Some(StopMarker {
        directory_birth_time: get_birth_time(STOP_MARKER_NAME).await?,
        identity_birth_time: get_birth_time(FILE_NAME).await?,
    })
}

/// Records where the WAL ended at a clean stop.
pub(crate) async fn write_stop_file(
    environment: &Environment,
    directory: &Path,
    position: DiskPosition,
) -> io::Result<()> {
    if environment.disk.get_birth_time(directory).await?.is_some_and(|time| !time.is_zero()) {
        environment.disk.create_directory(&directory.join(STOP_MARKER_NAME)).await?;
    }
    let payload = forklog_core::encode(&(position, read_stop_marker(environment, directory).await));
    write_checked_file(environment, &directory.join(STOP_FILE_NAME), &payload).await
}

async fn write_restore_file(
    environment: &Environment,
    directory: &Path,
    incarnation: Option<u64>,
) -> io::Result<()> {
    let payload = forklog_core::encode(&incarnation);
    write_checked_file(environment, &directory.join(RESTORE_FILE_NAME), &payload).await
}

/// Lets the replicas in the host's `directory` continue from the most recent of their groups' logs.
pub async fn mark_as_restored(environment: &Environment, directory: &Path) -> io::Result<()> {
    write_restore_file(environment, directory, None).await
}

pub(crate) async fn write_confirmation_file(
    environment: &Environment,
    directory: &Path,
    incarnation: u64,
) -> io::Result<()> {
    let payload = forklog_core::encode(&incarnation);
    write_checked_file(environment, &directory.join(CONFIRMATION_FILE_NAME), &payload).await
}

/// Returns `None` if the file is missing or corrupt.
async fn read_state_file<T: DeserializeOwned>(
    environment: &Environment,
    path: &Path,
) -> io::Result<Option<T>> {
    match read_checked_file(environment, path).await {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(None),
        result => Ok(result?.and_then(|bytes| postcard::from_bytes(&bytes).ok())),
    }
}

/// Returns when the WAL or the identity file beside it last changed. A restore in place keeps the
/// files' identities, but changes them long after the last record that they then hold.
pub(crate) async fn find_last_change_time(
    environment: &Environment,
    directory: &Path,
) -> io::Result<ChangeTime> {
    environment.disk.create_directory(directory).await?;
    let mut last = ChangeTime::default();
    let paths = environment
        .disk
        .list_directory(directory)
        .await?
        .into_iter()
        .map(|name| directory.join(name));
    // Where hard links hide the files' times, these two still show a replaced file or a later start.
    for path in paths.chain([directory.to_owned(), directory.with_file_name(FILE_NAME)]) {
        let change_time = match environment.disk.get_change_time(&path).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            result => result?,
        };
        // A time in the future is of a clock that was wrong, and proves nothing.
        let select_past =
            |time_ms| if time_ms <= environment.get_wall_time_ms() { time_ms } else { 0 };
        last.with_links_ms = last.with_links_ms.max(select_past(change_time.with_links_ms));
        last.without_links_ms =
            last.without_links_ms.max(select_past(change_time.without_links_ms));
    }
    Ok(last)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DiskPosition {
    pub incarnation: u64,
    pub boot_id: u64,
    pub wal_sequence: u64,
}

impl DiskPosition {
    /// Whether `self` replaces `remembered`. Frames of one boot can arrive out of order.
    pub fn supersedes(&self, remembered: &Self) -> bool {
        if self.incarnation != remembered.incarnation {
            return self.incarnation > remembered.incarnation;
        }
        self.boot_id != remembered.boot_id || self.wal_sequence > remembered.wal_sequence
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Boot {
    id: u64,
    /// The last sequence that recovery found, which is where the previous boot ended.
    start_sequence: u64,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct BootHistory {
    incarnation: u64,
    directory_identity: u64,
    boot_time_ms: i64,
    boots: Vec<Boot>,
}

impl BootHistory {
    /// Returns `None` if the identity file is missing or corrupt.
    pub async fn read(environment: &Environment, directory: &Path) -> io::Result<Option<Self>> {
        read_state_file(environment, &directory.join(FILE_NAME)).await
    }

    /// Whether a boot has found a longer WAL than one that ends at `last_sequence`.
    pub fn is_ahead_of(&self, last_sequence: u64) -> bool {
        self.boots.iter().any(|boot| boot.start_sequence > last_sequence)
    }

    /// Evicts the oldest boots that have written no more than a later one. So any number of failed
    /// starts leaves the last working boot, which the peers remember.
    fn add_boot(&mut self, boot: Boot) {
        let boots = &mut self.boots;
        boots.push(boot);
        while boots.len() > MAX_REMEMBERED_BOOTS {
            let (mut evicted_index, mut max_record_count) = (None, 0);
            let pairs = boots.windows(2).enumerate().rev();
            for (index, pair) in pairs.filter(|(_, pair)| pair[0].id != EVICTED_BOOT_ID) {
                let record_count = pair[1].start_sequence.saturating_sub(pair[0].start_sequence);
                if record_count <= max_record_count && index < boots.len() / 2 {
                    evicted_index = Some(index);
                }
                max_record_count = max_record_count.max(record_count);
            }
            match evicted_index {
                Some(index) => boots[index].id = EVICTED_BOOT_ID,
                None => _ = boots.remove(0),
            }
            boots.dedup_by_key(|boot| boot.id);
        }
    }

    fn includes(&self, position: DiskPosition) -> bool {
        self.includes_before(position, u64::MAX)
    }

    /// Whether the disk has passed `position`, if its last boot has ended at `last_sequence`.
    pub fn includes_before(&self, position: DiskPosition, last_sequence: u64) -> bool {
        if position.incarnation != self.incarnation {
            return position.incarnation < self.incarnation;
        }
        let Some(index) = self.boots.iter().position(|boot| boot.id == position.boot_id) else {
            return false;
        };
        position.wal_sequence
            <= self.boots.get(index + 1).map_or(last_sequence, |next| next.start_sequence)
    }
}

pub(crate) struct DiskIdentity {
    environment: Environment,
    path: PathBuf,
    history: BootHistory,
    restored_incarnation: Option<u64>,
    confirmed_incarnation: Option<u64>,
}

impl DiskIdentity {
    /// Records this boot. `change_time` is when the WAL's files had last changed before it.
    pub async fn open(
        environment: &Environment,
        directory: &Path,
        wal: &forklog_storage::WalRecovery,
        contents: &crate::wal_record::WalContents,
        change_time: ChangeTime,
    ) -> io::Result<Self> {
        let incarnations = contents.groups.values().map(|group| group.state.trusted_incarnation);
        let highest_incarnation = incarnations.max().unwrap_or(0);
        let path = directory.join(FILE_NAME);
        let stored = BootHistory::read(environment, directory).await?;
        let restore: Option<Option<u64>> =
            read_state_file(environment, &directory.join(RESTORE_FILE_NAME)).await?;
        let confirmed_incarnation =
            read_state_file(environment, &directory.join(CONFIRMATION_FILE_NAME)).await?;
        let is_new_restore = restore == Some(None);
        let last_boot_id = stored.as_ref().and_then(|history| Some(history.boots.last()?.id));
        let stop: Option<(DiskPosition, Option<StopMarker>)> =
            read_state_file(environment, &directory.join(STOP_FILE_NAME)).await?;
        let stop = stop.filter(|(position, _)| {
            Some(position.boot_id) == last_boot_id && position.wal_sequence <= wal.last_sequence
        });
        let marker = read_stop_marker(environment, directory).await;
        let change_time_ms = match stop {
            // The WAL reaches the end of a run that no other has followed, whatever has changed it.
            Some((_, stored_marker)) if marker.is_some() && marker == stored_marker => 0,
            // A new link hides a restore, unless the WAL is known to reach the end of the last run.
            Some(_) => change_time.without_links_ms,
            None => change_time.with_links_ms,
        };
        let directory_identity = environment.disk.get_file_identity(directory).await?;
        let write_time_ms = contents.last_wall_time_ms.max(wal.last_commit_time_ms);
        let mismatch = match &stored {
            _ if wal.corruption.is_some() => wal.corruption.as_deref(),
            _ if is_new_restore => Some("the directory was restored from a backup"),
            None if wal.last_sequence > 0 => Some("the identity file is missing or corrupt"),
            Some(history) if history.directory_identity != directory_identity => {
                Some("the directory is a copy")
            }
            Some(history) if history.is_ahead_of(wal.last_sequence) => {
                Some("the WAL is shorter than at an earlier start")
            }
            Some(history)
                if change_time_ms > history.boot_time_ms.max(write_time_ms) + MAX_UNRECORDED_MS =>
            {
                Some("the WAL's files were changed after its last record")
            }
            _ => None,
        };
        let is_trusted = stored.is_some() && mismatch.is_none();
        let mut identity = Self {
            environment: environment.clone(),
            path,
            history: stored.unwrap_or_default(),
            restored_incarnation: restore.flatten(),
            confirmed_incarnation,
        };
        let history = &mut identity.history;
        (history.directory_identity, history.boot_time_ms) =
            (directory_identity, environment.get_wall_time_ms());
        let id = environment.generate_random_u64();
        history.add_boot(Boot { id, start_sequence: wal.last_sequence });
        if let Some(reason) = mismatch {
            tracing::warn!(directory = %directory.display(), reason, "replicas will recover from peers");
        }
        if is_trusted {
            identity.save().await?
        } else {
            identity.renew(highest_incarnation).await?
        }
        if is_new_restore {
            identity.restored_incarnation = Some(identity.get_incarnation());
            let write =
                || write_restore_file(environment, directory, identity.restored_incarnation);
            retry_while_full(write).await?;
        }
        if read_stop_marker(environment, directory).await.is_some() {
            environment.disk.remove_directory(&directory.join(STOP_MARKER_NAME)).await?;
            environment.disk.sync_directory(directory).await?;
        }
        Ok(identity)
    }

    pub fn get_incarnation(&self) -> u64 {
        self.history.incarnation
    }

    /// Returns the cause for a replica of an earlier incarnation. A restore or a confirmation counts
    /// until the disk becomes suspect again.
    pub fn get_recovery_cause(&self) -> RecoveryCause {
        match Some(self.history.incarnation) {
            current if current == self.restored_incarnation => RecoveryCause::Restore,
            current if current == self.confirmed_incarnation => RecoveryCause::ConfirmedDisk,
            _ => RecoveryCause::SuspectDisk,
        }
    }

    pub fn get_position(&self, wal_sequence: u64) -> DiskPosition {
        let boot = self.history.boots.last().expect("open records a boot");
        DiskPosition { incarnation: self.history.incarnation, boot_id: boot.id, wal_sequence }
    }

    /// Whether this disk has everything that it had when a peer saw it at `position`.
    pub fn includes(&self, position: DiskPosition) -> bool {
        self.history.includes(position)
    }

    /// Takes an incarnation above `floor`. The wall clock makes it likely to exceed those that an
    /// erased disk had; if it does not, the first peer that remembers one causes another renewal.
    pub async fn renew(&mut self, floor: u64) -> io::Result<()> {
        let history = &mut self.history;
        let wall_time_ms = self.environment.get_wall_time_ms().max(0) as u64;
        history.incarnation =
            wall_time_ms.max(history.incarnation.max(floor).max(SUSPECT_INCARNATION) + 1);
        history.boots.drain(..history.boots.len() - 1);
        self.save().await
    }

    async fn save(&self) -> io::Result<()> {
        let payload = postcard::to_stdvec(&self.history).map_err(io::Error::other)?;
        retry_while_full(|| write_checked_file(&self.environment, &self.path, &payload)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detects_each_kind_of_rollback() {
        let boots = vec![Boot { id: 71, start_sequence: 0 }, Boot { id: 72, start_sequence: 100 }];
        let history = BootHistory { incarnation: 5, boots, ..BootHistory::default() };
        let includes = |incarnation, boot_id, wal_sequence| {
            history.includes(DiskPosition { incarnation, boot_id, wal_sequence })
        };
        assert!(includes(5, 71, 100));
        assert!(includes(5, 72, 900));
        assert!(includes(4, 13, 900), "recovery has already covered an earlier incarnation");
        assert!(!includes(5, 71, 101), "the copy was made during the boot");
        assert!(!includes(5, 73, 1), "the copy was made before a later boot");
        assert!(!includes(6, 71, 1), "the copy was made before a later incarnation");
    }

    #[test]
    fn failed_starts_leave_the_last_working_boot_and_its_end() {
        for records_per_failure in [0, 3] {
            let mut history = BootHistory::default();
            (1..=1000).for_each(|id| history.add_boot(Boot { id, start_sequence: id * 100 }));
            for index in 0..5000 {
                let start_sequence = 100_050 + index * records_per_failure;
                history.add_boot(Boot { id: 1001 + index, start_sequence });
            }
            let includes = |wal_sequence| {
                history.includes(DiskPosition { incarnation: 0, boot_id: 1000, wal_sequence })
            };
            assert!(includes(100_050) && !includes(100_051));
            assert!(history.boots.len() <= MAX_REMEMBERED_BOOTS);
        }
    }
}
