//! The first stage: resolves the names of a request, and authorizes its writes.

use std::cmp::Ordering;
use std::io;

use forklog_access::Permission;
use forklog_cluster::{RequestError, Result};
use forklog_core::TopicId;
use forklog_core::shard::is_foreign_producer_id;
use forklog_env::{HashMap, HashSet};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::produce_request::TopicProduceData;
use forklog_kafka::protocol::messages::{ProduceRequest, TopicName};
use forklog_kafka::records::BatchHeader;
use forklog_logs::Target;

use super::outcome::{RequestedTopic, ResolvedTopic};
use super::request_age::RequestAge;
use crate::client::Client;

const MAX_CHECKED_ID_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct TargetResolver {
    /// Forks that were validated after all buffered requests had arrived.
    targets: HashMap<RequestedTopic, Target>,
    /// The targets that have passed the check for a reused name.
    checked_ids: HashSet<TopicId>,
    age: RequestAge,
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
        let lease = match client.access.cluster.holds_append_lease() {
            true => Ok(()),
            false => Box::pin(wait_for_topic_configs(client, request)).await,
        };
        let (mut targets, mut unknown) = (Vec::with_capacity(request.topic_data.len()), Vec::new());
        for data in &request.topic_data {
            let topic = RequestedTopic { name: data.name.clone(), uuid: data.topic_id };
            let target = self.find_known_target(client, &topic);
            match &target {
                Some(target) => client.record_use(target),
                None => unknown.push((targets.len(), client.create_key(&topic.name, topic.uuid))),
            }
            targets.push((topic, target.ok_or_else(|| RequestError::not_leader(""))));
        }
        if !unknown.is_empty() {
            let (indexes, keys): (Vec<_>, Vec<_>) = unknown.into_iter().unzip();
            let resolved = Box::pin(client.resolve_all(keys, Permission::Write)).await;
            for (index, result) in indexes.into_iter().zip(resolved) {
                if let Ok(target) = &result {
                    // A copy, so that the cache does not keep the request's buffer alive.
                    let RequestedTopic { name, uuid } = &targets[index].0;
                    let name = TopicName(name.to_string().into());
                    self.targets.insert(RequestedTopic { name, uuid: *uuid }, target.clone());
                }
                targets[index].1 = result;
            }
        }
        for ((_, result), data) in targets.iter_mut().zip(&request.topic_data) {
            if let (Ok(Target::Topic(_)), Err(error)) = (&*result, &lease) {
                *result = Err(error.clone());
            }
            if let (Ok(target), Some(fork_id)) = (&*result, client.profile.get_bound_fork_id())
                && let Err(error) =
                    check_bound_fork(client.principal.get_visible_name(target), target, fork_id)
            {
                *result = Err(error);
            }
            if let Ok(target) = &*result
                && let Err(error) =
                    self.check_name_not_reused(client, target, (data, request.acks)).await
            {
                *result = Err(error);
            }
        }
        targets
    }

    /// Returns the target if it needs no lookup, and the principal may write to it.
    fn find_known_target(&self, client: &Client, requested: &RequestedTopic) -> Option<Target> {
        let map = client.access.cluster.map.load();
        let topic = match requested.uuid.as_u64_pair() {
            (0, 0) => map.get_topic(&requested.name),
            (cluster_uid, id) => map.get_topic_by_id(id).filter(|_| cluster_uid == map.cluster_uid),
        };
        (topic.cloned().map(Target::Topic))
            .filter(|topic| client.principal.authorize(Permission::Write, topic).is_ok())
            .or_else(|| self.targets.get(requested).cloned())
            .filter(|_| client.access.cluster.has_map_lease())
    }

    /// A target is checked once, since the connection's later requests are no older.
    async fn check_name_not_reused(
        &mut self,
        client: &Client,
        target: &Target,
        (data, acks): (&TopicProduceData, i16),
    ) -> Result<()> {
        let checked_ids = &mut self.checked_ids;
        if !target.may_have_predecessor() || checked_ids.contains(&target.get_id()) {
            return Ok(());
        }
        let names_id = !data.topic_id.is_nil() || client.profile.get_bound_fork_id().is_some();
        // kafkajs gives a retry new sequences.
        let is_repeatable = RequestAge::is_repeatable(data) && !client.profile.may_be_kafkajs();
        let can_prove_age = is_repeatable || client.profile.tolerates_produce_shutdown();
        match can_prove_age && acks != 0 && !names_id {
            true => Box::pin(self.age.check_name_not_reused(client, target, data)).await?,
            false => client.check_name_not_reused(target).await?,
        }
        if checked_ids.len() >= MAX_CHECKED_ID_COUNT {
            checked_ids.clear();
        }
        checked_ids.insert(target.get_id());
        Ok(())
    }
}

/// Returns once the map has each acknowledged change of configs. A fork's configs never change, and
/// this node can reach a fork under its descriptor lease alone.
async fn wait_for_topic_configs(client: &Client, request: &ProduceRequest) -> Result<()> {
    let is_topic = |data: &TopicProduceData| {
        let key = client.create_key(&data.name, data.topic_id);
        key.is_ok_and(|key| client.access.directory.find_topic(&key).is_some())
    };
    match request.topic_data.iter().any(is_topic) {
        true => client.access.cluster.wait_for_append_lease().await,
        // A topic that the map lacks is found only through the controller.
        false => {
            client.access.cluster.wait_for_owner_read().await;
            Ok(())
        }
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
