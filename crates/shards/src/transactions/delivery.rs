//! Commits one command in the shards of a transaction's participants, with one call to each leader.

use std::collections::BTreeMap;
use std::time::Duration;

use forklog_cluster::protocol::CommitToParticipants;
use forklog_cluster::{Cluster, Result, TrafficClass, find_participant_shard};
use forklog_core::shard::{Participant, TransactionCommand};
use forklog_core::{NodeId, ShardId};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

/// It covers an election, and is below the request timeouts of clients.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(20);
const LEADER_CHECK_INTERVAL: Duration = Duration::from_millis(100);

type ShardParticipants = BTreeMap<ShardId, Vec<Participant>>;

/// Returns once `leader` no longer leads one of `shards`. A silent node ends no call.
async fn wait_for_leader_change(cluster: &Cluster, leader: NodeId, shards: &ShardParticipants) {
    let is_led =
        |&shard_id: &ShardId| cluster.gossip.get_view().get_shard(shard_id).leader == Some(leader);
    while shards.keys().all(is_led) {
        sleep(LEADER_CHECK_INTERVAL).await;
    }
}

/// Returns the participants whose shards may lack the command.
async fn deliver_to_leader(
    cluster: &Cluster,
    class: TrafficClass,
    (leader, mut shards): (Option<NodeId>, ShardParticipants),
    create_command: &impl Fn(Vec<Participant>) -> TransactionCommand,
) -> Vec<Participant> {
    if let Some(leader) = leader {
        let commands =
            shards.iter().map(|(id, participants)| (*id, create_command(participants.clone())));
        let request = CommitToParticipants { class, commands: commands.collect() };
        let committed_ids = tokio::select! {
            biased;
            result = cluster.call(leader, class, request) => result.unwrap_or_default(),
            () = wait_for_leader_change(cluster, leader, &shards) => Vec::new(),
        };
        shards.retain(|shard_id, _| !committed_ids.contains(shard_id));
    }
    shards.into_values().flatten().collect()
}

/// The command must be idempotent. After a failure, any of the shards can have it, or get it later.
pub(super) async fn deliver_command(
    cluster: &Cluster,
    class: TrafficClass,
    mut participants: Vec<Participant>,
    create_command: impl Fn(Vec<Participant>) -> TransactionCommand,
) -> Result<()> {
    let delivery = async {
        loop {
            let mut leaders = BTreeMap::<_, ShardParticipants>::new();
            let (map, view) = (cluster.map.load_full(), cluster.gossip.get_view().clone());
            for participant in participants {
                let shard_id = find_participant_shard(&map, &participant);
                let shards = leaders.entry(shard_id.and_then(|id| view.get_shard(id).leader));
                shards.or_default().entry(shard_id.unwrap_or(0)).or_default().push(participant);
            }
            let calls = leaders
                .into_iter()
                .map(|part| deliver_to_leader(cluster, class, part, &create_command));
            participants = join_all(calls).await.concat();
            if participants.is_empty() {
                return;
            }
            sleep(RETRY_DELAY).await;
        }
    };
    Ok(timeout(DELIVERY_TIMEOUT, delivery).await?)
}
