//! Resolves names that the cluster map lacks, which are mostly forks.
//!
//! Descriptors are fetched on demand and cached. Each answer follows a controller read that began
//! after the request, and that names the forks dropped since the previous read. One such read serves
//! all requests that are waiting.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_admission::{Component, Memory};
use forklog_cluster::protocol::{ForkUse, Lookup, Resolve, TopicKey, UsedForks};
use forklog_cluster::{Cluster, RequestError, Result, TrafficClass};
use forklog_core::TopicId;
use forklog_core::catalog::{ForkScope, Topic};
use forklog_env::Pool;
use forklog_kafka::protocol::ResponseError;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout};

use crate::descriptor_cache::{CachedFork, DescriptorCache};
use crate::fork_uses::{UseGuard, UseReporter, UseTracker};
use crate::tail_quotas::OwnersOverQuota;
use crate::target::Target;

/// A descriptor that was not used for one or two of these leaves the cache.
const SWEEP_INTERVAL: Duration = Duration::from_secs(30);
const MAX_KEYS_PER_ROUND: usize = 4096;

struct Query {
    key: TopicKey,
    /// The query renews the lease of a fork that is in this scope.
    use_scope: Option<ForkScope>,
    /// Reports the use unless the controller answers the query.
    use_guard: Option<UseGuard>,
    reply: oneshot::Sender<Result<Target>>,
}

impl Query {
    fn send_answer(self, answer: Result<Target>) {
        self.use_guard.inspect(UseGuard::cancel_report);
        let _ = self.reply.send(answer);
    }
}

pub struct LogDirectory {
    pub cluster: Arc<Cluster>,
    pub owners_over_quota: OwnersOverQuota,
    pub uses: UseTracker,
    queries: mpsc::UnboundedSender<Query>,
}

pub struct DirectoryTask(mpsc::UnboundedReceiver<Query>, UseReporter);

impl LogDirectory {
    pub fn new(cluster: Arc<Cluster>) -> (Arc<Self>, DirectoryTask) {
        let (queries, receiver) = mpsc::unbounded_channel();
        let (uses, reporter) = UseTracker::new();
        (
            Arc::new(Self {
                cluster,
                owners_over_quota: OwnersOverQuota::default(),
                uses,
                queries,
            }),
            DirectoryTask(receiver, reporter),
        )
    }

    pub fn find_topic(&self, key: &TopicKey) -> Option<Arc<Topic>> {
        let map = self.cluster.map.load();
        match key {
            TopicKey::Name(name) => map.get_topic(name).cloned(),
            TopicKey::Id(id) => map.get_topic_by_id(*id).cloned(),
        }
    }

    /// Confirms again that a topic or fork exists. Only for an ID that was already authorized.
    pub fn revalidate(&self, id: TopicId) -> impl Future<Output = Result<Target>> + use<> {
        self.look_up(TopicKey::Id(id), None)
    }

    /// Authorizes nothing.
    pub fn look_up(
        &self,
        key: TopicKey,
        use_scope: Option<ForkScope>,
    ) -> impl Future<Output = Result<Target>> + use<> {
        let pending = self.find_topic(&key).ok_or_else(|| {
            let (reply, result) = oneshot::channel();
            let create_use = |scope| ForkUse { forks: UsedForks::One(key.clone()), scope };
            let use_guard = use_scope.clone().map(|scope| self.uses.record_use(create_use(scope)));
            let _ = self.queries.send(Query { key, use_scope, use_guard, reply });
            result
        });
        async move {
            match pending {
                Ok(topic) => Ok(Target::Topic(topic)),
                Err(result) => result
                    .await
                    .unwrap_or_else(|_| Err(RequestError::not_leader("the node is stopping"))),
            }
        }
    }
}

impl CachedFork {
    fn needs_renewal(&self, query: &Query, now: Duration) -> bool {
        self.covered_until.is_some_and(|time| time <= now)
            && query.use_scope.as_ref().is_some_and(|scope| scope.contains_fork(&self.descriptor))
    }
}

struct ForkCache {
    validated_index: u64,
    descriptors: DescriptorCache,
}

