//! Runs a promotion on any node: first the check of all partitions, then their commits.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_api::{
    ConflictCheck, FORK_PROMOTE_ENABLE, PartitionState, PromotionReport, PromotionRequest,
};
use forklog_core::catalog::CatalogCommand;
use forklog_core::{NodeId, ShardId};
use forklog_env::Pool;
use forklog_kafka::protocol::ResponseError;
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout_at};

use super::leader::{KeySearch, PartitionAnswer, PartitionResult, PartitionTask, PromotionQuery};
use super::partitioners::{KeyList, PartitionCounts, plan_key_searches};
use super::report::{create_report, find_refusal};
use crate::admin::resolve_fork;
use crate::cluster::Request;
use crate::controller::commit_command;
use crate::error::{RequestError, Result};
use crate::forks::{Access, Principal, Target};
use crate::node::{Node, TrafficClass};
use crate::security::AuditedAction;
use crate::shards::ShardRequest;

/// Leaders start no step after this time. With the next, it is below the clients' timeouts.
const WORK_TIMEOUT: Duration = Duration::from_secs(6);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(25);

/// The partitions to ask about. With an own offset, the records below it are promoted.
type Selection = Vec<(u32, Option<i64>)>;

struct Coordinator<'a> {
    node: &'a Arc<Node>,
    principal: &'a Principal,
    fork: Target,
    parent: Target,
    check: ConflictCheck,
    deadline: Instant,
    /// The partitions in which the fork has own records, or whose search has not passed.
    results: BTreeMap<u32, PartitionResult>,
    /// The unanswered searches, by partition.
    searches: BTreeMap<u32, KeyList>,
}

fn accepts_promotions(target: &Target) -> bool {
    match target {
        Target::Topic(topic) => topic.config.accepts_promotions,
        Target::Fork { descriptor, .. } => {
            descriptor.configs.iter().any(|(name, _)| name == FORK_PROMOTE_ENABLE)
        }
    }
}

async fn resolve_parent(node: &Node, principal: &Principal, fork: &Target) -> Result<Target> {
    let Target::Fork { descriptor, .. } = fork else { unreachable!("the target is a fork") };
    let create_refusal = |cause: String| {
        let name = principal.get_visible_name(fork);
        RequestError::new(ResponseError::PolicyViolation, format!("cannot promote {name}: {cause}"))
    };
    let parent_name = principal.strip_branch_name(&descriptor.parent_name);
    let parent = node.revalidate(descriptor.parent_id).await.map_err(|error| {
        match error.is_not_found() {
            true => create_refusal(format!("its parent {parent_name} was dropped")),
            false => error,
        }
    })?;
    principal.authorize(Access::Write, &parent)?;
    // A conflict shows which keys the parent has received.
    principal.authorize(Access::Use, &parent)?;
    principal.authorize_followed_sources(&node.resolver, &parent).await?;
    node.security.owners_over_quota.check_append(&parent)?;
    if !accepts_promotions(&parent) {
        return Err(create_refusal(format!(
            "its parent {parent_name} lacks {FORK_PROMOTE_ENABLE}=true"
        )));
    }
    Ok(parent)
}

/// After an error, this request has appended nothing.
pub(crate) async fn promote_fork(
    node: &Arc<Node>,
    principal: &Principal,
    request: PromotionRequest,
) -> Result<PromotionReport> {
    let deadline = Instant::now() + WORK_TIMEOUT;
    let (task_node, principal) = (node.clone(), principal.clone());
    let promote = async move {
        let node = &task_node;
        let fork = resolve_fork(node, &principal, &request.name, Access::Use).await?;
        let parent = resolve_parent(node, &principal, &fork).await?;
        let action = AuditedAction::new("fork.promote", fork.get_name())
            .with_detail(format!("parent={}", parent.get_name()));
        let audit_command = node.audit_command(&principal, action, CatalogCommand::NoChange);
        let (principal, check, results) = (&principal, request.check, BTreeMap::new());
        Coordinator {
            node,
            principal,
            fork,
            parent,
            check,
            deadline,
            results,
            searches: BTreeMap::new(),
        }
        .run(request, audit_command)
        .await
    };
    node.environment.spawn_with_handle(Pool::Fork, promote).await
}

