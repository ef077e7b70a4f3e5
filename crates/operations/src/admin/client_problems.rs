//! The problems that clients have with nodes whose replicas work: addresses, certificates,
//! connection limits and refused producers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use forklog_access::{LogAccess, Principal};
use forklog_api::{ClusterStatus, Health, is_loopback_host, parse_address};
use forklog_cluster::TrafficClass;
use forklog_cluster::protocol::{GetNodeHealth, NodeHealth, NodeProblem, RefusalSource};
use forklog_core::{Feature, NodeId};
use forklog_security::is_chain_trusted;
use futures::future::join_all;
use tokio::time::timeout;

use super::problems::{Problem, format_items};

/// Unlike other queries of the status, this one makes a timeout a problem, so it waits longer.
const HEALTH_QUERY_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_LISTED_PRODUCERS: usize = 10;

type Answers = [(NodeId, NodeHealth)];

fn group_nodes<K: Ord>(pairs: impl Iterator<Item = (K, NodeId)>) -> BTreeMap<K, BTreeSet<NodeId>> {
    let mut groups = BTreeMap::<K, BTreeSet<NodeId>>::new();
    for (key, node_id) in pairs {
        groups.entry(key).or_default().insert(node_id);
    }
    groups
}

/// Returns the advertised Kafka address of each live storage and replay node.
fn list_live_addresses(status: &ClusterStatus) -> BTreeMap<NodeId, &str> {
    let storage = status.nodes.iter().map(|n| (n.is_alive, n.node_id, &*n.kafka_address));
    let replay = status.replay_nodes.iter().map(|n| (n.is_alive, n.node_id, &*n.kafka_address));
    let live_nodes = storage.chain(replay).filter(|(is_alive, ..)| *is_alive);
    live_nodes.map(|(_, node_id, address)| (node_id, address)).collect()
}

fn explain_addresses(status: &ClusterStatus) -> Vec<Problem> {
    let count_storage_nodes = |ids: &BTreeSet<NodeId>| {
        status.nodes.iter().filter(|node| ids.contains(&node.node_id)).count()
    };
    let get_health = |affects_production| {
        if affects_production { Health::Unavailable } else { Health::Degraded }
    };
    let (addresses, mut problems) = (list_live_addresses(status), Vec::new());
    let by_address = group_nodes(addresses.iter().map(|(id, a)| (a.to_ascii_lowercase(), *id)));
    for (address, node_ids) in by_address.iter().filter(|(_, node_ids)| node_ids.len() > 1) {
        let message = format!(
            "{} advertise the same address {address}, so clients cannot reach each of them; give \
             each node its own advertised_kafka_address, also behind a load balancer",
            format_items("node", node_ids)
        );
        problems.push((get_health(count_storage_nodes(node_ids) > 1), message));
    }
    let is_loopback =
        |address| parse_address(address).is_ok_and(|(host, _)| is_loopback_host(host));
    let by_kind = group_nodes(addresses.iter().map(|(id, address)| (is_loopback(address), *id)));
    if let Some(node_ids) = by_kind.get(&true).filter(|_| by_kind.len() > 1) {
        let message = format!(
            "the advertised address of {} is on loopback, unlike the others, so clients on other \
             machines cannot reach it; set kafka_address or advertised_kafka_address",
            format_items("node", node_ids)
        );
        problems.push((Health::Degraded, message));
    }
    problems
}

fn explain_node_problems(answers: &Answers, is_admin: bool) -> Vec<Problem> {
    let problems = answers.iter().flat_map(|(id, health)| health.problems.iter().map(|p| (p, *id)));
    let explain_problem = |(NodeProblem { health, message, cause }, node_ids): (&_, _)| {
        let cause = cause.as_ref().filter(|_| is_admin).map(|cause| format!(" ({cause})"));
        let nodes = format_items("node", node_ids);
        (*health, format!("on {nodes}, {message}{}", cause.unwrap_or_default()))
    };
    group_nodes(problems).into_iter().map(explain_problem).collect()
}

