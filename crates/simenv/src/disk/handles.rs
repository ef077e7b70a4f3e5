//! A process's view of a simulated disk: the [`Disk`] and [`File`] implementations.

use std::any::Any;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_env::{ChangeTime, DIRECT_IO_ALIGNMENT, Disk, DiskSpace, File, OpenMode};
use rand::Rng;

use super::content::{Change, FileData};
use super::file_system::{InodeId, create_path_error};
use super::{DiskState, INJECTED_SYNC_ERROR, SimulatedDisk};
use crate::host::START_WALL_TIME_MS;
use crate::process::Process;

#[derive(Clone)]
pub struct ProcessDisk {
    pub disk: SimulatedDisk,
    pub process: Arc<Process>,
}

impl ProcessDisk {
    async fn wait_for_device(&self) {
        let latency = self.disk.state.lock().latency;
        self.disk.context.wait_for_latency(latency).await;
        while self.disk.state.lock().is_hung {
            self.disk.hang_end.notified().await;
        }
    }

    /// A killed process's handles must not change the state that its successor sees.
    fn access_state<T>(&self, access: impl FnOnce(&mut DiskState) -> T) -> io::Result<T> {
        self.process.check_alive()?;
        Ok(access(&mut self.disk.state.lock()))
    }

    /// The second wait lets a crash fall between an operation's effect and its completion.
    async fn run_operation<T>(
        &self,
        operation: impl FnOnce(&mut DiskState) -> io::Result<T>,
    ) -> io::Result<T> {
        self.wait_for_device().await;
        let result = self.access_state(operation)?;
        self.wait_for_device().await;
        self.process.check_alive()?;
        result
    }
}

fn take_sync_failure(state: &mut DiskState) -> io::Result<()> {
    if std::mem::take(&mut state.is_sync_failure_pending) {
        return Err(io::Error::other(INJECTED_SYNC_ERROR));
    }
    Ok(())
}

#[async_trait]
impl Disk for ProcessDisk {
    async fn open(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        self.run_operation(|state| {
            state.check_descriptors(path)?;
            let file_system = &mut state.file_system;
            if mode.create && file_system.find_file(path).is_err() {
                file_system.create_file(path, self.disk.context.lock_random().random())?;
            }
            let inode_id = file_system.find_file(path)?;
            let inode = file_system.get_inode(inode_id);
            if mode.create && inode.data.visible.length > 0 {
                inode.data.add_change(Change::SetLength(0));
            }
            inode.open_count += 1;
            let file = OpenFile {
                disk: self.clone(),
                path: path.into(),
                inode_id,
                is_direct: mode.direct,
            };
            Ok(Arc::new(file) as Arc<dyn File>)
        })
        .await
    }

    async fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.run_operation(|state| {
            state.file_system.create_directory(path, &mut *self.disk.context.lock_random());
            Ok(())
        })
        .await
    }

    async fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        self.run_operation(|state| state.file_system.list_directory(path)).await
    }

    async fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.run_operation(|state| {
            state.check_descriptors(path)?;
            take_sync_failure(state)?;
            state.file_system.sync_directory(path)
        })
        .await
    }

    async fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.run_operation(|state| state.file_system.rename_file(from, to)).await
    }

    async fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.run_operation(|state| state.file_system.remove_file(path)).await
    }

    async fn get_file_identity(&self, path: &Path) -> io::Result<u64> {
        self.run_operation(|DiskState { file_system, .. }| {
            file_system.find_file(path).or_else(|_| file_system.find_directory(path))
        })
        .await
    }

    /// A restore in place sets the change time. See also [`SimulatedDisk::track_write_times`].
    async fn get_change_time(&self, path: &Path) -> io::Result<ChangeTime> {
        let time_ms = self.access_state(|state| {
            let write_time_ms = state.write_times_ms.as_ref().and_then(|times| times.get(path));
            state.file_system.change_time_ms.max(write_time_ms.copied().unwrap_or(0))
        })?;
        Ok(ChangeTime { with_links_ms: time_ms, without_links_ms: time_ms })
    }

    async fn get_space(&self, _path: &Path) -> io::Result<DiskSpace> {
        self.run_operation(|state| {
            let available_bytes = state.get_available_bytes();
            Ok(DiskSpace { total_bytes: state.capacity_bytes, available_bytes })
        })
        .await
    }

    async fn measure_directory(&self, path: &Path) -> io::Result<u64> {
        self.run_operation(|state| Ok(state.file_system.get_used_bytes(Some(path)))).await
    }

    async fn lock_directory(&self, path: &Path) -> io::Result<Box<dyn Any + Send + Sync>> {
        self.run_operation(|state| {
            state.file_system.find_directory(path)?;
            if !state.locked_directories.insert(path.to_owned()) {
                return Err(create_path_error(ErrorKind::WouldBlock, path));
            }
            let lock = DirectoryLock { disk: self.clone(), path: path.to_owned() };
            Ok(Box::new(lock) as Box<dyn Any + Send + Sync>)
        })
        .await
    }
}