impl ForkCache {
    fn accept_lookup(
        &mut self,
        key: &TopicKey,
        lookup: Lookup,
        request_time: Duration,
    ) -> Result<Target> {
        match lookup {
            Lookup::Topic(topic) => Ok(Target::Topic(topic)),
            Lookup::Fork { descriptor, covered_ms } => {
                let covered_until =
                    covered_ms.map(|covered_ms| request_time + Duration::from_millis(covered_ms));
                self.descriptors.insert(descriptor.clone(), covered_until);
                Ok(Target::Fork { descriptor, catalog_index: self.validated_index })
            }
            Lookup::Missing { has_expired } => Err(match key {
                TopicKey::Name(name) if has_expired => RequestError::new(
                    ResponseError::UnknownTopicOrPartition,
                    format!("the fork {name} expired: its lease ended without use"),
                ),
                _ => key.create_missing_error(),
            }),
        }
    }

    /// Answers `queries`, except those whose cached fork this round invalidates, and those that
    /// are found to need a renewal.
    async fn run_round(&mut self, directory: &LogDirectory, queries: Vec<Query>) -> Vec<Query> {
        let request_time = directory.cluster.environment.get_time_since_boot();
        let mut keys = BTreeMap::<TopicKey, bool>::new();
        for query in &queries {
            let is_use = match self.descriptors.find(&query.key) {
                Some(fork) if !fork.needs_renewal(query, request_time) => continue,
                Some(_) => true,
                None => matches!(query.use_scope, Some(ForkScope::All)),
            };
            *keys.entry(query.key.clone()).or_default() |= is_use;
        }
        let request = Resolve {
            validated_index: self.validated_index,
            keys: keys.clone().into_iter().collect(),
        };
        let resolution = match directory.cluster.call_controller(TrafficClass::Fork, request).await
        {
            Ok(resolution) => resolution,
            Err(error) => {
                let error = RequestError::not_leader(format!(
                    "cannot reach the fork catalog: {}",
                    error.message
                ));
                queries.into_iter().for_each(|query| drop(query.reply.send(Err(error.clone()))));
                return Vec::new();
            }
        };
        self.validated_index = resolution.catalog_index;
        self.descriptors.invalidate(resolution.invalidations);
        directory.owners_over_quota.replace_owners(resolution.owners_over_quota);
        let mut results = BTreeMap::new();
        for (key, lookup) in keys.keys().zip(resolution.lookups) {
            let result = self.accept_lookup(key, lookup, request_time);
            results.insert(key, result);
        }
        let (mut unanswered, catalog_index) = (Vec::new(), self.validated_index);
        for query in queries {
            let result = results.get(&query.key).cloned().or_else(|| {
                let fork = self.descriptors.find(&query.key)?;
                Some(Ok(Target::Fork { descriptor: fork.descriptor.clone(), catalog_index }))
            });
            let is_renewal_due = keys.get(&query.key) == Some(&false)
                && self
                    .descriptors
                    .find(&query.key)
                    .is_some_and(|fork| fork.needs_renewal(&query, request_time));
            match result.filter(|_| !is_renewal_due) {
                Some(result) => query.send_answer(result),
                None => unanswered.push(query),
            }
        }
        unanswered
    }
}

impl DirectoryTask {
    pub async fn serve(mut self, directory: Arc<LogDirectory>, memory: Arc<Memory>) {
        directory
            .cluster
            .environment
            .spawn(Pool::Fork, self.1.send_reports(directory.cluster.clone()));
        let descriptors = DescriptorCache::new(memory.budget.descriptor_cache);
        let mut cache = ForkCache { validated_index: 0, descriptors };
        let (mut queries, mut last_sweep) = (Vec::new(), Instant::now());
        loop {
            if queries.is_empty() {
                let _ = timeout(SWEEP_INTERVAL, self.0.recv_many(&mut queries, MAX_KEYS_PER_ROUND))
                    .await;
            }
            queries.retain(|query| !query.reply.is_closed());
            if !queries.is_empty() {
                queries = cache.run_round(&directory, queries).await;
            }
            if last_sweep.elapsed() >= SWEEP_INTERVAL {
                last_sweep = Instant::now();
                cache.descriptors.remove_unused();
            }
            cache.descriptors.shrink_to_capacity();
            memory.record(Component::DescriptorCache, cache.descriptors.get_used_bytes());
        }
    }
}
