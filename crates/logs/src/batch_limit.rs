//! The size limit of a log's batches, which every path that appends checks.

use forklog_api::MAX_MESSAGE_BYTES;
use forklog_cluster::{RequestError, Result};
use forklog_kafka::protocol::ResponseError;

use crate::target::Target;

/// The default and the highest value of `max.message.bytes`.
pub const MAX_BATCH_BYTES: u32 = 16 << 20;

/// A fork's entry shares a group commit with production, so it has Kafka's default limit.
const MAX_FORK_BATCH_BYTES: usize = 1_048_588;

impl Target {
    pub fn get_max_batch_size(&self) -> usize {
        match self {
            Self::Topic(topic) => topic.config.max_batch_bytes.unwrap_or(MAX_BATCH_BYTES) as usize,
            Self::Fork { descriptor, .. } => {
                let config = descriptor.configs.iter().find(|(name, _)| name == MAX_MESSAGE_BYTES);
                let max_size = config.and_then(|(_, value)| value.parse().ok());
                max_size.unwrap_or(usize::MAX).min(MAX_FORK_BATCH_BYTES)
            }
        }
    }

    /// For the batches of several partitions that one shard appends atomically.
    pub fn check_entry_size(&self, size: usize) -> Result<()> {
        if self.is_fork() && size > MAX_FORK_BATCH_BYTES {
            let message = format!(
                "the records for one shard have {size} bytes, above a fork's limit of {MAX_FORK_BATCH_BYTES}; append fewer at a time"
            );
            return Err(RequestError::new(ResponseError::MessageTooLarge, message));
        }
        Ok(())
    }

    pub fn check_batch_size(&self, batch: &[u8]) -> Result<()> {
        let (size, max_size) = (batch.len(), self.get_max_batch_size());
        if size > max_size {
            let message = format!(
                "the batch has {size} bytes, above the limit of {max_size} ({MAX_MESSAGE_BYTES})"
            );
            return Err(RequestError::new(ResponseError::MessageTooLarge, message));
        }
        Ok(())
    }
}