impl Coordinator<'_> {
    async fn run(
        mut self,
        request: PromotionRequest,
        audit_command: CatalogCommand,
    ) -> Result<PromotionReport> {
        let partitions = 0..self.fork.get_placement().partition_count;
        self.query_with_retries(partitions.map(|partition| (partition, None)).collect()).await?;
        let refusal = find_refusal(&request, &self.results);
        let is_stopped = |result: &PartitionResult| {
            !matches!(result.report.state, PartitionState::Ready | PartitionState::Promoted)
        };
        if refusal.is_none() && !self.results.values().any(is_stopped) {
            self.search_other_partitions().await?;
        }
        let mut interruption = None;
        if !request.is_dry_run && refusal.is_none() && !self.results.values().any(is_stopped) {
            let ready = self.results.values().filter(|r| r.report.state == PartitionState::Ready);
            let selection = ready.map(|result| (result.report.partition, Some(result.own_end)));
            let selection: Selection = selection.collect();
            if !selection.is_empty() {
                commit_command(self.node, TrafficClass::Fork, audit_command).await?;
            }
            interruption = self.promote_partitions(selection).await.err();
        }
        let parent_name = self.principal.get_visible_name(&self.parent).to_owned();
        Ok(create_report(request, parent_name, self.results, refusal, interruption))
    }

    fn get_partition_counts(&self) -> PartitionCounts {
        PartitionCounts {
            fork: self.fork.get_placement().partition_count,
            parent: self.parent.get_placement().partition_count,
        }
    }

    /// Searches for the fork's keys in the partitions that other default partitioners select.
    async fn search_other_partitions(&mut self) -> Result<()> {
        let own_keys = BTreeMap::from_iter(
            self.results.iter().map(|(partition, result)| (*partition, result.keys.decode_keys())),
        );
        self.searches = plan_key_searches(own_keys, self.get_partition_counts()).await;
        let selection = self.searches.keys().map(|partition| (*partition, None)).collect();
        self.query_with_retries(selection).await
    }

    /// The first partition goes alone, so that of two promotions of the same keys one gets none.
    async fn promote_partitions(&mut self, mut selection: Selection) -> Result<()> {
        let Some(&(first_partition, _)) = selection.first() else { return Ok(()) };
        let others = selection.split_off(1);
        self.query_with_retries(selection).await?;
        if self.results[&first_partition].report.state == PartitionState::Promoted {
            self.query_with_retries(others).await?;
        }
        Ok(())
    }

    /// Returns an error if a selected partition has no answer by the deadline.
    async fn query_with_retries(&mut self, mut selection: Selection) -> Result<()> {
        while let Some(error) = self.query_leaders(&mut selection).await {
            if !error.is_retriable() || error.is_not_found() || Instant::now() >= self.deadline {
                return Err(error);
            }
            sleep(RETRY_DELAY).await;
            // A shard refuses a fork that was validated before its last collection.
            for target in [&mut self.fork, &mut self.parent] {
                match timeout_at(self.deadline, self.node.revalidate(target.get_id())).await {
                    Ok(Ok(validated)) => *target = validated,
                    Ok(Err(error)) if error.is_not_found() => {
                        let message =
                            format!("{} was dropped", self.principal.get_visible_name(target));
                        return Err(RequestError::new(
                            ResponseError::UnknownTopicOrPartition,
                            message,
                        ));
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }

    /// Removes the answered partitions from `selection`, and returns an error of one that remains.
    async fn query_leaders(&mut self, selection: &mut Selection) -> Option<RequestError> {
        let (placement, view) = (self.parent.get_placement(), self.node.gossip.get_view().clone());
        let mut selections = BTreeMap::<Option<NodeId>, BTreeMap<ShardId, Selection>>::new();
        for (partition, own_end) in selection.drain(..) {
            let shard_id = placement.get_shard_id(partition);
            let shards = selections.entry(view.get_shard(shard_id).leader).or_default();
            shards.entry(shard_id).or_default().push((partition, own_end));
        }
        let calls = selections.iter().map(|(leader, shards)| self.query_leader(*leader, shards));
        let (responses, mut first_error) = (join_all(calls).await, None);
        for (shards, response) in selections.into_values().zip(responses) {
            let selected: Selection = shards.into_values().flatten().collect();
            let answers = response.unwrap_or_else(|error| vec![Err(error); selected.len()]);
            for ((partition, own_end), answer) in selected.into_iter().zip(answers) {
                if let Err(error) = self.accept_answer(partition, answer) {
                    selection.push((partition, own_end));
                    first_error.get_or_insert(error);
                }
            }
        }
        first_error
    }

    async fn query_leader(
        &self,
        leader: Option<NodeId>,
        shards: &BTreeMap<ShardId, Selection>,
    ) -> Result<Vec<PartitionAnswer>> {
        let leader = leader.ok_or_else(|| RequestError::not_leader("a partition has no leader"))?;
        let create_task = |&(partition, own_end): &(u32, Option<i64>)| PartitionTask {
            parent: self.parent.get_source(partition),
            is_continuous: self.fork.get_source(partition).prefix.is_continuous,
            own_end,
            search: self.searches.get(&partition).map(|keys| KeySearch {
                keys: keys.clone(),
                partition_counts: self.get_partition_counts(),
                fork: self.fork.get_source(partition),
            }),
        };
        let create_tasks = |(shard_id, selection): (&ShardId, &Selection)| {
            (*shard_id, selection.iter().map(create_task).collect())
        };
        let query = PromotionQuery {
            fork_id: self.fork.get_id(),
            fork_catalog_index: self.fork.get_catalog_index(),
            parent_catalog_index: self.parent.get_catalog_index(),
            principal_key: self.principal.key,
            check: self.check,
            timeout: self.deadline.saturating_duration_since(Instant::now()),
            shards: shards.iter().map(create_tasks).collect(),
        };
        let request = Request::Shard(ShardRequest::Promote(query));
        let call = self.node.call(leader, TrafficClass::Fork, &request);
        timeout_at(self.deadline + ANSWER_TIMEOUT, call).await?
    }

    fn accept_answer(&mut self, partition: u32, answer: PartitionAnswer) -> Result<()> {
        if self.searches.contains_key(&partition) {
            if let Some(search) = answer?.filter(|s| s.report.state != PartitionState::Ready) {
                let report = &mut self.results.entry(partition).or_insert(search.clone()).report;
                (report.state, report.reason) = (search.report.state, search.report.reason);
                report.conflict_count = search.report.conflict_count;
            }
            self.searches.remove(&partition);
            return Ok(());
        }
        // Only a partition that has passed the first round is sent to be promoted.
        let earlier = self.results.get_mut(&partition).map(|result| &mut result.report.state);
        match (answer, earlier) {
            (Err(error), Some(state)) if error.is(ResponseError::RequestTimedOut) => {
                *state = PartitionState::Unknown;
                Err(error)
            }
            (Err(error), _) => Err(error),
            // The proposal of an earlier call can still commit.
            (Ok(Some(result)), Some(PartitionState::Unknown))
                if result.report.state == PartitionState::Unchecked =>
            {
                Ok(())
            }
            (Ok(result), _) => {
                self.results.extend(result.map(|result| (partition, result)));
                Ok(())
            }
        }
    }
}
