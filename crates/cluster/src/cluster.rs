//! One node's knowledge of the cluster, and its connections to the other nodes.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use arc_swap::ArcSwap;
use forklog_api::{
    CONFIG_ADMIN_NAME, Grants, NodeConfig, PROTOCOL_VERSION_RANGE, Quotas, Role, Secret,
    UserSettings,
};
use forklog_core::catalog::{ClusterMap, User};
use forklog_env::Environment;
use forklog_replication::{Dialer, LocalProcess, ProcessIdentity, RpcHandler, VersionRange};
use forklog_security::NodeTls;
use forklog_storage::SlowStoreReads;
use prometheus_client::metrics::counter::Counter;
use tokio::time::Instant;

use crate::error::{RequestError, Result};
use crate::gossip::Gossip;
use crate::lookup_history::LookupHistory;
use crate::map_freshness::FreshnessState;
use crate::metadata_history::MetadataHistory;
use crate::node_files::{is_stored_map_unconfirmed, load_cluster_uid, load_map};
use crate::peers::Peers;
use crate::producer_history::ProducerHistory;
use crate::view::NodeReport;

/// The services that run on this node. It answers the requests that the node sends to itself.
pub trait LocalNode: RpcHandler {
    /// Adds the state of the node's replicas, disk and memory to `report`.
    fn complete_report(&self, report: &mut NodeReport);
}

pub struct Cluster {
    pub environment: Environment,
    pub config: NodeConfig,
    /// The cached map, which can be old: see [`Self::read_map`].
    pub map: ArcSwap<ClusterMap>,
    pub gossip: Gossip,
    pub peers: Peers,
    pub slow_store_reads: SlowStoreReads,
    /// When this node has aborted a transaction in one of its groups.
    pub group_aborts: forklog_groups::RequestHistory,
    /// The user of `admin_password_hash`, who is not in the catalog.
    pub(crate) config_admin: Option<Arc<User>>,
    pub(crate) gained_leaderships: Counter,
    /// See [`Self::get_claiming_cluster_uid`]. It is 0 for none.
    pub(crate) claiming_cluster_uid: AtomicU64,
    /// A time since boot.
    pub(crate) start_time: Duration,
    pub(crate) metadata_history: MetadataHistory,
    pub(crate) lookup_history: LookupHistory,
    pub(crate) producer_history: ProducerHistory,
    pub(crate) freshness: FreshnessState,
    /// See [`Self::get_last_split_time`].
    pub(crate) last_split_time: parking_lot::Mutex<Option<Instant>>,
    /// See [`Self::get_last_replay_move`].
    pub(crate) last_replay_move: parking_lot::Mutex<Option<Instant>>,
    /// When this node last learned that a replay node has stopped serving.
    pub(crate) last_replay_departure: parking_lot::Mutex<Option<Instant>>,
    /// Weak, because the services own the `Cluster`.
    local_node: OnceLock<Weak<dyn LocalNode>>,
}

fn create_config_admin(password_hash: Secret) -> Arc<User> {
    let settings = UserSettings {
        name: CONFIG_ADMIN_NAME.into(),
        role: Role::Admin,
        grants: Grants::default(),
        quotas: Quotas::default(),
    };
    Arc::new(User { id: 0, version: 0, settings, password_hash })
}

impl Cluster {
    /// Loads a storage node's cluster map. It starts no task.
    pub async fn open(
        environment: Environment,
        config: NodeConfig,
        tls: Option<NodeTls>,
    ) -> io::Result<Arc<Self>> {
        let map = load_map(&environment, &config).await?;
        map.check_node_role(config.node_id, config.role).map_err(io::Error::other)?;
        // The storage nodes can have been restored to an older state, whose IDs have other meanings.
        let map = if config.is_replay_node() { ClusterMap::default() } else { map };
        let is_map_unconfirmed =
            map.version > 0 && is_stored_map_unconfirmed(&environment, &config).await?;
        let process = LocalProcess::new(ProcessIdentity {
            node_id: config.node_id,
            boot_id: environment.generate_random_u64(),
            cluster_uid: load_cluster_uid(&environment, &config, &map).await?,
            requires_authentication: config.is_authentication_required(),
        });
        if map.cluster_uid != 0 && !process.bind_to_cluster(map.cluster_uid) {
            let message = "its files cluster-uid and cluster-map are of different clusters";
            return Err(io::Error::other(message));
        }
        let dialer = Dialer {
            tls,
            environment: environment.clone(),
            cluster_id: config.cluster_id.clone(),
            node_id: config.node_id,
            process: Arc::new(process),
            versions: VersionRange {
                min: *PROTOCOL_VERSION_RANGE.start(),
                max: config.get_max_protocol_version(),
            },
        };
        Ok(Arc::new(Self {
            peers: Peers::new(dialer, &config, &map),
            freshness: FreshnessState::new(&map, is_map_unconfirmed, &config),
            map: ArcSwap::from_pointee(map),
            gossip: Gossip::new(&environment),
            slow_store_reads: SlowStoreReads::default(),
            metadata_history: MetadataHistory::new(),
            lookup_history: LookupHistory::default(),
            producer_history: ProducerHistory::new(),
            group_aborts: Default::default(),
            config_admin: config.admin_password_hash.clone().map(create_config_admin),
            gained_leaderships: Counter::default(),
            last_split_time: parking_lot::Mutex::default(),
            last_replay_move: parking_lot::Mutex::default(),
            last_replay_departure: parking_lot::Mutex::default(),
            claiming_cluster_uid: AtomicU64::new(0),
            start_time: environment.get_time_since_boot(),
            local_node: OnceLock::new(),
            environment,
            config,
        }))
    }

    /// Call it once, before any task of the node calls a peer.
    pub fn set_local_node(&self, local_node: Weak<dyn LocalNode>) {
        assert!(self.local_node.set(local_node).is_ok(), "local_node is already set");
    }

    /// Returns `None` while the node starts or stops.
    pub(crate) fn get_local_node(&self) -> Option<Arc<dyn LocalNode>> {
        self.local_node.get()?.upgrade()
    }

    /// One node's clock alone must not date an entry, since it could make the entry expire early.
    pub fn check_cluster_time(&self) -> Result<()> {
        if !self.gossip.get_view().clock.is_known() {
            return Err(RequestError::not_leader("this node has no report from a peer yet"));
        }
        Ok(())
    }
}
