//! Properties of the placement planner, on random clusters whose moves finish in random order.

use std::collections::{BTreeMap, BTreeSet};

use forklog_core::catalog::{Catalog, CatalogCommand, ClusterMap};
use forklog_core::membership::*;
use forklog_core::{Growth, NodeId, ShardSplit};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

const SEED_COUNT: u64 = 100;
const DISK_CAPACITY_BYTES: u64 = 1 << 40;
const MAX_ROUND_COUNT: usize = 1000;

struct Model {
    random: SmallRng,
    rack_count: u32,
    topology: Topology,
    /// Has the topics and the finished splits.
    map: ClusterMap,
    health: BTreeMap<NodeId, Health>,
    slow_ids: BTreeSet<NodeId>,
    erased_ids: BTreeSet<NodeId>,
    /// (disk bytes, bytes a second) of the initial shards.
    loads: Vec<(u64, u64)>,
    /// The relative error of each observed load.
    noise: f64,
    has_full_rate_window: bool,
    /// The replicas of existing shards that plans have given to other nodes.
    copy_count: usize,
}

impl Model {
    fn new(seed: u64, node_count: u32, rack_count: u32) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let racks = Vec::from_iter((1..=node_count).map(|id| (id, get_rack(id, rack_count))));
        let shards = assign_replicas(&racks, 8 * node_count);
        // A few shards are far busier than the rest, and retention differs between them.
        let mut generate_load = |_| {
            let rate = (1e6 / random.random_range(0.03..1.0)) as u64;
            (rate * random.random_range(1000..3000), rate)
        };
        let loads = shards.iter().map(&mut generate_load).collect();
        let nodes =
            racks.into_iter().map(|(id, rack)| (id, NodeEntry { rack, ..NodeEntry::default() }));
        let controller = Vec::from_iter(1..=get_controller_size(node_count as usize) as u32);
        let topology = Topology::new(nodes.collect(), controller, shards);
        let (health, slow_ids, erased_ids) = Default::default();
        Self {
            random,
            rack_count,
            topology,
            map: ClusterMap::default(),
            copy_count: 0,
            health,
            slow_ids,
            erased_ids,
            loads,
            noise: 0.0,
            has_full_rate_window: true,
        }
    }

    fn generate(seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(!seed);
        Self::new(seed, random.random_range(4..=18), [0, 2, 3, 4][random.random_range(0..4)])
    }

    fn add_node(&mut self) {
        let node_id = self.topology.nodes.len() as u32 + 1;
        let (peer_address, rack) = (node_id.to_string(), get_rack(node_id, self.rack_count));
        let command = TopologyCommand::RegisterNode { node_id, peer_address, rack, is_new: true };
        self.topology.apply(command).unwrap();
    }

    fn choose_node(&mut self) -> NodeId {
        self.topology.iter_members().map(|(id, _)| id).choose(&mut self.random).unwrap()
    }

    fn is_up(&self, node_id: NodeId) -> bool {
        self.health.get(&node_id).is_none_or(|health| *health == Health::Up)
    }

    /// Sums `get_value` of the load of each shard, on each of its first `replica_count` replicas.
    fn sum_by_node(
        &self,
        replica_count: usize,
        get_value: fn((u64, u64)) -> u64,
    ) -> BTreeMap<NodeId, u64> {
        let mut sums = BTreeMap::from_iter(self.topology.iter_members().map(|(id, _)| (id, 0)));
        for (index, shard) in self.topology.shards.iter().enumerate() {
            for node_id in shard.get_replicas().iter().take(replica_count) {
                *sums.entry(*node_id).or_default() +=
                    get_value(self.loads.get(index).copied().unwrap_or_default());
            }
        }
        sums
    }

    fn observe(&mut self) -> Observation {
        let observe_node = |(node_id, disk_used_bytes)| {
            let health = self.health.get(&node_id).copied().unwrap_or(Health::Up);
            let (is_slow, disk_capacity_bytes) =
                (self.slow_ids.contains(&node_id), DISK_CAPACITY_BYTES);
            (
                node_id,
                NodeObservation {
                    health,
                    is_slow,
                    disk_used_bytes,
                    disk_capacity_bytes,
                    ..Default::default()
                },
            )
        };
        let nodes = self.sum_by_node(3, |load| load.0).into_iter().map(observe_node).collect();
        let (mut shards, mut replica_bytes) = (Vec::new(), BTreeMap::new());
        for (index, Assignment { configuration, .. }) in self.topology.shards.iter().enumerate() {
            let (disk_bytes, rate) = self.loads.get(index).copied().unwrap_or_default();
            let factor = 1.0 + self.noise * self.random.random_range(-1.0..1.0);
            let holders = configuration.voters.iter().filter(|id| !self.erased_ids.contains(id));
            replica_bytes.extend(holders.map(|&id| ((index as u32, id), disk_bytes)));
            shards.push(ShardObservation {
                has_leader: configuration.has_quorum(|id| self.is_up(id)),
                is_fully_in_sync: true,
                disk_bytes,
                append_bytes_per_second: (rate as f64 * factor) as u64,
                has_full_rate_window: self.has_full_rate_window,
            });
        }
        self.map.topology = self.topology.clone();
        Observation {
            controller_leader: None,
            nodes,
            shards,
            replica_bytes,
            pin_headroom_percent: 0,
            growth: Growth::new(&self.map, self.topology.iter_members().count()),
        }
    }

    fn count_racks(&self, voters: &[NodeId]) -> usize {
        BTreeSet::from_iter(voters.iter().map(|id| get_rack(*id, self.rack_count).ok_or(id))).len()
    }

    /// Checks what holds for every plan, and applies it.
    fn apply_plan(&mut self, plan: Plan) {
        for (group, voters) in &plan.targets {
            let Assignment { configuration, target } =
                self.topology.get_assignment(*group).unwrap();
            assert_eq!(BTreeSet::from_iter(voters).len(), voters.len());
            assert!(voters.len() >= 3, "{group} shrinks to {voters:?}");
            for &voter in voters
                .iter()
                .filter(|&&id| !target.voters.contains(&id) && !configuration.is_voter(id))
            {
                self.copy_count += 1;
                assert!(
                    self.is_up(voter) && self.topology.nodes[&voter].state == NodeState::Active
                );
            }
            if self.topology.nodes.values().all(|node| node.state == NodeState::Active) {
                assert!(self.count_racks(voters) >= self.count_racks(&configuration.voters));
            }
        }
        self.topology.apply(TopologyCommand::ApplyPlan { map_version: 0, plan }).unwrap();
        for &node_id in self.topology.nodes.keys() {
            let incoming = self.topology.iter_groups().filter(|(_, assignment)| {
                assignment.target.voters.contains(&node_id)
                    && !assignment.configuration.is_voter(node_id)
            });
            assert!(incoming.count() <= MAX_INCOMING_REPLICAS);
        }
    }

    /// Runs until nothing changes. Returns the number of targets that the planner changed.
    fn converge(&mut self) -> usize {
        let mut change_count = 0;
        for _ in 0..MAX_ROUND_COUNT {
            let observation = self.observe();
            let plan = create_plan(&self.topology, &observation, true);
            let is_idle = plan == Plan::default();
            change_count += plan.targets.len();
            self.apply_plan(plan);
            let plan_step =
                |(group, Assignment { configuration, target }): (Group, &Assignment)| {
                    let next = configuration.plan_next(target, |id| self.is_up(id), true)?;
                    configuration.has_quorum(|id| self.is_up(id)).then_some((group, next))
                };
            let mut steps = Vec::from_iter(self.topology.iter_groups().filter_map(plan_step));
            if is_idle && steps.is_empty() && self.topology.pending_splits.is_empty() {
                return change_count;
            }
            for (parent_id, split) in
                self.topology.pending_splits.extract_if(.., |_, _| self.random.random())
            {
                self.map
                    .shard_table
                    .add_split(parent_id, ShardSplit { last_root_id: u64::MAX, ..split });
            }
            steps.retain(|_| self.random.random_bool(0.7));
            self.topology.apply(TopologyCommand::RecordConfigurations(steps)).unwrap();
        }
        panic!("the plans do not end: {:?}", self.topology);
    }

    fn create_topic(&mut self, partition_count: u32) {
        let (mut catalog, topology) = (Catalog::default(), self.topology.clone());
        let (name, (config, highest_term, created_at_ms, name_reuse)) =
            ("events".into(), Default::default());
        let commands = [
            CatalogCommand::RaiseProtocolVersion { version: 6 },
            CatalogCommand::Bootstrap { cluster_uid: 1, topology },
            CatalogCommand::CreateTopic {
                name,
                partition_count,
                config,
                highest_term,
                created_at_ms,
                name_reuse,
            },
        ];
        (1..).zip(commands).for_each(|(index, command)| _ = catalog.apply(index, command).unwrap());
        self.map = ClusterMap::clone(catalog.get_map());
    }

    fn find_leader(&self, shard_id: u32) -> NodeId {
        *self.topology.get_replicas(shard_id).iter().find(|&&id| self.is_up(id)).unwrap()
    }

    /// The leader of each partition of the topic.
    fn list_leaders(&self) -> Vec<NodeId> {
        let placement = self.map.iter_topics().next().unwrap().placement;
        Vec::from_iter(
            (0..placement.partition_count)
                .map(|p| self.find_leader(self.map.shard_table.get_shard_id(&placement, p))),
        )
    }

    /// For each node that is up, how often it is among `node_ids`, ascending.
    fn count_by_node(&self, node_ids: impl IntoIterator<Item = NodeId>) -> Vec<usize> {
        let node_ids = Vec::from_iter(node_ids);
        let running = self.topology.iter_members().filter(|(id, _)| self.is_up(*id));
        let mut counts = Vec::from_iter(
            running.map(|(id, _)| node_ids.iter().filter(|&&other| other == id).count()),
        );
        counts.sort_unstable();
        counts
    }

    fn count_leaderships(&self) -> Vec<usize> {
        self.count_by_node((0..self.topology.shards.len() as u32).map(|id| self.find_leader(id)))
    }

    fn count_peers(&self) -> Vec<usize> {
        let voters = self.topology.shards.iter().map(Assignment::get_replicas);
        let pairs =
            voters.flat_map(|ids| ids.iter().flat_map(move |a| ids.iter().map(move |b| (*a, *b))));
        self.count_by_node(
            BTreeSet::from_iter(pairs.filter(|(a, b)| a != b)).into_iter().map(|pair| pair.0),
        )
    }

    fn is_vacant(&self, node_id: NodeId) -> bool {
        self.topology.iter_groups().all(|(_, assignment)| !assignment.includes(node_id))
    }
}

