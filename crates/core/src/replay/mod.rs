//! The replay nodes: their committed set, and which of them serves each partition and group.

mod routing;
mod set;

pub use self::routing::ReplayRouter;
pub use self::set::{ReplayAddresses, ReplayCommand, ReplayNode, ReplaySet};
