//! One write with `RWF_DSYNC`, through io_uring where the kernel allows it. The task that submits
//! it then needs no thread of its own, which saves wake-ups. See `journal/decisions/wal-io.md`.

use std::io::{self, IoSlice};
use std::mem::ManuallyDrop;
use std::os::fd::AsRawFd;
use std::sync::LazyLock;

use bytes::Bytes;
use io_uring::{IoUring, Probe, opcode, squeue, types};
use rustix::io::ReadWriteFlags;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// False before Linux 5.6, and under the default seccomp profile of most container runtimes.
pub(super) static IS_IO_URING_AVAILABLE: LazyLock<bool> = LazyLock::new(|| {
    let mut probe = Probe::new();
    IoUring::new(1).and_then(|ring| ring.submitter().register_probe(&mut probe)).is_ok()
        && probe.is_supported(opcode::Write::CODE)
});

/// The flags of each io_uring request for `file`. FUSE, for one, runs a request inside the submitting
/// call, so a hung disk would block the caller's thread. ext4 and XFS do not, and save a wake-up.
pub(super) fn get_submission_flags(file: &std::fs::File) -> io::Result<squeue::Flags> {
    Ok(match rustix::fs::fstatfs(file)?.f_type {
        libc::EXT4_SUPER_MAGIC | libc::XFS_SUPER_MAGIC => squeue::Flags::empty(),
        _ => squeue::Flags::ASYNC,
    })
}

/// A write to a file ends early when the disk is full.
fn check_written_length(length: usize, data: &[u8]) -> io::Result<()> {
    if length == data.len() { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
}

pub(super) fn write_blocking(file: &std::fs::File, position: u64, data: &[u8]) -> io::Result<()> {
    let length =
        rustix::io::pwritev2(file, &[IoSlice::new(data)], position, ReadWriteFlags::DSYNC)?;
    check_written_length(length, data)
}

/// A ring with no operation in flight.
pub(super) struct Ring(AsyncFd<IoUring>);

impl Ring {
    /// Returns `None` if io_uring is unavailable, or the process lacks a descriptor or memory for it.
    pub fn create() -> Option<Self> {
        let ring = IS_IO_URING_AVAILABLE.then(|| IoUring::new(1).ok())??;
        // SAFETY: the ring owns its descriptor, and never replaces it.
        unsafe { AsyncFd::register_with_interest(ring, Interest::READABLE) }.ok().map(Self)
    }

    /// Returns the ring for the next write.
    pub async fn write_durably(
        mut self,
        file: &std::fs::File,
        flags: squeue::Flags,
        position: u64,
        data: Bytes,
    ) -> io::Result<Self> {
        let length = u32::try_from(data.len()).map_err(io::Error::other)?;
        // If this future is dropped, the kernel may still read the buffer.
        let data = ManuallyDrop::new(data);
        let write = opcode::Write::new(types::Fd(file.as_raw_fd()), data.as_ptr(), length);
        let entry = write.offset(position).rw_flags(libc::RWF_DSYNC).build().flags(flags);
        // SAFETY: `data` is not freed before the write's completion.
        unsafe { self.0.get_mut().submission().push(&entry) }.map_err(io::Error::other)?;
        while let Err(error) = self.0.get_ref().submit() {
            if error.kind() != io::ErrorKind::Interrupted {
                return Err(error);
            }
        }
        let result = loop {
            let mut guard = self.0.readable_mut().await?;
            guard.clear_ready();
            if let Some(completion) = guard.get_inner_mut().completion().next() {
                break completion.result();
            }
        };
        let data = ManuallyDrop::into_inner(data);
        let length = usize::try_from(result).map_err(|_| io::Error::from_raw_os_error(-result))?;
        check_written_length(length, &data).map(|()| self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_for_an_unknown_file_system_run_on_a_kernel_worker() {
        let file = std::fs::File::open("/proc/self/status").unwrap();
        assert_eq!(get_submission_flags(&file).unwrap(), squeue::Flags::ASYNC);
    }
}
