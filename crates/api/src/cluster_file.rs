//! The description of a running local cluster.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::NodeRole;

/// The name of the [`ClusterFile`] in a local cluster's directory.
pub const CLUSTER_FILE_NAME: &str = "cluster.json";
/// The file that a node has in its `data_dir` once it is in a cluster.
pub const CLUSTER_MAP_FILE_NAME: &str = "cluster-map";
/// An empty file in `data_dir`, with which a launcher requests what `forklog cluster init` does,
/// without a credential. The node removes it when it starts.
pub const FORMATION_REQUEST_FILE_NAME: &str = "formation-request";

/// The content of `cluster.json`, which is written once every node is ready.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterFile {
    /// The storage nodes' Kafka addresses, separated by commas.
    pub bootstrap_servers: String,
    /// The replay nodes' Kafka addresses, or without any the storage nodes'.
    #[serde(default)]
    pub agent_bootstrap_servers: String,
    /// The storage nodes, and then the replay nodes.
    pub nodes: Vec<ClusterFileNode>,
    /// Present in a cluster with TLS: the certificate authority.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ca_file: Option<PathBuf>,
    /// Present in a cluster that requires authentication: a file with the administrator's token.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub admin_token_file: Option<PathBuf>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterFileNode {
    /// Also the Kafka broker ID.
    pub node_id: u32,
    #[serde(default)]
    pub role: NodeRole,
    pub pid: u32,
    pub kafka_address: String,
    pub http_address: String,
    pub data_dir: PathBuf,
    /// The program and arguments that restart the node, also after `data_dir` was erased.
    pub command: Vec<String>,
}
