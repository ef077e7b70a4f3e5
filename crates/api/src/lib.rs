//! The types that a node shares with its tools: node settings, administration requests, topic
//! config names and their value formats, and the description of a local cluster.

mod address;
mod admin;
mod cluster_file;
mod deprecated_names;
mod generated_names;
mod json_only;
mod json_size;
mod link;
mod node_config;
mod partitioner;
mod record;
mod time;
mod topic_config;

pub use address::*;
pub use admin::*;
pub use cluster_file::*;
pub use generated_names::*;
pub use json_size::*;
pub use link::*;
pub use node_config::*;
pub use partitioner::*;
pub use record::*;
pub use time::*;
pub use topic_config::*;
