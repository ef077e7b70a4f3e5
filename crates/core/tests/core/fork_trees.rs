//! The fork tree, against a model that keeps the parent of every fork for ever.

use std::collections::{BTreeMap, BTreeSet};

use forklog_core::Feature;
use forklog_core::catalog::{CatalogCommand, ForkScope};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use crate::cluster::{Cluster, describe_fork};

#[test]
fn trees_contain_the_descendants_of_dropped_forks() {
    for seed in 0..20 {
        let (mut cluster, topic_id) = Cluster::with_chunks(0);
        let version = Feature::ForkTrees.get_version();
        cluster.commit(CatalogCommand::RaiseProtocolVersion { version }).unwrap();
        let mut random = SmallRng::seed_from_u64(seed);
        let (mut parent_ids, mut live_names) = (BTreeMap::new(), BTreeMap::new());
        for step in 0..400 {
            let id = live_names.keys().copied().choose(&mut random).unwrap_or(topic_id);
            let is_in_tree = |fork_id: &u64| {
                std::iter::successors(Some(fork_id), |id| parent_ids.get(*id)).any(|&a| a == id)
            };
            let expected = BTreeSet::from_iter(live_names.keys().copied().filter(is_in_tree));
            assert_eq!(BTreeSet::from_iter(cluster.catalog.list_tree_fork_ids(id)), expected);
            match random.random_range(0..if id == topic_id { 1 } else { 40 }) {
                0..22 => {
                    let name = format!("fork-{step}");
                    let fork_id = cluster.commit_fork(describe_fork(&name, id, &[])).unwrap();
                    parent_ids.insert(fork_id, id);
                    live_names.insert(fork_id, name);
                }
                22..36 => _ = cluster.drop_name(&live_names.remove(&id).unwrap()),
                36 => {
                    let command =
                        CatalogCommand::DropForkTree { fork_id: id, scope: ForkScope::All };
                    assert_eq!(cluster.commit(command), Ok(expected.len() as u64));
                    live_names.retain(|id, _| !expected.contains(id));
                }
                _ => cluster.restart_catalog(),
            }
            assert_eq!(cluster.catalog.get_fork_count(), live_names.len());
        }
    }
}