fn get_rack(node_id: NodeId, rack_count: u32) -> Option<String> {
    node_id.checked_rem(rack_count).map(|rack| rack.to_string())
}

fn compute_peak_over_mean(sums: BTreeMap<NodeId, u64>) -> f64 {
    *sums.values().max().unwrap() as f64 * sums.len() as f64 / sums.values().sum::<u64>() as f64
}

#[test]
fn plans_end_after_any_sequence_of_events() {
    for seed in 0..SEED_COUNT {
        let mut model = Model::generate(seed);
        for _ in 0..8 {
            let node_id = model.choose_node();
            match model.random.random_range(0..8) {
                0 | 1 => model.add_node(),
                2 => drop(model.health.insert(node_id, Health::Down)),
                3 => drop(model.health.insert(node_id, Health::Lost)),
                4 => drop(model.slow_ids.insert(node_id)),
                5 => model.health.clear(),
                _ => {
                    let states = [NodeState::Active, NodeState::Draining, NodeState::Removing];
                    let state = states[model.random.random_range(0..3)];
                    let _ = model.topology.apply(TopologyCommand::SetNodeState { node_id, state });
                }
            }
            // The next event meets the moves that this plan starts.
            let observation = model.observe();
            model.apply_plan(create_plan(&model.topology, &observation, true));
            if model.random.random() {
                model.converge();
            }
        }
        model.health.clear();
        model.converge();
        assert!(model.topology.iter_groups().all(|(_, assignment)| assignment.is_settled()));
        for (node_id, node) in &model.topology.nodes {
            assert!(node.state == NodeState::Active || model.is_vacant(*node_id), "seed {seed}");
            assert_ne!(node.state, NodeState::Removing, "seed {seed}");
        }
    }
}

