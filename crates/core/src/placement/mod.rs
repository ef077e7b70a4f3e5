//! Which shard holds each partition, with the tails of all its forks, and each coordinator key.

mod initial;
mod table;

pub use self::initial::Placement;
pub use self::table::{ShardSplit, ShardTable};
