//! Resolves names that the cluster map lacks, which are mostly forks.
//!
//! A fork on whose descriptor this node holds a lease is resolved without a request. Every other
//! answer follows a controller read that began after the lookup. See `journal/decisions/descriptor-leases.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_admission::{Component, Memory};
use forklog_cluster::protocol::{
    DESCRIPTOR_LEASE, DescriptorAnswer, DescriptorAnswers, DescriptorQuery, ForkUse, LeaseHolder,
    LookUpDescriptors, RenewLeases, TopicKey, UsedForks,
};
use forklog_cluster::{Cluster, RequestError, Result, create_expired_error};
use forklog_core::TopicId;
use forklog_core::catalog::{ForkScope, Topic};
use forklog_env::Pool;
use forklog_replication::LeaseDuration;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::{sleep, timeout};

use crate::descriptor_cache::{DescriptorCache, ForkVersion};
use crate::fork_uses::{UseGuard, UseReporter, UseTracker};
use crate::tail_quotas::OwnersOverQuota;
use crate::target::Target;

const MAX_LOOKUPS_PER_REQUEST: usize = 4096;
/// Further lookups wait, and then share one request.
const MAX_CONCURRENT_REQUESTS: usize = 4;
const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Query {
    key: TopicKey,
    /// The query renews the lease of a fork that is in this scope.
    use_scope: Option<ForkScope>,
    requests_lease: bool,
}

impl Query {
    fn create_message(&self, cached: Option<&ForkVersion>) -> DescriptorQuery {
        let Self { key, use_scope, requests_lease } = self.clone();
        let cached_version = cached.map(|fork| (fork.descriptor.id, fork.catalog_index));
        DescriptorQuery { key, cached_version, use_scope, requests_lease }
    }
}

struct Waiter {
    /// Reports the use unless the lookup is answered.
    use_guard: Option<UseGuard>,
    reply: oneshot::Sender<Result<Target>>,
}

impl Waiter {
    fn send_answer(self, answer: Result<Target>) {
        self.use_guard.inspect(UseGuard::cancel_report);
        let _ = self.reply.send(answer);
    }
}

pub struct LogDirectory {
    pub cluster: Arc<Cluster>,
    pub owners_over_quota: OwnersOverQuota,
    pub uses: UseTracker,
    holder: LeaseHolder,
    /// Only fork threads wait for this lock.
    cache: Mutex<DescriptorCache>,
    lookups: mpsc::UnboundedSender<(Query, Waiter)>,
    prefetch_permit: Arc<Semaphore>,
}

pub struct DirectoryTask(mpsc::UnboundedReceiver<(Query, Waiter)>, UseReporter);

impl LogDirectory {
    pub fn new(cluster: Arc<Cluster>, memory: &Memory) -> (Arc<Self>, DirectoryTask) {
        let (lookups, receiver) = mpsc::unbounded_channel();
        let (uses, reporter) = UseTracker::new();
        let process_id = cluster.environment.generate_random_u64();
        let directory = Self {
            holder: LeaseHolder { node_id: cluster.config.node_id, process_id },
            cache: Mutex::new(DescriptorCache::new(memory.budget.descriptor_cache)),
            owners_over_quota: OwnersOverQuota::new(cluster.clone()),
            cluster,
            uses,
            lookups,
            prefetch_permit: Arc::new(Semaphore::new(1)),
        };
        (Arc::new(directory), DirectoryTask(receiver, reporter))
    }

    fn get_time(&self) -> Duration {
        self.cluster.environment.get_time_since_boot()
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
        self.start_lookup(Query { key: TopicKey::Id(id), use_scope: None, requests_lease: true })
    }

    /// Authorizes nothing. Only a use takes a descriptor lease, so that the lookup before a drop
    /// causes no revocation.
    pub fn look_up(
        &self,
        key: TopicKey,
        use_scope: Option<ForkScope>,
    ) -> impl Future<Output = Result<Target>> + use<> {
        self.start_lookup(Query { key, requests_lease: use_scope.is_some(), use_scope })
    }