#[test]
fn balancing_evens_out_rates_and_disks_after_the_cluster_doubles() {
    for seed in 0..SEED_COUNT / 4 {
        let mut model = Model::new(seed, 9, [0, 3][seed as usize % 2]);
        (0..9).for_each(|_| model.add_node());
        model.converge();
        assert_eq!(model.topology.active_shard_count, 8 * 18);
        assert_eq!(model.topology.controller.target.voters.len(), 5);
        let (disks, rates) =
            (model.sum_by_node(3, |load| load.0), model.sum_by_node(3, |load| load.1));
        for sums in [disks, rates, model.sum_by_node(3, |_| 1)] {
            let ratio = compute_peak_over_mean(sums);
            assert!(ratio < 1.4, "seed {seed}: the busiest node has {ratio} times the mean");
        }
    }
}

#[test]
fn noise_in_the_rates_causes_no_oscillation() {
    for seed in 0..SEED_COUNT / 4 {
        let mut model = Model::generate(seed);
        model.add_node();
        model.noise = 0.05;
        (0..100).for_each(|_| _ = model.converge());
        let mut seen =
            vec![model.topology.shards.iter().map(|s| s.target.voters.clone()).collect::<Vec<_>>()];
        for _ in 0..100 {
            if model.converge() > 0 {
                let targets =
                    model.topology.shards.iter().map(|s| s.target.voters.clone()).collect();
                assert!(!seen.contains(&targets), "seed {seed}: an earlier placement returns");
                seen.push(targets);
            }
        }
        assert!(seen.len() <= 4, "seed {seed}: {} late plans", seen.len() - 1);
    }
}

