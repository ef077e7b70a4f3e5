//! The files in a local cluster's directory.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail};
use forklog_api::{
    CLUSTER_FILE_NAME, CLUSTER_MAP_FILE_NAME, ClusterFile, ClusterFileNode,
    FORMATION_REQUEST_FILE_NAME, NodeConfig,
};

/// A cluster's directory, locked against other launchers.
pub(crate) struct ClusterDirectory {
    pub(crate) path: PathBuf,
    _lock: File,
}

impl ClusterDirectory {
    pub(crate) fn open(
        path: &Path,
        node_count: u16,
        replay_node_count: u16,
    ) -> anyhow::Result<Self> {
        let format_context = || format!("cannot open the directory {}", path.display());
        fs::create_dir_all(path).with_context(format_context)?;
        let path = fs::canonicalize(path).with_context(format_context)?;
        let lock = File::open(&path).with_context(format_context)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!("the directory {} is in use by another cluster", path.display())
            }
            result => result.with_context(format_context)?,
        }
        if let Some(existing_count) = read_node_count(&path)?
            && existing_count != node_count
        {
            bail!(
                "the directory {} holds a cluster of {existing_count} nodes, not {node_count}",
                path.display()
            );
        }
        let existing_count = read_replay_node_count(&path);
        if replay_node_count < existing_count {
            bail!(
                "the directory {} holds a cluster with {existing_count} replay nodes, not {replay_node_count}",
                path.display()
            );
        }
        let directory = Self { path, _lock: lock };
        directory.remove_cluster_file();
        Ok(directory)
    }

    /// Returns the path of the file.
    pub(crate) fn write_node_config(&self, config: &NodeConfig) -> anyhow::Result<PathBuf> {
        let path = get_config_path(&self.path, config.node_id);
        replace_file(&path, &config.to_toml().map_err(|error| anyhow!(error))?)?;
        Ok(path)
    }

    pub(crate) fn write_cluster_file(&self, description: &ClusterFile) -> anyhow::Result<()> {
        let content = serde_json::to_string_pretty(description)? + "\n";
        replace_file(&self.path.join(CLUSTER_FILE_NAME), &content)
    }

    /// Scripts wait for the file to exist, so it must not describe a stopped cluster.
    pub(crate) fn remove_cluster_file(&self) {
        let _ = fs::remove_file(self.path.join(CLUSTER_FILE_NAME));
    }
}

/// Makes the next start of `nodes` form a cluster, unless one of them is in a cluster.
pub(crate) fn request_formation(nodes: &[ClusterFileNode]) -> anyhow::Result<()> {
    if nodes.iter().any(|node| node.data_dir.join(CLUSTER_MAP_FILE_NAME).exists()) {
        return Ok(());
    }
    nodes.iter().try_for_each(|ClusterFileNode { data_dir, .. }| {
        fs::create_dir_all(data_dir)
            .and_then(|()| fs::write(data_dir.join(FORMATION_REQUEST_FILE_NAME), ""))
            .with_context(|| format!("cannot write to {}", data_dir.display()))
    })
}

/// Returns the node count of the cluster in `directory`, or `None` if it holds no cluster.
pub fn read_node_count(directory: &Path) -> anyhow::Result<Option<u16>> {
    let path = get_config_path(directory, 1);
    let text = match fs::read_to_string(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let config =
        NodeConfig::from_toml(&text).map_err(|error| anyhow!("{}: {error}", path.display()))?;
    Ok(Some(config.get_initial_nodes().len().try_into()?))
}

/// Returns the number of replay nodes that the cluster in `directory` was last started with.
pub fn read_replay_node_count(directory: &Path) -> u16 {
    let read_config = |node_id| {
        NodeConfig::from_toml(&fs::read_to_string(get_config_path(directory, node_id)).ok()?).ok()
    };
    (1..).map_while(read_config).filter(NodeConfig::is_replay_node).count() as u16
}

fn get_config_path(directory: &Path, node_id: u32) -> PathBuf {
    directory.join(format!("node-{node_id}.toml"))
}

fn replace_file(path: &Path, content: &str) -> anyhow::Result<()> {
    let temporary_path = path.with_added_extension("tmp");
    fs::write(&temporary_path, content)
        .and_then(|()| fs::rename(&temporary_path, path))
        .with_context(|| format!("cannot write {}", path.display()))
}
