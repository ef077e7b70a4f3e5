//! The checks of a node's settings.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::ops::RangeInclusive;

use super::{HOUR_MS, NODE_ID_RANGE, NodeConfig, PROTOCOL_VERSION_RANGE};
use crate::address::{check_connectable, is_loopback_host, parse_address};

/// The upper limits keep conversions to bytes and additions to a clock far from overflow.
const MAX_SIZE_MB: u64 = 1 << 40;
const MAX_DURATION_MS: u64 = 100 * 365 * 24 * HOUR_MS;

impl NodeConfig {
    /// Returns an error that names the first invalid setting.
    pub fn validate(&self) -> Result<(), String> {
        self.validate_numbers()?;
        self.validate_addresses()?;
        self.validate_role()?;
        self.validate_initial_nodes()?;
        self.validate_seeds()?;
        self.validate_object_store()?;
        self.validate_security()?;
        let is_empty_by_key = [
            ("cluster_id", self.cluster_id.is_empty()),
            ("data_dir", self.data_dir.as_os_str().is_empty()),
            ("rack", self.rack.as_deref() == Some("")),
        ];
        match is_empty_by_key.iter().find(|(_, is_empty)| *is_empty) {
            Some((key, _)) => Err(format!("{key} must not be empty")),
            None => Ok(()),
        }
    }

    fn validate_numbers(&self) -> Result<(), String> {
        check_range("node_id", self.node_id, NODE_ID_RANGE)?;
        check_range("memory_limit_mb", self.memory_limit_mb, 32..=MAX_SIZE_MB)?;
        check_range("disk_limit_mb", self.disk_limit_mb, 1..=MAX_SIZE_MB)?;
        check_range("production_threads", self.production_threads, 1..=1024)?;
        check_range("fork_threads", self.fork_threads, 1..=1024)?;
        check_range("max_broker_ids_per_node", self.max_broker_ids_per_node, 1..=8)?;
        check_range("initial_shard_count", self.initial_shard_count, 1..=32_768)?;
        check_range("segment_size_kb", self.segment_size_kb, 1..=1 << 20)?;
        check_range("wal_file_size_kb", self.wal_file_size_kb, 16..=1 << 20)?;
        check_range("blob_min_batch_bytes", self.blob_min_batch_bytes, 64..=1 << 30)?;
        check_range("blob_min_rate_mb_s", self.blob_min_rate_mb_s, 0..=1 << 20)?;
        check_range("election_timeout_ms", self.election_timeout_ms, 50..=600_000)?;
        check_range("max_protocol_version", self.max_protocol_version, PROTOCOL_VERSION_RANGE)?;
        let session_timeout_ms = self.group_consumer_session_timeout_ms;
        check_range("group_consumer_session_timeout_ms", session_timeout_ms, 1_000..=HOUR_MS / 2)?;
        check_range(
            "group_consumer_heartbeat_interval_ms",
            self.group_consumer_heartbeat_interval_ms,
            10..=session_timeout_ms / 2,
        )?;
        check_range("rebuild_timeout_ms", self.rebuild_timeout_ms, 1000..=MAX_DURATION_MS)?;
        check_range("max_fork_delay_us", self.max_fork_delay_us, 1..=1_000_000)?;
        check_range("move_rate_mb", self.move_rate_mb, 1..=1 << 20)?;
        check_range("load_window_ms", self.load_window_ms, 1000..=MAX_DURATION_MS)?;
        check_range("max_connections", self.max_connections, 16..=1 << 30)?;
        check_range(
            "connection_idle_timeout_ms",
            self.connection_idle_timeout_ms,
            1000..=MAX_DURATION_MS,
        )?;
        check_range("max_fork_lease_ms", self.max_fork_lease_ms, 1..=MAX_DURATION_MS as i64)?;
        check_range("erasure_deadline_ms", self.erasure_deadline_ms, 1000..=MAX_DURATION_MS)?;
        check_range("scrub_interval_ms", self.scrub_interval_ms, 1..=MAX_DURATION_MS)
    }

