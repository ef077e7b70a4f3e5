//! The first stage: resolves the names of a request, and authorizes its writes.

use std::cmp::Ordering;
use std::io;

use forklog_access::Permission;
use forklog_cluster::{RequestError, Result};
use forklog_core::TopicId;
use forklog_core::shard::is_foreign_producer_id;
use forklog_env::{HashMap, HashSet};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::ProduceRequest;
use forklog_kafka::protocol::messages::produce_request::TopicProduceData;
use forklog_kafka::records::BatchHeader;
use forklog_logs::Target;
use uuid::Uuid;

use super::outcome::ResolvedTopic;
use crate::client::Client;

const MAX_CHECKED_ID_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct TargetResolver {
    /// Forks that were validated after all buffered requests had arrived.
    targets: HashMap<String, Target>,
    /// The targets that have passed the check for a reused name.
    checked_ids: HashSet<TopicId>,
}

impl TargetResolver {
    pub fn forget_targets(&mut self) {
        self.targets.clear();
    }

    pub async fn resolve_topics(
        &mut self,
        client: &mut Client,
        request: &ProduceRequest,
    ) -> Vec<ResolvedTopic> {
        let (map, known_forks) = (client.access.cluster.map.load_full(), &mut self.targets);
        let find_known = |name: &str| {
            let topic = map.get_topic(name).cloned().map(Target::Topic);
            topic
                .filter(|topic| client.principal.authorize(Permission::Write, topic).is_ok())
                .or_else(|| known_forks.get(name).cloned())
                .filter(|_| client.access.cluster.has_map_lease())
        };
        let known: Vec<_> =
            request.topic_data.iter().map(|topic| find_known(&topic.name)).collect();
        for target in known.iter().flatten() {
            client.record_use(target);
        }
        let unknown = request.topic_data.iter().zip(&known).filter(|(_, target)| target.is_none());
        let keys: Vec<_> =
            unknown.map(|(topic, _)| client.create_key(&topic.name, Uuid::nil())).collect();
        let mut resolved = client.resolve_all(keys, Permission::Write).await.into_iter();
        let targets = request.topic_data.iter().zip(known).map(|(topic, known)| {
            let target = known.map(Ok).unwrap_or_else(|| {
                let target = resolved.next().expect("each unknown name was resolved")?;
                known_forks.insert(topic.name.to_string(), target.clone());
                Ok(target)
            });
            (topic.name.clone(), target)
        });
        let mut targets: Vec<_> = targets.collect();
        for (name, result) in &mut targets {
            if let (Ok(target), Some(fork_id)) = (&*result, client.profile.get_bound_fork_id())
                && let Err(error) = check_bound_fork(name, target, fork_id)
            {
                *result = Err(error);
            }
            if let Ok(target) = &*result
                && let Err(error) = self.check_name_not_reused(client, target).await
            {
                *result = Err(error);
            }
        }
        targets
    }

    /// A target is checked once, since the connection's later requests are no older.
    async fn check_name_not_reused(&mut self, client: &Client, target: &Target) -> Result<()> {
        let checked_ids = &mut self.checked_ids;
        if !target.may_have_predecessor() || checked_ids.contains(&target.get_id()) {
            return Ok(());
        }
        client.check_name_not_reused(target).await?;
        if checked_ids.len() >= MAX_CHECKED_ID_COUNT {
            checked_ids.clear();
        }
        checked_ids.insert(target.get_id());
        Ok(())
    }
}

/// Ends the connection of a producer that has reached this node at a former address of its own
/// cluster. After an error code it would ask this node for metadata.
pub(super) fn check_producer_cluster(client: &Client, request: &ProduceRequest) -> io::Result<()> {
    let Client { access, remote_address, .. } = client;
    let cluster_uid = access.cluster.map.load().cluster_uid;
    let mut headers = request.topic_data.iter().flat_map(iter_batch_headers);
    if headers.any(|header| is_foreign_producer_id(header.producer_id, cluster_uid)) {
        let reason = format!(
            "the producer at {remote_address} has its producer ID from another cluster: \
             restart it if it is meant for this one"
        );
        access.security.metrics.record_refused_connection(&reason);
        return Err(io::Error::other(reason));
    }
    Ok(())
}

fn iter_batch_headers(topic: &TopicProduceData) -> impl Iterator<Item = BatchHeader> {
    let batches = topic.partition_data.iter().filter_map(|data| data.records.as_ref());
    batches.flat_map(|batch| BatchHeader::parse(batch))
}

/// IDs only rise, so a lower one is from an outdated lookup.
fn check_bound_fork(name: &str, target: &Target, fork_id: TopicId) -> Result<()> {
    let code = match target.get_id().cmp(&fork_id) {
        Ordering::Equal => return Ok(()),
        Ordering::Less => ResponseError::UnknownTopicOrPartition,
        Ordering::Greater => ResponseError::PolicyViolation,
    };
    let message =
        format!("{name} is not the fork with the ID {fork_id}, which this producer appends to");
    Err(RequestError::new(code, message))
}