/// Connections between nodes outlive a reload, so nothing else shows this before one of them breaks.
fn explain_untrusted_certificates(answers: &Answers) -> Vec<Problem> {
    let by_authorities = group_nodes(answers.iter().map(|(id, h)| (&h.authorities_pem, *id)));
    let explain_group = |(authorities_pem, node_ids): (&String, BTreeSet<NodeId>)| {
        let untrusted = answers.iter().filter(|(node_id, health)| {
            !node_ids.contains(node_id)
                && !is_chain_trusted(&health.certificates_pem, authorities_pem)
        });
        let untrusted_ids = Vec::from_iter(untrusted.map(|(node_id, _)| node_id));
        let message = format!(
            "tls_ca_file of {} does not accept the certificate of {}, so they cannot connect again; \
             put both authorities in tls_ca_file on all nodes",
            format_items("node", &node_ids),
            format_items("node", &untrusted_ids)
        );
        (!untrusted_ids.is_empty()).then_some((Health::Degraded, message))
    };
    by_authorities.into_iter().filter_map(explain_group).collect()
}

/// They leave the health unchanged: otherwise any client could stop a rolling restart.
fn explain_refused_producers(answers: &Answers, principal: &Principal) -> Vec<Problem> {
    let is_visible = |source: &RefusalSource| {
        principal.require_admin().is_ok()
            || [&*source.principal_name, &*source.owner_name].contains(&&*principal.name)
    };
    let mut totals = BTreeMap::new();
    for producer in answers.iter().flat_map(|(_, health)| &health.refused_producers) {
        let (batch_count, age) = totals.entry(&producer.source).or_insert((0, producer.age));
        (*batch_count, *age) = (*batch_count + producer.batch_count, producer.age.min(*age));
    }
    let mut totals = Vec::from_iter(totals.into_iter().filter(|(source, _)| is_visible(source)));
    totals.sort_by_key(|(source, (_, age))| (source.is_fork, *age));
    let mut messages = Vec::new();
    for (source, (batch_count, age)) in totals.iter().take(MAX_LISTED_PRODUCERS) {
        let RefusalSource { client_id, host, topic_name, .. } = source;
        let (kind, config_target) =
            if source.is_fork { ("fork", "on a new fork") } else { ("topic", "on the topic") };
        messages.push(format!(
            "the client {client_id:?} at {host} produces to the {kind} {topic_name} without \
             idempotence, so its records are refused, even if it reports success (batches: \
             {batch_count}, the last {} s ago); set enable.idempotence=true on the producer, or \
             producer.idempotence.required=false {config_target}",
            age.as_secs()
        ));
    }
    if totals.len() > MAX_LISTED_PRODUCERS {
        let message = "further producers without idempotence are refused; see the metric \
                       forklog_non_idempotent_batches_total";
        messages.push(message.into());
    }
    messages.into_iter().map(|message| (Health::Healthy, message)).collect()
}

/// Asks every live node, or only this one until the cluster supports [`Feature::NodeHealth`].
pub(super) async fn find_client_problems(
    access: &LogAccess,
    status: &ClusterStatus,
    principal: &Principal,
) -> Vec<Problem> {
    let cluster = &access.cluster;
    let query_health = async |node_id| {
        let call = cluster.call(node_id, TrafficClass::Production, GetNodeHealth);
        (node_id, timeout(HEALTH_QUERY_TIMEOUT, call).await)
    };
    let peer_ids = (list_live_addresses(status).into_keys())
        .filter(|&id| id != status.reporting_node && cluster.supports(Feature::NodeHealth));
    let mut answers = vec![(status.reporting_node, access.get_node_health())];
    let mut silent_ids = Vec::new();
    for (node_id, result) in join_all(Vec::from_iter(peer_ids.map(query_health))).await {
        match result {
            Ok(Ok(health)) => answers.push((node_id, health)),
            _ => silent_ids.push(node_id),
        }
    }
    let mut problems = explain_addresses(status);
    problems.extend(explain_node_problems(&answers, principal.require_admin().is_ok()));
    problems.extend(explain_untrusted_certificates(&answers));
    problems.extend(explain_refused_producers(&answers, principal));
    if !silent_ids.is_empty() {
        let message = format!(
            "the reporting node got no answer from {}, so further problems there are unknown; if \
             this lasts, check the network and the load",
            format_items("node", silent_ids)
        );
        problems.push((Health::Degraded, message));
    }
    problems
}
