//! Serves the group APIs, and follows the leadership of shards.

mod administration;
mod consumer;
mod consumer_request;
mod description;
mod membership;
mod offset_fetch_response;
mod offsets;
mod reset_offsets;
mod staged_offsets;
mod subscription;
mod topic_ids;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use forklog_env::{Environment, Pool};
use futures::future::{AbortHandle, abortable, join_all};
use futures::{FutureExt, StreamExt, stream};
use kafka_protocol::ResponseError;
use parking_lot::RwLock;
use tokio::time::timeout;

pub use self::staged_offsets::create_refusal_response;
pub use self::topic_ids::FIRST_TOPIC_ID_VERSION;
use crate::limits::MAX_IDENTIFIER_BYTES;
use crate::scope::Resolution;
use crate::shard::{Dependencies, Shard};
use crate::{
    BackendError, ConsumerSettings, GroupBackend, GroupKey, HeldReply, KafkaResult, RequestContext,
    ResolvedLog,
};

/// How long a request waits for the controller.
const CATALOG_TIMEOUT: Duration = Duration::from_secs(2);
/// How long it then waits for the names that do not need the controller.
const LOCAL_CATALOG_TIMEOUT: Duration = Duration::from_millis(50);
/// Of the groups that one request of an agent names.
const CONCURRENT_AGENT_GROUP_COUNT: usize = 64;

/// Closes the shard and cancels its timers when dropped.
struct LedShard<B: GroupBackend> {
    shard: Arc<Shard<B>>,
    timers: AbortHandle,
}

impl<B: GroupBackend> Drop for LedShard<B> {
    fn drop(&mut self) {
        self.shard.close();
        self.timers.abort();
    }
}

/// The group coordinator for the shards that this node leads.
pub struct Coordinator<B: GroupBackend> {
    dependencies: Arc<Dependencies<B>>,
    shards: RwLock<BTreeMap<u32, LedShard<B>>>,
}

impl<B: GroupBackend> Coordinator<B> {
    /// Timers run on `pool`, which also selects the groups that the coordinator takes over when it
    /// gains a shard: the agents' for [`Pool::Fork`], else production's. Send it only their requests.
    pub fn new(
        environment: Environment,
        pool: Pool,
        settings: ConsumerSettings,
        backend: B,
    ) -> Arc<Self> {
        let history = Default::default();
        let dependencies = Arc::new(Dependencies { environment, pool, settings, backend, history });
        let coordinator =
            Arc::new(Self { dependencies: dependencies.clone(), shards: RwLock::default() });
        let task = Self::follow_leadership(Arc::downgrade(&coordinator), dependencies.clone());
        dependencies.environment.spawn(pool, task);
        coordinator
    }

    /// Opens shards without waiting for a request, so that groups without requests expire.
    async fn follow_leadership(coordinator: Weak<Self>, dependencies: Arc<Dependencies<B>>) {
        let backend = &dependencies.backend;
        while let Some(coordinator) = coordinator.upgrade() {
            (coordinator.shards.write())
                .retain(|id, led| backend.get_leader_term(*id) == Some(led.shard.term));
            for shard_id in backend.list_led_shards() {
                coordinator.open_shard(shard_id);
            }
            drop(coordinator);
            backend.wait_for_leadership_change().await;
        }
    }

    /// Returns the shard's state for the current term, or `None` if this node does not lead it.
    fn open_shard(&self, shard_id: u32) -> Option<Arc<Shard<B>>> {
        let Dependencies { environment, pool, backend, .. } = &*self.dependencies;
        let term = backend.get_leader_term(shard_id)?;
        let find_current = |shards: &BTreeMap<u32, LedShard<B>>| {
            shards.get(&shard_id).filter(|led| led.shard.term >= term).map(|led| led.shard.clone())
        };
        if let Some(shard) = find_current(&self.shards.read()) {
            return Some(shard);
        }
        let mut shards = self.shards.write();
        find_current(&shards).or_else(|| {
            let shard = Shard::new(self.dependencies.clone(), shard_id, term);
            let (task, timers) = abortable(shard.clone().run_timers());
            environment.spawn(*pool, task.map(drop));
            shards.insert(shard_id, LedShard { shard: shard.clone(), timers });
            Some(shard)
        })
    }

    async fn load_shard(&self, shard_id: u32) -> KafkaResult<Arc<Shard<B>>> {
        let shard = self.open_shard(shard_id).ok_or(ResponseError::NotCoordinator)?;
        shard.load_groups().await?;
        Ok(shard)
    }

