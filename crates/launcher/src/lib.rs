//! Runs a cluster on loopback, one process a node. All calls block.
//!
//! ```no_run
//! use forklog_launcher::{ClusterOptions, LocalCluster};
//!
//! let mut options = ClusterOptions::new("cluster-directory", 3);
//! options.settings.push("memory_limit_mb=128".into());
//! let mut cluster = LocalCluster::start(&options)?;
//! println!("{}", cluster.get_bootstrap_servers());
//! cluster.kill_node(2)?;
//! cluster.restart_node(2)?;
//! cluster.wait_until_ready()?;
//! cluster.stop();
//! # anyhow::Ok(())
//! ```

mod cluster;
mod directory;
mod http;
mod options;
mod ports;
mod process;
mod security_files;
mod termination;

pub use cluster::{LocalCluster, NodeExit};
pub use directory::{read_node_count, read_replay_node_count};
pub use http::{create_http_agent, fetch_http};
pub use options::{ClusterOptions, NodeCustomizer, get_node_core_count};
pub use ports::{PortRange, PortSelection};
pub use rustix::process::Signal;
pub use security_files::SecurityFiles;
pub use termination::listen_for_termination;
