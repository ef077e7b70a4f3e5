//! A thread that writes each buffer durably to a recycled file.

use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::mpsc::{Receiver, Sender, channel};

use mio::Waker;

const BLOCK_BYTES: usize = 4096;
const MAX_WRITE_BYTES: usize = 4 << 20;

pub struct Wal {
    pub writes: Sender<Vec<u8>>,
    /// One for each write, when it is durable.
    pub results: Receiver<io::Result<()>>,
}

/// First fills the file to `file_bytes`, so that no later write allocates blocks.
pub fn start_wal(path: &Path, file_bytes: usize, waker: Waker) -> io::Result<Wal> {
    let flags = libc::O_DIRECT | libc::O_DSYNC;
    let file = std::fs::File::options()
        .create(true)
        .truncate(false)
        .write(true)
        .custom_flags(flags)
        .open(path)?;
    let memory = vec![1u8; MAX_WRITE_BYTES + BLOCK_BYTES].leak();
    let start = memory.as_ptr().align_offset(BLOCK_BYTES);
    let aligned = &mut memory[start..start + MAX_WRITE_BYTES];
    for offset in (file.metadata()?.len()..file_bytes as u64).step_by(MAX_WRITE_BYTES) {
        file.write_all_at(aligned, offset)?;
    }
    let (writes, write_receiver) = channel::<Vec<u8>>();
    let (result_sender, results) = channel();
    std::thread::spawn(move || {
        let mut offset = 0;
        for bytes in write_receiver {
            let result = bytes.chunks(MAX_WRITE_BYTES).try_for_each(|chunk| {
                let length = chunk.len().next_multiple_of(BLOCK_BYTES);
                aligned[..chunk.len()].copy_from_slice(chunk);
                file.write_all_at(&aligned[..length], offset as u64)?;
                offset = (offset + length) % (file_bytes - MAX_WRITE_BYTES);
                Ok(())
            });
            if result_sender.send(result).is_err() || waker.wake().is_err() {
                return;
            }
        }
    });
    Ok(Wal { writes, results })
}
