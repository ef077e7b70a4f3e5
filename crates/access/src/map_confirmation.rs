//! Keeps an old cluster map from producing a final answer. See `journal/decisions/map-confirmation.md`.
//!
//! A success that a shard or the catalog has validated needs no confirmation, so production needs
//! no controller. A refusal, and an answer that states the map's content, is sent only if a
//! controller read that began after the request shows that the map was current.

use std::sync::Arc;
use std::time::Duration;

use forklog_api::{AdminError, AdminErrorKind, AdminRequest};
use forklog_cluster::{
    Cluster, FreshMap, Freshness, RequestError, Result, TrafficClass, create_unconfirmed_map_error,
};
use forklog_logs::Target;
use tokio::time::timeout;

use crate::principal::Principal;

/// A refusal holds up the later responses of its Kafka connection for this long at most.
const DATA_PATH_TIMEOUT: Duration = Duration::from_millis(200);

pub struct MapConfirmer {
    pub(crate) cluster: Arc<Cluster>,
}

/// Which outcomes of a request an old map can make wrong.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum MapDependence {
    /// It reports or repairs one node's knowledge, also without a controller.
    None,
    /// A shard or the catalog validates its success.
    Refusal,
    /// Like `Refusal`, but see [`MapConfirmer::confirm_configs`].
    AppendRefusal,
    AnyOutcome,
}

impl MapDependence {
    pub fn from_request(request: &AdminRequest) -> Self {
        use AdminRequest::*;
        match request {
            ClusterStatus
            | GetThroughput { .. }
            | GetTraffic { .. }
            | InitCluster
            | ClaimObjects
            | ConfirmDisks
            | MoveStore { .. }
            | RecoverCluster { .. } => Self::None,
            AppendRecords(_) | AppendKeyedRecords(_) | DescribeAppendConfigs { .. } => {
                Self::AppendRefusal
            }
            ReadRecords(_)
            | WaitForRecords { .. }
            | DescribePartitions { .. }
            | GetGroupLag { .. }
            | CreateFork(_)
            | DropFork { .. }
            | DropForkTree { .. }
            | RenewFork { .. }
            | DescribeFork { .. } => Self::Refusal,
            // No added partition can change its result.
            SearchRecords(search) if search.partitions.is_some() => Self::Refusal,
            // It confirms the map itself, unless its filters exclude all further partitions.
            QueryRecords(_) => Self::Refusal,
            // It needs a `FreshMap`, and so confirms the map itself.
            ListTopics { .. } => Self::Refusal,
            _ => Self::AnyOutcome,
        }
    }
}

fn get_class(principal: &Principal) -> TrafficClass {
    if principal.is_agent() { TrafficClass::Fork } else { TrafficClass::Production }
}

impl MapConfirmer {
    /// Returns once the map has every change that was committed before the call. Fails if one of
    /// them has changed `principal`.
    pub async fn confirm_map(&self, principal: &Principal) -> Result<FreshMap> {
        let map = self.cluster.read_map(Freshness::Linearizable(get_class(principal))).await?;
        if principal.identity.is_revoked(&self.cluster) {
            return Err(RequestError::not_leader(format!("{} has changed; retry", principal.name)));
        }
        Ok(map)
    }

    /// [`Self::confirm_map`] for the Kafka data path, which waits for no election.
    pub async fn confirm_grants(&self, principal: &Principal) -> Result<()> {
        self.cluster
            .gossip
            .get_view()
            .controller_leader
            .ok_or_else(create_unconfirmed_map_error)?;
        let result = timeout(DATA_PATH_TIMEOUT, self.confirm_map(principal)).await;
        result.map_err(|_| create_unconfirmed_map_error())?.map(drop)
    }

    /// Fails unless `map_version` is current. Without the controller, most nodes having no newer map
    /// is enough: the retries of a record that breaks its topic's configs would block its producer.
    pub async fn confirm_configs(&self, principal: &Principal, map_version: u64) -> Result<()> {
        let read_from_majority = self.cluster.read_map(Freshness::Majority(get_class(principal)));
        let is_confirmed = self.confirm_grants(principal).await.is_ok()
            || matches!(timeout(DATA_PATH_TIMEOUT, read_from_majority).await, Ok(Ok(_)));
        let is_current = is_confirmed && self.cluster.map.load().version == map_version;
        is_current.then_some(()).ok_or_else(create_unconfirmed_map_error)
    }

    /// Returns the current target. Only the result of `resolve` shows whether it rests on the map,
    /// which can change during the call, or on a fork's descriptor lease.
    pub async fn resolve_on_confirmed_map<F: Future<Output = Result<Target>>>(
        &self,
        principal: &Principal,
        resolve: impl Fn() -> F,
    ) -> Result<Target> {
        let target = self.run_on_confirmed_map(principal, MapDependence::Refusal, &resolve).await?;
        if target.is_fork() {
            return Ok(target);
        }
        self.run_on_confirmed_map(principal, MapDependence::AnyOutcome, resolve).await
    }

    /// Runs `attempt`, and once more if it gave a refusal from a map that proves to be old.
    pub async fn run_on_confirmed_map<T, E, F>(
        &self,
        principal: &Principal,
        dependence: MapDependence,
        attempt: impl Fn() -> F,
    ) -> Result<T, E>
    where
        F: Future<Output = Result<T, E>>,
        E: Clone + Into<AdminError> + From<RequestError>,
    {
        use AdminErrorKind::*;
        if dependence == MapDependence::AnyOutcome {
            self.confirm_map(principal).await?;
        }
        let map = self.cluster.map.load_full();
        let error = match (attempt().await, dependence) {
            (Err(error), MapDependence::Refusal | MapDependence::AppendRefusal) => error,
            (result, _) => return result,
        };
        let confirmation = match error.clone().into().kind {
            // A shard's quorum has decided these.
            Conflict | IdempotencyKeyReused | OutOfRange => return Err(error),
            kind if kind.is_retriable() => return Err(error),
            TooLarge | InvalidArgument if dependence == MapDependence::AppendRefusal => {
                self.confirm_configs(principal, map.version).await
            }
            _ => self.confirm_map(principal).await.map(drop),
        };
        confirmation?;
        // A second attempt counts against the caller's rate quotas again.
        let is_unchanged = self.cluster.map.load().has_same_topics_and_users(&map);
        if is_unchanged { Err(error) } else { attempt().await }
    }
}
