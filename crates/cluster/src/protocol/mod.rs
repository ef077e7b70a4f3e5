//! The requests that nodes send each other. Each request type names its response type.
//!
//! To add one, give it an unused number in its service's `define_requests!`, and answer it with
//! [`respond`] in that service's dispatch. Send it only once the cluster supports its `Feature`.

mod controller;
mod descriptor_leases;
mod disk_forecast;
mod filter;
mod fork_uses;
mod health;
mod membership;
mod node;
mod objects;
mod promotion;
mod records;
mod replay_nodes;
mod resolution;
mod shard_caches;
mod shards;
mod transactions;
mod typing;

pub use self::controller::*;
pub use self::descriptor_leases::*;
pub use self::disk_forecast::*;
pub use self::filter::*;
pub use self::fork_uses::*;
pub use self::health::*;
pub use self::membership::*;
pub use self::node::*;
pub use self::objects::*;
pub use self::promotion::*;
pub use self::records::*;
pub use self::replay_nodes::*;
pub use self::resolution::*;
pub use self::shard_caches::*;
pub use self::shards::*;
pub use self::transactions::*;
pub use self::typing::*;