struct DirectoryLock {
    disk: ProcessDisk,
    path: PathBuf,
}

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        let _ = self.disk.access_state(|state| state.locked_directories.remove(&self.path));
    }
}

struct OpenFile {
    disk: ProcessDisk,
    path: PathBuf,
    inode_id: InodeId,
    is_direct: bool,
}

impl OpenFile {
    fn get_data<'a>(&self, state: &'a mut DiskState) -> &'a mut FileData {
        &mut state.file_system.get_inode(self.inode_id).data
    }

    fn check_alignment(&self, name: &str, value: usize) -> io::Result<()> {
        if self.is_direct && !value.is_multiple_of(DIRECT_IO_ALIGNMENT) {
            let message = format!("direct I/O {name} is not a multiple of {DIRECT_IO_ALIGNMENT}");
            return Err(io::Error::new(ErrorKind::InvalidInput, format!("{message}: {value}")));
        }
        Ok(())
    }

    async fn add_change(&self, change: Change) -> io::Result<()> {
        let add_change = |state: &mut DiskState| {
            self.get_data(state).add_change(change);
            Ok(())
        };
        self.disk.run_operation(add_change).await
    }
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        let _ = (self.disk)
            .access_state(|state| state.file_system.get_inode(self.inode_id).open_count -= 1);
    }
}

#[async_trait]
impl File for OpenFile {
    async fn read_at(&self, position: u64, length: usize) -> io::Result<Bytes> {
        self.check_alignment("position", position as usize)?;
        self.check_alignment("length", length)?;
        let failure = self.disk.disk.state.lock().unreadable_files.get(&self.inode_id).copied();
        match failure {
            Some(true) => std::future::pending().await,
            Some(false) => return Err(io::Error::other("the sector is unreadable")),
            None => {}
        }
        (self.disk)
            .run_operation(|state| Ok(self.get_data(state).visible.read_range(position, length)))
            .await
    }

    async fn write_at(&self, position: u64, data: Bytes) -> io::Result<()> {
        self.check_alignment("position", position as usize)?;
        self.check_alignment("length", data.len())?;
        if !data.is_empty() {
            self.check_alignment("buffer address", data.as_ptr().addr())?;
        }
        let is_affected = |directory: &mut PathBuf| self.path.starts_with(directory);
        if self.disk.disk.state.lock().hung_directory.take_if(is_affected).is_some() {
            std::future::pending::<()>().await;
        }
        let elapsed_ms = self.disk.disk.context.get_elapsed_time().as_millis() as i64;
        let offset_ms = self.disk.disk.state.lock().clock_offset_ms;
        let write = |state: &mut DiskState| {
            state.check_write(&self.path)?;
            if let Some(times_ms) = &mut state.write_times_ms {
                times_ms.insert(self.path.clone(), START_WALL_TIME_MS + elapsed_ms + offset_ms);
            }
            self.disk.disk.context.record_event((position, &data[..]));
            let range = position..position + data.len() as u64;
            let required_bytes = self.get_data(state).visible.count_unallocated_bytes(range);
            let available_bytes = if required_bytes > 0 { state.get_available_bytes() } else { 0 };
            // A write that does not fit is a short write followed by an error.
            let missing_bytes = required_bytes.saturating_sub(available_bytes);
            let written_length = data.len().saturating_sub(missing_bytes as usize);
            // The copy releases the caller's buffer, as a real write does.
            let data = Bytes::copy_from_slice(&data[..written_length]);
            self.get_data(state).add_change(Change::Write { position, data });
            if missing_bytes > 0 { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
        };
        self.disk.run_operation(write).await
    }

    async fn sync(&self) -> io::Result<()> {
        // A sync covers only the changes that took effect before it was called.
        let change_count = self.disk.access_state(|state| self.get_data(state).change_count)?;
        let sync = |state: &mut DiskState| {
            let result = take_sync_failure(state);
            let data = self.get_data(state);
            if result.is_ok() {
                data.sync_changes(change_count);
            } else {
                data.tear_unsynced_changes(&mut *self.disk.disk.context.lock_random());
                if self.is_direct {
                    data.drop_cache();
                }
            }
            result
        };
        self.disk.run_operation(sync).await
    }

    async fn get_length(&self) -> io::Result<u64> {
        self.disk.run_operation(|state| Ok(self.get_data(state).visible.length)).await
    }

    async fn set_length(&self, length: u64) -> io::Result<()> {
        self.add_change(Change::SetLength(length)).await
    }

    async fn punch_hole(&self, position: u64, length: u64) -> io::Result<()> {
        self.add_change(Change::PunchHole(position..position + length)).await
    }
}
