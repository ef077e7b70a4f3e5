//! The types that a node shares with its tools: node settings, administration requests, topic
//! config names and their value formats, and the description of a local cluster.

mod admin;
mod cluster_file;
mod node_config;
mod record;
mod security_config;
mod settings;
mod time;
mod topic_config;

pub use admin::*;
pub use cluster_file::*;
pub use node_config::*;
pub use record::*;
pub use security_config::*;
pub use settings::*;
pub use time::*;
pub use topic_config::*;