    /// Returns the fork that `key` denoted last on this node, which can have been dropped since.
    /// Never waits for the cache's lock.
    pub fn find_last_known_fork(&self, key: &TopicKey) -> Option<Target> {
        self.cache.try_lock()?.find_last_version(key).map(Target::from)
    }

    /// Takes a lease on a new fork while its creation is answered, so that its first use on this node
    /// needs no request. A burst of creations takes one at a time.
    pub fn prefetch_descriptor(&self, fork_id: TopicId) {
        if let Ok(permit) = self.prefetch_permit.clone().try_acquire_owned() {
            let lookup = self.revalidate(fork_id);
            self.cluster.environment.spawn(Pool::Fork, async move { drop((lookup.await, permit)) });
        }
    }

    fn start_lookup(&self, query: Query) -> impl Future<Output = Result<Target>> + use<> {
        let find_leased = || self.cache.try_lock()?.find_leased(&query.key, self.get_time());
        let topic = self.find_topic(&query.key).map(Target::Topic);
        let known = topic.or_else(|| find_leased().map(Target::from));
        let pending = known.ok_or_else(|| {
            let (reply, result) = oneshot::channel();
            let create_use = |scope| ForkUse { forks: UsedForks::One(query.key.clone()), scope };
            let use_guard =
                query.use_scope.clone().map(|scope| self.uses.record_use(create_use(scope)));
            let _ = self.lookups.send((query, Waiter { use_guard, reply }));
            result
        });
        async move {
            match pending {
                Ok(target) => Ok(target),
                Err(result) => result
                    .await
                    .unwrap_or_else(|_| Err(RequestError::not_leader("the node is stopping"))),
            }
        }
    }

    /// After it succeeds, this node resolves `fork_ids` only with new answers of the controller.
    pub fn revoke_leases(&self, holder: LeaseHolder, fork_ids: &[TopicId]) -> Result<()> {
        if holder != self.holder {
            return Err(RequestError::not_leader("another process of this node holds the leases"));
        }
        let mut cache = self.cache.lock();
        let now = self.get_time();
        fork_ids.iter().for_each(|&fork_id| cache.revoke_lease(fork_id, now));
        Ok(())
    }

    /// Caches the `response` to `queries`, which were sent at `request_time`, and returns their results.
    fn accept_answers(
        &self,
        queries: Vec<(Query, Option<ForkVersion>)>,
        response: DescriptorAnswers,
        request_time: Duration,
    ) -> Vec<Result<Target>> {
        self.owners_over_quota.replace_owners(response.owners_over_quota);
        let mut cache = self.cache.lock();
        let accept_answer =
            |((query, cached), answer): ((Query, Option<ForkVersion>), _)| match answer {
                DescriptorAnswer::Topic(topic) => Ok(Target::Topic(topic)),
                DescriptorAnswer::Fork { descriptor, catalog_index, lease_ms } => {
                    let descriptor =
                        descriptor.or(cached.map(|fork| fork.descriptor)).ok_or_else(|| {
                            RequestError::timed_out("the controller's response lacks a descriptor")
                        })?;
                    let version = ForkVersion { descriptor, catalog_index };
                    let lease =
                        LeaseDuration::from_holder_duration(Duration::from_millis(lease_ms.into()));
                    cache.insert(version.clone(), request_time, lease.min(DESCRIPTOR_LEASE));
                    Ok(version.into())
                }
                DescriptorAnswer::Missing { has_expired } => {
                    cached.inspect(|fork| cache.remove(fork.descriptor.id));
                    Err(match query.key {
                        TopicKey::Name(name) if has_expired => create_expired_error(&name),
                        key => key.create_missing_error(),
                    })
                }
            };
        queries.into_iter().zip(response.answers).map(accept_answer).collect()
    }

