//! A consumer group's offset, as a branch or a branch point copies it.

use forklog_encoding::wire_format;
use forklog_groups::PartitionId;

/// Without metadata, it has the encoding of the pair of its other fields.
#[wire_format]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CopiedOffset {
    pub partition: PartitionId,
    pub offset: i64,
    /// Empty without `Feature::CompleteCopiedOffsets`.
    #[tag(225)]
    pub metadata: String,
    /// The stored epoch, in a response to `ListGroupOffsets` with `includes_epochs`. The catalog has none.
    #[tag(461)]
    pub leader_epoch: Option<i32>,
}

impl CopiedOffset {
    pub fn new(partition: PartitionId, offset: i64) -> Self {
        Self { partition, offset, metadata: String::new(), leader_epoch: None }
    }
}
