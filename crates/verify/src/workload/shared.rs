//! What the workload's clients tell each other. None of it affects the checker: a wrong hint only
//! makes a request fail.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use forklog_api::NodeRole;
use forklog_env::Environment;
use kafka_protocol::ResponseError;
use parking_lot::{Mutex, MutexGuard};

use super::WorkloadOptions;
use super::recorder::Recorder;
use crate::history::Outcome;

const RECENT_ACKNOWLEDGEMENT_COUNT: usize = 32;

#[derive(Clone, Copy, Default)]
pub struct Route {
    pub leader: Option<i32>,
    pub previous_leader: Option<i32>,
    pub is_stale: bool,
}

impl Route {
    pub fn set_leader(&mut self, node_id: i32) {
        if self.leader != Some(node_id) {
            self.previous_leader = self.leader.replace(node_id);
        }
        self.is_stale = false;
    }
}

/// A topic or a fork.
pub struct Topic {
    pub name: Arc<str>,
    pub is_fork: bool,
    /// By [`NodeRole`] and partition, shared with the root topic.
    routes: Arc<[Mutex<Vec<Route>>; 2]>,
    /// By partition: the highest start and end offsets seen.
    ranges: Mutex<Vec<Range<i64>>>,
    /// Set before a drop is sent.
    pub is_dropped: AtomicBool,
}

impl Topic {
    pub fn new(name: Arc<str>, partition_count: i32, parent: Option<&Topic>) -> Arc<Self> {
        let create_routes = || {
            Arc::new([(); 2].map(|()| Mutex::new(vec![Route::default(); partition_count as usize])))
        };
        Arc::new(Self {
            name,
            is_fork: parent.is_some(),
            routes: parent.map_or_else(create_routes, |parent| parent.routes.clone()),
            ranges: Mutex::new(vec![0..0; partition_count as usize]),
            is_dropped: AtomicBool::new(false),
        })
    }

    /// The routes through the nodes of `role`, by partition.
    pub fn lock_routes(&self, role: NodeRole) -> MutexGuard<'_, Vec<Route>> {
        self.routes[role as usize].lock()
    }

    pub fn get_range(&self, partition: i32) -> Range<i64> {
        self.ranges.lock()[partition as usize].clone()
    }

    pub fn observe_range(
        &self,
        partition: i32,
        start_offset: Option<i64>,
        end_offset: Option<i64>,
    ) {
        let range = &mut self.ranges.lock()[partition as usize];
        range.start = range.start.max(start_offset.unwrap_or(0));
        range.end = range.end.max(end_offset.unwrap_or(0)).max(range.start);
    }

    /// Makes the next client request metadata if the presumed leader has failed a request.
    pub fn update_route(&self, role: NodeRole, partition: i32, node_id: i32, outcome: &Outcome) {
        let route = &mut self.lock_routes(role)[partition as usize];
        route.is_stale |= route.leader == Some(node_id)
            && (matches!(outcome, Outcome::Unknown(_))
                || outcome.has_error(ResponseError::NotLeaderOrFollower));
    }

    /// Whether UNKNOWN_TOPIC_OR_PARTITION is final. A node can learn of a new topic late.
    pub fn can_be_absent(&self) -> bool {
        self.is_fork || self.is_dropped.load(Ordering::Relaxed)
    }
}

#[derive(Clone)]
pub struct Acknowledgement {
    pub topic: Arc<Topic>,
    pub partition: i32,
    pub end_offset: i64,
}

#[derive(Default)]
pub struct Registry {
    /// Kafka addresses by [`NodeRole`] and node ID. While the cluster has no replay node, the storage
    /// nodes have both roles.
    nodes: [BTreeMap<i32, String>; 2],
    /// The topics whose creation was acknowledged and that are not being deleted.
    pub topics: Vec<Arc<Topic>>,
    /// The forks that can exist.
    pub forks: BTreeMap<Arc<str>, Arc<Topic>>,
    /// The topic that accepts promotions, and then those of its forks that are not being dropped.
    pub lineage: Vec<Arc<Topic>>,
    /// Names with a creation of unknown outcome, which can still take effect.
    pub uncertain_names: BTreeSet<Arc<str>>,
    /// The latest is last.
    pub acknowledgements: VecDeque<Acknowledgement>,
    /// The first record of the newest topic or partition, and its ID.
    pub newest_partition: Option<(Acknowledgement, u64)>,
}

impl Registry {
    pub fn get_nodes(&mut self, role: NodeRole) -> &mut BTreeMap<i32, String> {
        &mut self.nodes[role as usize]
    }

    /// Whether the agents were last sent to replay nodes.
    pub fn has_replay_nodes(&self) -> bool {
        let [storage_nodes, replay_nodes] = &self.nodes;
        !replay_nodes.is_empty() && !replay_nodes.keys().any(|id| storage_nodes.contains_key(id))
    }

    /// Adds the brokers of a Metadata response to a client of the nodes of `role`.
    pub fn add_nodes(&mut self, role: NodeRole, brokers: BTreeMap<i32, String>) {
        let [storage_nodes, replay_nodes] = &mut self.nodes;
        let is_replay_node = |node_id: &i32| !storage_nodes.contains_key(node_id);
        if role == NodeRole::Replay && !brokers.is_empty() && brokers.keys().all(is_replay_node) {
            replay_nodes.retain(|node_id, _| is_replay_node(node_id));
        }
        self.get_nodes(role).extend(brokers);
    }
}

pub struct Shared {
    pub environment: Environment,
    pub bootstrap_servers: Vec<String>,
    pub options: WorkloadOptions,
    pub recorder: Recorder,
    pub registry: Mutex<Registry>,
    is_stopping: AtomicBool,
    next_id: AtomicU64,
}

impl Shared {
    pub fn new(
        environment: Environment,
        bootstrap_servers: &str,
        options: WorkloadOptions,
    ) -> Self {
        Self {
            environment,
            bootstrap_servers: bootstrap_servers
                .split(',')
                .map(|address| address.trim().into())
                .collect(),
            options,
            recorder: Recorder::new(),
            registry: Mutex::default(),
            is_stopping: AtomicBool::new(false),
            next_id: AtomicU64::new(0),
        }
    }

    /// Returns the first of `count` unique numbers, for records, commits and names.
    pub fn allocate_ids(&self, count: u64) -> u64 {
        self.next_id.fetch_add(count, Ordering::Relaxed)
    }

    pub fn create_name(&self, label: &str) -> Arc<str> {
        format!("{}-{label}-{}", self.options.topic_prefix, self.allocate_ids(1)).into()
    }

    pub fn stop(&self) {
        self.is_stopping.store(true, Ordering::Relaxed);
    }

    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }

    pub fn add_acknowledgement(&self, acknowledgement: Acknowledgement) {
        let acknowledgements = &mut self.registry.lock().acknowledgements;
        if acknowledgements.len() == RECENT_ACKNOWLEDGEMENT_COUNT {
            acknowledgements.pop_front();
        }
        acknowledgements.push_back(acknowledgement);
    }
}
