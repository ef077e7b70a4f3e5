//! Which shard holds each partition, with the tails of all its forks, and each coordinator key.

mod blocks;
mod growth;
mod initial;
mod table;

pub(crate) use self::growth::create_split;
pub use self::growth::{Growth, SplitProposal};
pub use self::initial::Placement;
pub use self::table::{ShardSplit, ShardTable};
