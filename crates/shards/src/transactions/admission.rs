//! What a coordinator checks before it proposes a command: the resources of fork work, and whether the
//! client's request can be a delayed one.

use std::collections::BTreeSet;

use forklog_admission::{ForkWork, check_replica_capacity};
use forklog_cluster::protocol::{CoordinateTransaction, CoordinatorClient};
use forklog_cluster::{RequestError, Result, TrafficClass, find_participant_shard};
use forklog_core::shard::{CoordinatorCommand, Participant, ProducerEpoch, TransactionKey};
use forklog_core::{ShardId, compute_digest};
use forklog_groups::{GroupKey, RequestEffects, SendOrigin};
use tokio::time::Instant;

use super::coordinator::get_class;
use crate::service::ShardService;

/// The addition of a participant, or its `End`, is as much work as this many bytes of records.
const PARTICIPANT_BYTES: usize = 512;

/// Delays only agents. A service's request can run on production's threads.
pub(super) async fn pace_participants(
    service: &ShardService,
    key: &TransactionKey,
    participants: &[Participant],
) {
    if key.is_production() {
        return;
    }
    let count_bytes = |participant: &Participant| match participant {
        Participant::Log(_) => PARTICIPANT_BYTES + key.transactional_id.len(),
        Participant::Group(group) => {
            PARTICIPANT_BYTES + key.transactional_id.len() + group.group_id.len()
        }
    };
    let work = ForkWork::Append { byte_count: participants.iter().map(count_bytes).sum() };
    let principal_key = u64::from_le_bytes(compute_digest(&key.namespace));
    service.admission.pacer.admit_work(principal_key, work).await;
}

/// Refuses and paces the commands that add state. Those that end a transaction are never refused.
pub(super) async fn admit_fork_work(
    service: &ShardService,
    CoordinateTransaction { shard_id, key, command, .. }: &CoordinateTransaction,
) -> Result<()> {
    let participants = match command {
        CoordinatorCommand::Initialize { expected: None, .. } => &[][..],
        CoordinatorCommand::Add { participants, .. } => participants,
        _ => return Ok(()),
    };
    if get_class(key, participants) == TrafficClass::Production {
        return Ok(());
    }
    pace_participants(service, key, participants).await;
    let map = service.cluster.map.load();
    let shard_ids = participants.iter().filter_map(|other| find_participant_shard(&map, other));
    (BTreeSet::from_iter(shard_ids.chain([*shard_id])).into_iter())
        .try_for_each(|id| check_replica_capacity(&service.cluster, TrafficClass::Fork, id))
}

/// A client's request, in the history of its transactional ID.
pub(super) struct ClientRequest<'a> {
    service: &'a ShardService,
    shard_id: ShardId,
    origin: SendOrigin,
    effects: RequestEffects,
    tolerates_refusal: bool,
}

impl<'a> ClientRequest<'a> {
    /// Returns `None` for a command without a sender.
    pub fn new(service: &'a ShardService, request: &CoordinateTransaction) -> Result<Option<Self>> {
        let Some(CoordinatorClient { connection_id, min_send_time, tolerates_refusal }) =
            request.sender
        else {
            return Ok(None);
        };
        let now = Instant::now();
        let min_send_instant = (service.cluster.get_elapsed_time(min_send_time))
            .and_then(|age| now.checked_sub(age))
            .ok_or_else(|| RequestError::not_leader("the request's send time is unknown; retry"))?;
        let producer = match request.command {
            CoordinatorCommand::Add { producer, .. }
            | CoordinatorCommand::Decide { producer, .. } => Some(producer),
            _ => None,
        };
        Ok(Some(Self {
            service,
            shard_id: request.shard_id,
            origin: SendOrigin { connection_id, min_send_instant, is_abandoned: false },
            effects: create_effects(&request.key, producer),
            tolerates_refusal: tolerates_refusal || producer.is_none(),
        }))
    }

    /// Earlier requests can have gone to another node.
    fn get_coordination_start(&self) -> Instant {
        let (cluster, shard_id) = (&self.service.cluster, self.shard_id);
        let statuses = self.service.router.host_for(shard_id).get_status();
        let view = cluster.gossip.get_view();
        let shard = view.get_shard(shard_id);
        let is_current = statuses.get(&shard_id).is_some_and(|status| status.term == shard.term);
        let term_start = shard.term_starts[0].filter(|_| is_current).unwrap_or_else(Instant::now);
        cluster.get_last_split_time().map_or(term_start, |time| time.max(term_start))
    }

    /// Records the request, or fails if another connection can have sent a later one.
    pub fn admit_request(&self) -> Result<()> {
        let start = match self.tolerates_refusal {
            true => self.get_coordination_start(),
            false => self.origin.min_send_instant,
        };
        let result =
            self.service.transaction_history.admit_request(self.origin, &self.effects, start);
        result.map_err(|error| {
            RequestError::new(error, "the request may be outdated; send it again to confirm")
        })
    }

    /// Whether the request was sent after all that the coordinator has applied for its producer.
    pub fn is_latest(&self) -> bool {
        let instant = self.origin.min_send_instant;
        self.get_coordination_start() <= instant
            && !self.service.transaction_history.has_change_since(&self.effects, instant)
    }
}

fn create_effects(key: &TransactionKey, producer: Option<ProducerEpoch>) -> RequestEffects {
    let key = GroupKey { namespace: key.namespace.clone(), group_id: key.transactional_id.clone() };
    RequestEffects::for_transaction(&key, producer.map(|p| (p.producer_id, p.epoch)))
}
