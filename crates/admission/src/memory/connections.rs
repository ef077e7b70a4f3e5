//! Accounts for the state of fork connections, which grows with a backlog of fork work.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::limit::Memory;

/// The task, the stream and their buffers.
const CONNECTION_BYTES: u64 = 16 << 10;
/// One partition of a fetch session, with its prefix and the plan of a read.
pub const SESSION_PARTITION_BYTES: u64 = 512;
/// A fetch session of this size needs no room of its own, so wide ones do not delay ordinary consumers.
pub const MAX_UNRESERVED_PARTITIONS: usize = 256;

/// One connection's part of the estimate, until it is dropped.
pub struct ConnectionMemory {
    memory: Arc<Memory>,
    byte_count: u64,
}

impl ConnectionMemory {
    pub fn new(memory: Arc<Memory>) -> Self {
        Self { memory, byte_count: 0 }
    }

    /// Fork connections can pass their budget while the caches can shrink for them. Once the memory is
    /// exhausted they can only grow within it, which lets agents read and drop forks if metadata is
    /// the cause.
    pub fn reserve_partitions(&mut self, partition_count: usize) -> Result<(), String> {
        let byte_count = CONNECTION_BYTES + partition_count as u64 * SESSION_PARTITION_BYTES;
        if byte_count <= self.byte_count {
            return Ok(());
        }
        let added_bytes = byte_count - std::mem::replace(&mut self.byte_count, byte_count);
        let (memory, budget) = (&self.memory, self.memory.budget.fork_connections);
        let total_bytes =
            memory.fork_connection_bytes.fetch_add(added_bytes, Relaxed) + added_bytes;
        let max_bytes = memory.budget.max_fork_connections;
        if partition_count > MAX_UNRESERVED_PARTITIONS && total_bytes > max_bytes {
            return Err(format!(
                "a fetch of {partition_count} partitions takes fork connections to {total_bytes} bytes, \
                 above their largest share of memory_limit_mb, which is {max_bytes} bytes"
            ));
        }
        if memory.is_exhausted() && total_bytes > budget {
            return Err(format!(
                "the memory is exhausted, and fork connections take {total_bytes} bytes, above their \
                 share of memory_limit_mb, which is {budget} bytes"
            ));
        }
        Ok(())
    }
}

impl Drop for ConnectionMemory {
    fn drop(&mut self) {
        self.memory.fork_connection_bytes.fetch_sub(self.byte_count, Relaxed);
    }
}
