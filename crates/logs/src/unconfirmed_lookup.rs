//! Lookups in any replica of the catalog, for when the controller has no leader.

use forklog_cluster::protocol::{Lookup, ResolveUnconfirmed, TopicKey};
use forklog_cluster::{Cluster, TrafficClass};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::target::Target;

/// Returns what each of `keys` denotes on the first of the controller's replicas that answers, and
/// that replica's catalog index. The answer can be outdated, and authorizes nothing.
pub async fn look_up_unconfirmed(
    cluster: &Cluster,
    keys: &[TopicKey],
) -> Option<(u64, Vec<Option<Target>>)> {
    let map = cluster.map.load_full();
    let call_replica = |&node_id| {
        let request = ResolveUnconfirmed { min_map_version: map.version, keys: keys.to_vec() };
        cluster.call(node_id, TrafficClass::Fork, request)
    };
    let replicas = map.topology.controller.get_replicas();
    let mut calls = FuturesUnordered::from_iter(replicas.iter().map(call_replica));
    loop {
        let Ok((catalog_index, lookups)) = calls.next().await? else { continue };
        let convert_lookup = |lookup| match lookup {
            Lookup::Topic(topic) => Some(Target::Topic(topic)),
            Lookup::Fork { descriptor, .. } => Some(Target::Fork { descriptor, catalog_index }),
            Lookup::Missing { .. } => None,
        };
        return Some((catalog_index, lookups.into_iter().map(convert_lookup).collect()));
    }
}