    /// Returns the group's key and its shard.
    async fn locate_group(
        &self,
        context: &RequestContext<B::Principal>,
        group_id: &str,
    ) -> KafkaResult<(GroupKey, Arc<Shard<B>>)> {
        if group_id.len() > MAX_IDENTIFIER_BYTES {
            return Err(ResponseError::InvalidGroupId);
        }
        if !self.dependencies.backend.can_use_group(&context.principal, group_id) {
            self.dependencies.backend.confirm_grants(&context.principal).await?;
            return Err(ResponseError::GroupAuthorizationFailed);
        }
        let key = GroupKey { namespace: context.namespace.clone(), group_id: group_id.to_owned() };
        let shard_id = self.dependencies.backend.get_shard_id(&key);
        let shard =
            self.load_shard(shard_id.ok_or(ResponseError::CoordinatorNotAvailable)?).await?;
        // The shard's term can be that after a split which has moved the group.
        if self.dependencies.backend.get_shard_id(&key) != shard_id {
            return Err(ResponseError::NotCoordinator);
        }
        Ok((key, shard))
    }

    /// Returns `result`, or NOT_COORDINATOR if it would make a client change its member ID and this node
    /// turns out to be deposed. The real coordinator would wait for the abandoned ID.
    async fn confirm_fencing<T>(
        &self,
        context: &RequestContext<B::Principal>,
        group_id: &str,
        result: KafkaResult<T>,
    ) -> KafkaResult<T> {
        use ResponseError::*;
        let fencing_errors = [
            UnknownMemberId,
            IllegalGeneration,
            MemberIdRequired,
            FencedInstanceId,
            FencedMemberEpoch,
            UnreleasedInstanceId,
        ];
        if result.as_ref().is_err_and(|error| fencing_errors.contains(error)) {
            self.locate_group(context, group_id).await?.1.read_store(|_| ()).await?;
            context.connection_flags.set_former_member(group_id, true);
        }
        result
    }

    /// Runs `tasks`, each of which serves one group of a request. An agent's request is charged for each.
    async fn serve_groups<T>(
        &self,
        context: &RequestContext<B::Principal>,
        tasks: impl Iterator<Item = impl Future<Output = T>>,
    ) -> Vec<T> {
        if self.dependencies.pool != Pool::Fork {
            return join_all(tasks).await;
        }
        let mut tasks = tasks.enumerate();
        let (mut running, mut results) = (stream::FuturesOrdered::new(), Vec::new());
        loop {
            while running.len() < CONCURRENT_AGENT_GROUP_COUNT
                && let Some((index, task)) = tasks.next()
            {
                running.push_back(async move {
                    if index > 0 {
                        self.dependencies.backend.admit_request_part(&context.principal).await;
                    }
                    task.await
                });
            }
            let Some(result) = running.next().await else { return results };
            results.push(result);
        }
    }

    fn generate_nonce(&self) -> u128 {
        let generate_half = || u128::from(self.dependencies.environment.generate_random_u64());
        generate_half() << 64 | generate_half()
    }

    async fn resolve_topics(
        &self,
        context: &RequestContext<B::Principal>,
        names: &[&str],
    ) -> Vec<Resolution> {
        let logs = self.resolve_logs(context, names).await;
        // Anyone can share a fork under a name that a production application subscribes to.
        let has_topic = logs.iter().flatten().flatten().any(|log| !log.topic.is_fork);
        let is_meant = |log: &ResolvedLog| log.is_readable || !log.topic.is_fork || !has_topic;
        logs.into_iter().map(|log| Ok(log?.filter(is_meant).map(|log| log.topic))).collect()
    }

    /// One result for each name. Production topics resolve even if other names fail.
    async fn resolve_logs(
        &self,
        context: &RequestContext<B::Principal>,
        names: &[&str],
    ) -> Vec<Result<Option<ResolvedLog>, BackendError>> {
        let backend = &self.dependencies.backend;
        if let Ok(Ok(topics)) =
            timeout(CATALOG_TIMEOUT, backend.resolve_topics(&context.principal, names)).await
        {
            return topics.into_iter().map(Ok).collect();
        }
        let resolutions = names.chunks(1).map(|name| async move {
            let result =
                timeout(LOCAL_CATALOG_TIMEOUT, backend.resolve_topics(&context.principal, name))
                    .await;
            Ok(result.map_err(|_| BackendError::Unavailable)??.pop().flatten())
        });
        join_all(resolutions).await
    }
}

async fn wait_for_reply<T>(reply: HeldReply<T>) -> KafkaResult<T> {
    reply.await.unwrap_or(Err(ResponseError::NotCoordinator))
}

fn get_error_code<T>(result: &KafkaResult<T>) -> i16 {
    result.as_ref().err().map_or(0, ResponseError::code)
}