#[test]
fn rates_of_a_short_time_move_nothing() {
    let mut model = Model::new(1, 6, 3);
    model.has_full_rate_window = false;
    assert_eq!(model.converge(), 0);
    model.has_full_rate_window = true;
    assert_ne!(model.converge(), 0);
    model.has_full_rate_window = false;
    assert_eq!(model.converge(), 0, "a restart of all nodes undoes no move");
}

#[test]
fn node_that_is_down_stops_replica_moves_and_a_lost_one_is_rebuilt_on_many() {
    let mut model = Model::new(1, 60, 3);
    model.has_full_rate_window = false;
    model.converge();
    model.health.insert(7, Health::Down);
    model.has_full_rate_window = true;
    let list_epochs =
        |model: &Model| Vec::from_iter(model.topology.iter_groups().map(|(_, a)| a.target.epoch));
    let epochs = list_epochs(&model);
    model.converge();
    assert_eq!(list_epochs(&model), epochs, "no replica moves");

    model.health.insert(7, Health::Lost);
    let observation = model.observe();
    let plan = create_plan(&model.topology, &observation, false);
    let list_new_voters = |(group, voters): &(Group, Vec<NodeId>)| {
        let assignment = model.topology.get_assignment(*group).unwrap();
        Vec::from_iter(voters.iter().copied().filter(|&voter| !assignment.includes(voter)))
    };
    let destinations = BTreeSet::from_iter(plan.targets.iter().flat_map(list_new_voters));
    assert!(
        destinations.len() >= 8 && destinations.iter().all(|id| id % 3 == 1),
        "{destinations:?}"
    );
    model.converge();
    assert!(model.is_vacant(7));
}

#[test]
fn lost_rack_is_rebuilt_only_if_three_racks_remain() {
    for rack_count in [3, 4] {
        let mut model = Model::new(1, 12, rack_count);
        model.converge();
        let lost_ids = Vec::from_iter((1..=12).filter(|node_id| node_id % rack_count == 0));
        model.health.extend(lost_ids.iter().map(|&node_id| (node_id, Health::Lost)));
        model.converge();
        for (_, assignment) in model.topology.iter_groups() {
            assert_eq!(model.count_racks(assignment.get_replicas()), 3);
        }
        assert!(lost_ids.iter().all(|&node_id| model.is_vacant(node_id) == (rack_count == 4)));
    }
}