    /// Each listener's setting and address.
    fn list_listeners(&self) -> [(&'static str, &String); 3] {
        [
            ("kafka_address", &self.kafka_address),
            ("peer_address", &self.peer_address),
            ("http_address", &self.http_address),
        ]
    }

    fn validate_addresses(&self) -> Result<(), String> {
        let listeners = self.list_listeners();
        for (index, (key, address)) in listeners.iter().enumerate() {
            parse_address(address).map_err(|error| format!("{key}: {error}"))?;
            if let Some((other_key, _)) =
                listeners[..index].iter().find(|(_, other)| other == address)
            {
                return Err(format!("{other_key} and {key} are both {address}"));
            }
        }
        match &self.advertised_kafka_address {
            Some(address) => check_connectable(address)
                .map_err(|error| format!("advertised_kafka_address: {error}")),
            None => check_connectable(&self.kafka_address)
                .map_err(|error| format!("kafka_address: {error}; set advertised_kafka_address")),
        }
    }

    fn validate_role(&self) -> Result<(), String> {
        if self.is_replay_node() && !self.initial_nodes.is_empty() {
            return Err("initial_nodes must be empty with role=replay: a replay node forms no \
                        cluster, and joins one through seed_addresses"
                .into());
        }
        if self.is_replay_node() && self.seed_addresses.is_empty() {
            return Err(
                "role=replay needs seed_addresses: the peer addresses of storage nodes".into()
            );
        }
        Ok(())
    }

    fn validate_object_store(&self) -> Result<(), String> {
        check_range(
            "object_deletion_delay_ms",
            self.object_deletion_delay_ms,
            0..=MAX_DURATION_MS,
        )?;
        check_range("object_manifest_chunks", self.object_manifest_chunks, 2..=1024)?;
        check_range("local_retention_ms", self.local_retention_ms, -1..=MAX_DURATION_MS as i64)?;
        self.object_store_url.as_deref().map_or(Ok(()), Self::check_object_store_url)
    }

    pub fn check_object_store_url(url: &str) -> Result<(), String> {
        // The message omits such a URL, which can hold a secret.
        if url.contains(['@', '?', '#']) {
            return Err("object_store_url must not contain @, ? or #: the endpoint and the \
                        credentials come from the AWS_* environment variables"
                .into());
        }
        let is_name_character = |c: char| c.is_ascii_alphanumeric() || "._-".contains(c);
        let path = match url.split_once("://") {
            Some(("s3", path)) if path.chars().take_while(|&c| c != '/').all(is_name_character) => {
                path
            }
            Some(("file", path)) => path.strip_prefix('/').unwrap_or_default(),
            _ => "",
        };
        let mut components = path.strip_suffix('/').unwrap_or(path).split('/');
        if components.any(|name| matches!(name, "" | "." | "..") || name.contains(char::is_control))
        {
            return Err(format!(
                "object_store_url must be s3://BUCKET/PREFIX or file:///DIRECTORY, but is {url:?}"
            ));
        }
        Ok(())
    }

    fn validate_seeds(&self) -> Result<(), String> {
        for address in &self.seed_addresses {
            check_connectable(address).map_err(|error| format!("seed_addresses: {error}"))?;
        }
        match &self.advertised_peer_address {
            Some(address) => check_connectable(address)
                .map_err(|error| format!("advertised_peer_address: {error}")),
            None if self.seed_addresses.is_empty() => Ok(()),
            None => check_connectable(self.get_advertised_peer_address())
                .map_err(|error| format!("peer_address: {error}; set advertised_peer_address")),
        }
    }

    fn validate_initial_nodes(&self) -> Result<(), String> {
        let mut node_ids = BTreeSet::new();
        let mut addresses = BTreeSet::new();
        for node in &self.initial_nodes {
            check_range("a node ID in initial_nodes", node.node_id, NODE_ID_RANGE)?;
            check_connectable(&node.peer_address)
                .map_err(|error| format!("initial_nodes: {error}"))?;
            if !node_ids.insert(node.node_id) {
                return Err(format!("initial_nodes has node {} twice", node.node_id));
            }
            if !addresses.insert(&node.peer_address) {
                return Err(format!("initial_nodes has the address {} twice", node.peer_address));
            }
        }
        if !node_ids.is_empty() && !node_ids.contains(&self.node_id) {
            return Err(format!("node_id {} is not in initial_nodes", self.node_id));
        }
        Ok(())
    }

    fn validate_security(&self) -> Result<(), String> {
        let tls_files = [&self.tls_certificate_file, &self.tls_key_file, &self.tls_ca_file];
        let has_tls = tls_files.iter().all(|file| file.is_some());
        if !has_tls && tls_files.iter().any(|file| file.is_some()) {
            return Err(
                "tls_certificate_file, tls_key_file and tls_ca_file must be set together".into()
            );
        }
        if self.insecure || (has_tls && self.is_authentication_required()) {
            return Ok(());
        }
        let is_exposed = |(_, address): &(_, &String)| {
            !parse_address(address).is_ok_and(|(host, _)| is_loopback_host(host))
        };
        match self.list_listeners().into_iter().find(is_exposed) {
            Some((key, address)) => Err(format!(
                "{key} {address} is not on loopback, which takes admin_password_hash and the tls_* files: \
                 run `forklog security init`, or set insecure=true to trust everyone on the network"
            )),
            None => Ok(()),
        }
    }
}

fn check_range<T: PartialOrd + Display>(
    key: &str,
    value: impl Into<Option<T>>,
    range: RangeInclusive<T>,
) -> Result<(), String> {
    match value.into() {
        Some(value) if !range.contains(&value) => {
            Err(format!("{key} must be from {} to {}, but is {value}", range.start(), range.end()))
        }
        _ => Ok(()),
    }
}