    /// Answers `lookups` with one request at most.
    async fn answer_lookups(&self, lookups: Vec<(Query, Waiter)>) {
        let (mut waiters, request_time) = (BTreeMap::<_, Vec<_>>::new(), self.get_time());
        for (query, waiter) in lookups.into_iter().filter(|(_, waiter)| !waiter.reply.is_closed()) {
            let leased = self.cache.lock().find_leased(&query.key, request_time);
            match leased {
                Some(version) => waiter.send_answer(Ok(version.into())),
                None => waiters.entry(query).or_default().push(waiter),
            }
        }
        if waiters.is_empty() {
            return;
        }
        let add_version = |(query, waiters): (Query, _)| {
            let cached = self.cache.lock().find_last_version(&query.key);
            ((query, cached), waiters)
        };
        let (queries, waiters): (Vec<_>, Vec<_>) = waiters.into_iter().map(add_version).unzip();
        let request = LookUpDescriptors { holder: self.holder, queries: create_messages(&queries) };
        match self.cluster.query_catalog(request).await {
            Ok(response) => {
                let results = self.accept_answers(queries, response, request_time);
                for (result, waiters) in results.into_iter().zip(waiters) {
                    waiters.into_iter().for_each(|waiter| waiter.send_answer(result.clone()));
                }
            }
            Err(RequestError { message, .. }) => {
                let error =
                    RequestError::not_leader(format!("cannot reach the fork catalog: {message}"));
                for waiter in waiters.into_iter().flatten() {
                    let _ = waiter.reply.send(Err(error.clone()));
                }
            }
        }
    }

    /// Runs on the fork pool, so that the leases of forks also wait while that pool cannot read its
    /// requests.
    async fn renew_leases(self: Arc<Self>, mut reporter: UseReporter, memory: Arc<Memory>) {
        loop {
            sleep(RENEWAL_INTERVAL).await;
            let (report, request_time) = (reporter.create_report(&self.cluster), self.get_time());
            let renewals = {
                let mut cache = self.cache.lock();
                cache.remove_unused(request_time);
                memory.record(Component::DescriptorCache, cache.get_used_bytes());
                cache.list_renewals(request_time)
            };
            if self.cluster.map.load().version == 0 {
                reporter.acknowledge_report(0);
                continue;
            }
            let create_query = |version: ForkVersion| {
                let key = TopicKey::Id(version.descriptor.id);
                (Query { key, use_scope: None, requests_lease: true }, Some(version))
            };
            let queries = Vec::from_iter(renewals.into_iter().map(create_query));
            let request =
                RenewLeases { holder: self.holder, queries: create_messages(&queries), report };
            if let Ok(Ok((response, clock_ms))) =
                timeout(RENEWAL_TIMEOUT, self.cluster.query_catalog(request)).await
            {
                self.accept_answers(queries, response, request_time);
                reporter.acknowledge_report(clock_ms);
            }
        }
    }
}

fn create_messages(queries: &[(Query, Option<ForkVersion>)]) -> Vec<DescriptorQuery> {
    queries.iter().map(|(query, cached)| query.create_message(cached.as_ref())).collect()
}

impl DirectoryTask {
    pub async fn serve(self, directory: Arc<LogDirectory>, memory: Arc<Memory>) {
        let (Self(mut queue, reporter), environment) = (self, &directory.cluster.environment);
        environment.spawn(Pool::Fork, directory.clone().renew_leases(reporter, memory));
        let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_REQUESTS));
        while let Ok(permit) = permits.clone().acquire_owned().await {
            let (directory, mut lookups) = (directory.clone(), Vec::new());
            queue.recv_many(&mut lookups, MAX_LOOKUPS_PER_REQUEST).await;
            environment.spawn(Pool::Fork, async move {
                directory.answer_lookups(lookups).await;
                drop(permit);
            });
        }
    }
}