#[test]
fn rebuild_fills_no_disk() {
    let mut model = Model::new(1, 4, 0);
    model.loads.fill((DISK_CAPACITY_BYTES / 30, 0));
    model.health.insert(1, Health::Lost);
    model.converge();
    assert!(!model.is_vacant(1));
    let used_bytes = model.sum_by_node(3, |load| load.0).into_values().max().unwrap();
    assert_eq!(used_bytes, DISK_CAPACITY_BYTES / 30 * 27, "27 shards fit in 93% of a disk");
}

/// Sixty nodes whose 24 replicas of 275 GB each fill 82.5% of 8 TB, after the loss of node 7.
fn start_rebuild_at_full_scale() -> Model {
    let mut model = Model::new(1, 60, 3);
    model.loads.fill((DISK_CAPACITY_BYTES / 8000 * 275, 3_125_000));
    model.converge();
    model.health.insert(7, Health::Lost);
    let observation = model.observe();
    model.apply_plan(create_plan(&model.topology, &observation, true));
    assert!(model.topology.shards.iter().all(|shard| !shard.target.voters.contains(&7)));
    model
}

#[test]
fn rebuild_fits_the_documented_disks() {
    let mut model = start_rebuild_at_full_scale();
    model.converge();
    assert!(model.is_vacant(7));
}

#[test]
fn node_that_returns_with_its_data_cancels_the_rebuild() {
    for (is_erased, expected_count) in [(false, 24), (true, 0)] {
        let mut model = start_rebuild_at_full_scale();
        model.health.clear();
        model.erased_ids.extend(is_erased.then_some(7));
        let observation = model.observe();
        model.apply_plan(create_plan(&model.topology, &observation, false));
        let kept = model.topology.shards.iter().filter(|shard| shard.target.voters.contains(&7));
        assert_eq!(kept.count(), expected_count);
    }
}

#[test]
fn survivors_of_a_zone_share_its_leaderships_until_it_returns() {
    let mut model = Model::new(1, 9, 3);
    model.loads.fill((1 << 30, 3_000_000));
    model.converge();
    // Every successor is in one zone.
    for shard in &mut model.topology.shards {
        shard.target.voters[1..].sort_by_key(|voter| voter % 3 != 1);
    }
    let count_most_leaderships = |model: &Model| {
        let find_leader =
            |shard: &Assignment| shard.target.voters.iter().copied().find(|&id| model.is_up(id));
        let leaders = Vec::from_iter(model.topology.shards.iter().filter_map(find_leader));
        (1..=9).map(|id| leaders.iter().filter(|&&leader| leader == id).count()).max().unwrap()
    };
    model.health.extend([3, 6, 9].map(|node_id| (node_id, Health::Down)));
    assert!(count_most_leaderships(&model) >= 16);
    model.converge();
    assert!(count_most_leaderships(&model) <= 14, "the mean is 12");
    model.health.clear();
    model.converge();
    assert!(count_most_leaderships(&model) <= 9, "the mean is 8");
}

#[test]
fn slow_node_keeps_its_replicas_and_leads_nothing() {
    for seed in 0..SEED_COUNT / 4 {
        let mut model = Model::generate(seed);
        let node_id = model.choose_node();
        model.slow_ids.insert(node_id);
        model.converge();
        assert!(model.topology.iter_groups().all(|(_, a)| a.target.voters[0] != node_id));
        assert!(!model.is_vacant(node_id));
    }
}

#[test]
fn last_three_nodes_cannot_leave_and_an_id_is_never_reused() {
    let mut model = Model::new(1, 4, 0);
    let remove = |node_id| TopologyCommand::SetNodeState { node_id, state: NodeState::Removing };
    model.topology.apply(remove(4)).unwrap();
    assert!(matches!(model.topology.apply(remove(3)), Err(TopologyError::TooFewNodes { .. })));
    model.converge();
    assert_eq!(
        model.topology.check_registration(4, "other", true),
        Err(TopologyError::RemovedNode(4))
    );
    let result = model.topology.check_registration(3, "other", true);
    assert!(matches!(result, Err(TopologyError::NodeIdInUse { .. })));
}

