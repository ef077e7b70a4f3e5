//! Direct reads through io_uring, which saves the two hand-offs to and from a blocking thread. Each
//! thread submits to a ring of its own, and a task of its pool takes the completions.

use std::cell::RefCell;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::sync::{Arc, Mutex, Weak};

use io_uring::{IoUring, opcode, squeue, types};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::oneshot;

use super::durable_write::IS_IO_URING_AVAILABLE;
use super::read_buffers::ReadBuffer;
use crate::HashMap;

const MAX_PENDING_READ_COUNT: u32 = 64;

thread_local! {
    /// Its task owns it, so it ends with that task's runtime.
    static THREAD_RING: RefCell<Weak<Mutex<ReadRing>>> = const { RefCell::new(Weak::new()) };
}

/// Everything that the kernel uses until the completion, which can follow the reader's cancellation.
struct PendingRead {
    _file: Arc<File>,
    buffers: Vec<ReadBuffer>,
    vectors: Vec<libc::iovec>,
    sender: oneshot::Sender<Vec<ReadBuffer>>,
}

// SAFETY: the vectors point into the buffers, which the same value owns.
unsafe impl Send for PendingRead {}

struct ReadRing {
    ring: IoUring,
    pending: HashMap<u64, PendingRead>,
    next_read_id: u64,
}

impl ReadRing {
    fn start() -> Option<Arc<Mutex<Self>>> {
        let ring = IS_IO_URING_AVAILABLE.then(|| IoUring::new(MAX_PENDING_READ_COUNT).ok())??;
        // SAFETY: the task drops the registration before the ring, which owns the descriptor.
        let events =
            unsafe { AsyncFd::register_with_interest(ring.as_raw_fd(), Interest::READABLE) }
                .ok()?;
        let ring =
            Arc::new(Mutex::new(Self { ring, pending: HashMap::default(), next_read_id: 0 }));
        let state = (events, ring.clone());
        tokio::spawn(async move {
            let state = state;
            while let Ok(mut guard) = state.0.readable().await {
                guard.clear_ready();
                state.1.lock().expect("no holder panics").finish_reads();
            }
        });
        Some(ring)
    }

    fn submit_read(
        &mut self,
        file: &Arc<File>,
        flags: squeue::Flags,
        position: u64,
        mut buffers: Vec<ReadBuffer>,
    ) -> Option<oneshot::Receiver<Vec<ReadBuffer>>> {
        if self.pending.len() >= MAX_PENDING_READ_COUNT as usize {
            return None;
        }
        let vectors = Vec::from_iter(buffers.iter_mut().map(AsMut::as_mut).map(|bytes| {
            libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: bytes.len() }
        }));
        self.next_read_id += 1;
        let read =
            opcode::Readv::new(types::Fd(file.as_raw_fd()), vectors.as_ptr(), vectors.len() as u32);
        let entry = read.offset(position).build().flags(flags).user_data(self.next_read_id);
        // SAFETY: `pending` keeps the file, the vectors and the buffers until the completion.
        unsafe { self.ring.submission().push(&entry) }.ok()?;
        let (sender, receiver) = oneshot::channel();
        self.pending.insert(
            self.next_read_id,
            PendingRead { _file: file.clone(), buffers, vectors, sender },
        );
        // An entry that the kernel has not taken waits for the next read, so its reader must not wait.
        (self.ring.submit().is_ok() && self.ring.submission().is_empty()).then_some(receiver)
    }

    fn finish_reads(&mut self) {
        for completion in self.ring.completion() {
            let read = self.pending.remove(&completion.user_data()).expect("the read is pending");
            let length = read.vectors.iter().map(|vector| vector.iov_len).sum();
            if usize::try_from(completion.result()) == Ok(length) {
                let _ = read.sender.send(read.buffers);
            }
        }
    }
}

impl Drop for ReadRing {
    /// The kernel may still write to the buffers.
    fn drop(&mut self) {
        self.pending.drain().for_each(|(_, read)| std::mem::forget((read.buffers, read.vectors)));
    }
}

/// Fills `buffers` from `position`. Returns `None` without io_uring, and if the read fails or is short.
pub(super) async fn read_through_ring(
    file: &Arc<File>,
    flags: squeue::Flags,
    position: u64,
    buffers: Vec<ReadBuffer>,
) -> Option<Vec<ReadBuffer>> {
    let ring = THREAD_RING.with_borrow_mut(|current| {
        current
            .upgrade()
            .or_else(|| ReadRing::start().inspect(|ring| *current = Arc::downgrade(ring)))
    })?;
    let completion =
        ring.lock().expect("no holder panics").submit_read(file, flags, position, buffers)?;
    drop(ring);
    completion.await.ok()
}
