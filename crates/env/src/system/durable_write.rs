//! The ways to make a WAL commit durable, selected by the variable `FORKLOG_WAL_IO` for comparison.
//! The default is `fdatasync`; the others are off until they show a gain. See `journal/wal-io.md`.

use std::io::{self, IoSlice};
use std::mem::ManuallyDrop;
use std::os::fd::AsRawFd;
use std::sync::{Arc, LazyLock, Mutex};

use bytes::Bytes;
use io_uring::{IoUring, opcode, squeue, types};
use rustix::io::ReadWriteFlags;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum WalIo {
    /// `pwrite` and `fdatasync` on the WAL's thread.
    Fdatasync,
    /// One `pwritev2` with `RWF_DSYNC` on the WAL's thread.
    Dsync,
    /// The Raft host's thread submits a write and a linked sync.
    UringLinked,
    /// The Raft host's thread submits writes with `RWF_DSYNC`. With two in flight, recovery takes a
    /// torn commit that precedes a complete one for corruption.
    UringDsync { depth: usize },
}

pub(super) static WAL_IO: LazyLock<WalIo> =
    LazyLock::new(|| match std::env::var("FORKLOG_WAL_IO").as_deref() {
        Ok("dsync") => WalIo::Dsync,
        Ok("uring-linked") => WalIo::UringLinked,
        Ok("uring-dsync") => WalIo::UringDsync { depth: 1 },
        Ok("uring-dsync-2") => WalIo::UringDsync { depth: 2 },
        _ => WalIo::Fdatasync,
    });

pub(super) fn check_written_length(length: usize, data: &[u8]) -> io::Result<()> {
    if length == data.len() { Ok(()) } else { Err(io::ErrorKind::WriteZero.into()) }
}

pub(super) fn write_with_dsync(file: &std::fs::File, position: u64, data: &[u8]) -> io::Result<()> {
    let length =
        rustix::io::pwritev2(file, &[IoSlice::new(data)], position, ReadWriteFlags::DSYNC)?;
    check_written_length(length, data)
}

/// The idle rings of one file. Each write in flight has one to itself.
#[derive(Default)]
pub(super) struct Rings(Mutex<Vec<AsyncFd<IoUring>>>);

impl Rings {
    pub async fn write_durably(
        &self,
        file: &Arc<std::fs::File>,
        position: u64,
        data: Bytes,
    ) -> io::Result<()> {
        let idle_ring = self.0.lock().expect("no holder panics").pop();
        let mut ring = match idle_ring {
            Some(ring) => ring,
            // SAFETY: the ring owns its descriptor, and never replaces it.
            None => unsafe {
                AsyncFd::register_with_interest(IoUring::new(2)?, Interest::READABLE)?
            },
        };
        // If this future is dropped, the kernel may still read the buffer.
        let data = ManuallyDrop::new(data);
        let descriptor = types::Fd(file.as_raw_fd());
        let write =
            opcode::Write::new(descriptor, data.as_ptr(), data.len() as u32).offset(position);
        let entries = if *WAL_IO == WalIo::UringLinked {
            let sync = opcode::Fsync::new(descriptor).flags(types::FsyncFlags::DATASYNC);
            vec![write.build().flags(squeue::Flags::IO_LINK), sync.build()]
        } else {
            vec![write.rw_flags(libc::RWF_DSYNC).build()]
        };
        // SAFETY: `data` is not freed before the write's completion.
        unsafe { ring.get_mut().submission().push_multiple(&entries) }.map_err(io::Error::other)?;
        ring.get_ref().submit()?;
        let mut results = Vec::new();
        while results.len() < entries.len() {
            let mut guard = ring.readable_mut().await?;
            guard.clear_ready();
            results.extend(guard.get_inner_mut().completion().map(|entry| entry.result()));
        }
        self.0.lock().expect("no holder panics").push(ring);
        let data = ManuallyDrop::into_inner(data);
        match results.iter().find(|result| **result < 0) {
            Some(result) => Err(io::Error::from_raw_os_error(-result)),
            None => check_written_length(results[0] as usize, &data),
        }
    }
}