#[test]
fn balancing_leaves_a_node_the_space_that_forks_need() {
    for (pin_headroom_percent, expected_move) in [(0, true), (100, false)] {
        let mut model = Model::new(0, 3, 0);
        model.loads.fill((1 << 30, 1 << 20));
        model.add_node();
        let mut observation = Observation { pin_headroom_percent, ..model.observe() };
        observation.nodes.get_mut(&4).unwrap().disk_capacity_bytes = 2 << 30;
        model.topology.shards_per_node = 6;
        let plan = create_plan(&model.topology, &observation, true);
        let is_move = |(group, voters): &(Group, Vec<NodeId>)| {
            *group != Group::Controller && voters.contains(&4)
        };
        assert_eq!(plan.targets.iter().any(is_move), expected_move);
    }
}

fn create_full_scale_model() -> Model {
    let mut model = Model::new(1, 60, 3);
    model.loads.clear();
    model.create_topic(2000);
    model
}

fn check_peers(model: &Model, max_mean: f64) {
    let counts = model.count_peers();
    assert!(counts.iter().sum::<usize>() as f64 <= max_mean * counts.len() as f64, "{counts:?}");
}

#[test]
fn new_cluster_has_few_peers_and_keeps_a_range_of_partitions_on_few_leaders() {
    let mut model = create_full_scale_model();
    assert_eq!((model.converge(), model.count_peers()), (0, vec![4; 60]));
    let leaders = model.list_leaders();
    assert!(leaders.chunks(20).all(|ids| BTreeSet::from_iter(ids).len() <= 4));
    // A consumer learns of a silent node or zone from another leader.
    assert!(leaders.chunks(2).all(|ids| get_rack(ids[0], 3) != get_rack(ids[1], 3)));
    model.create_topic(60);
    assert_eq!(model.count_by_node(model.list_leaders()), [1; 60]);
}

#[test]
fn survivors_with_few_peers_share_the_leaderships_of_a_node_or_a_zone() {
    let mut model = create_full_scale_model();
    for (down_ids, expected) in [(vec![7], 9), (Vec::from_iter((3..=60).step_by(3)), 12)] {
        model.health.extend(down_ids.into_iter().map(|node_id| (node_id, Health::Down)));
        model.converge();
        assert_eq!(model.count_leaderships().last(), Some(&expected));
        model.health.clear();
        model.converge();
    }
    assert_eq!((model.count_leaderships(), model.copy_count), (vec![8; 60], 0));
}

#[test]
fn peers_stay_few_after_a_rebuild_a_removal_and_a_join() {
    let mut model = create_full_scale_model();
    model.health.insert(7, Health::Lost);
    model.converge();
    check_peers(&model, 5.0);
    let command = TopologyCommand::SetNodeState { node_id: 32, state: NodeState::Removing };
    model.topology.apply(command).unwrap();
    model.converge();
    check_peers(&model, 5.0);
    model.add_node();
    model.converge();
    check_peers(&model, 5.0);
}

#[test]
fn scattered_replicas_move_until_nodes_have_few_peers() {
    let mut model = Model::new(1, 30, 3);
    for (index, shard) in (0..).zip(&mut model.topology.shards) {
        let offsets = [0, 1 + 3 * (index / 30), 2 + 9 * (index / 30)];
        *shard = Assignment::new(offsets.map(|offset| (index + offset) % 30 + 1).to_vec());
    }
    assert!(model.count_peers()[0] >= 16);
    model.converge();
    check_peers(&model, 7.0);
}

#[test]
fn pilot_topic_spreads_evenly_when_three_nodes_grow_to_sixty() {
    for steps in [&[57][..], &[3, 6, 12, 12, 12, 12]] {
        let mut model = Model::new(1, 3, 3);
        model.loads.clear();
        model.topology.shards.extend_from_within(..);
        (model.topology.initial_shard_count, model.topology.active_shard_count) = (48, 48);
        model.create_topic(2000);
        for &node_count in steps {
            (0..node_count).for_each(|_| model.add_node());
            model.converge();
        }
        let counts = model.count_by_node(model.list_leaders());
        assert!(counts[0] >= 27 && counts[59] <= 40, "the mean is 33.3: {counts:?}");
        check_peers(&model, 5.0);
    }
}
