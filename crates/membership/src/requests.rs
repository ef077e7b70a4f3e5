//! Answers other nodes' requests about this node's membership and replicas.

use bytes::Bytes;
use forklog_cluster::RequestError;
use forklog_cluster::protocol::{
    AnnounceAddress, ConfirmDisk, ForceController, ForceSoleVoter, GetControllerCommitIndex,
    GetForcedEndOffsets, GetFormationState, GetLoad, GetReplicaHealth, GetReplicaSummaries,
    GetSeenCounters, ListDivergedGroups, MembershipRequest, ReplicaHealth, StartFormation,
    TakeLatencyReport, encode_error, respond, respond_now,
};
use forklog_core::NodeId;
use forklog_core::membership::Group;
use forklog_replication::ProcessIdentity;

use crate::announcements::accept_announcement;
use crate::disk_confirmation::confirm_local_disk;
use crate::forced_recovery::{
    force_sole_voter, get_controller_commit_index, get_seen_counters, list_end_offsets,
    summarize_replicas,
};
use crate::formation::{get_formation_state, start_formation, verify_formation_state};
use crate::join::{answer_join, check_guest};
use crate::latency::take_latency_report;
use crate::load::create_load_report;
use crate::membership::{Membership, list_replica_statuses};
use crate::split_recovery::has_moved_state;

impl Membership {
    /// Answers a process that is not known to be a member.
    pub async fn handle_guest_request(
        &self,
        sender: NodeId,
        identity: ProcessIdentity,
        request: MembershipRequest,
    ) -> Bytes {
        let result = match request {
            MembershipRequest::AnnounceAddress(request) => {
                return respond(request, |AnnounceAddress { peer_address }| {
                    accept_announcement(&self.cluster, sender, identity, peer_address)
                })
                .await;
            }
            MembershipRequest::JoinCluster(ref join) => {
                check_guest(&self.cluster, sender, identity, join).await
            }
            MembershipRequest::GetFormationState(request) => {
                return respond_now(request, |GetFormationState| get_formation_state(self));
            }
            _ => Err(RequestError::refused("only a member may send this request")),
        };
        match result {
            Ok(()) => self.handle_request(sender, request).await,
            Err(error) => encode_error(error),
        }
    }

    pub async fn handle_request(&self, sender: NodeId, request: MembershipRequest) -> Bytes {
        match request {
            MembershipRequest::JoinCluster(request) => {
                respond(request, |request| answer_join(self, sender, request)).await
            }
            MembershipRequest::AnnounceAddress(_) => {
                encode_error(RequestError::refused("only a guest may send this request"))
            }
            MembershipRequest::ListDivergedGroups(request) => {
                respond_now(request, |ListDivergedGroups| Ok(list_local_diverged_groups(self)))
            }
            MembershipRequest::GetReplicaHealth(request) => {
                respond_now(request, |GetReplicaHealth| Ok(get_replica_health(self)))
            }
            MembershipRequest::ConfirmDisk(request) => {
                respond(request, |ConfirmDisk| confirm_local_disk(self)).await
            }
            MembershipRequest::TakeLatencyReport(request) => {
                respond(request, |TakeLatencyReport| async { Ok(take_latency_report(self).await) })
                    .await
            }
            MembershipRequest::GetLoad(request) => {
                respond(request, |GetLoad| async { Ok(create_load_report(self)) }).await
            }
            MembershipRequest::GetReplicaSummaries(request) => {
                respond(request, |GetReplicaSummaries| async { Ok(summarize_replicas(self).await) })
                    .await
            }
            MembershipRequest::GetForcedEndOffsets(request) => {
                respond(request, |GetForcedEndOffsets { shard_id }| {
                    list_end_offsets(&self.shards, shard_id)
                })
                .await
            }
            MembershipRequest::CheckMovedState(request) => {
                respond(request, |request| has_moved_state(&self.shards, request)).await
            }
            MembershipRequest::ForceSoleVoter(request) => {
                respond(request, |ForceSoleVoter { group, version, term }| {
                    force_sole_voter(self, group, (version, term), None)
                })
                .await
            }
            MembershipRequest::ForceController(request) => {
                respond(request, |ForceController { version, term, replacement }| {
                    force_sole_voter(self, Group::Controller, (version, term), Some(replacement))
                })
                .await
            }
            MembershipRequest::GetSeenCounters(request) => {
                respond(request, |GetSeenCounters| async { Ok(get_seen_counters(self).await) })
                    .await
            }
            MembershipRequest::GetControllerCommitIndex(request) => {
                respond(request, |GetControllerCommitIndex| get_controller_commit_index(self)).await
            }
            MembershipRequest::GetFormationState(request) => {
                respond(request, |GetFormationState| verify_formation_state(self)).await
            }
            MembershipRequest::StartFormation(request) => {
                respond_now(request, |StartFormation { boot_id }| start_formation(self, boot_id))
            }
        }
    }
}

fn get_replica_health(membership: &Membership) -> ReplicaHealth {
    let statuses = list_replica_statuses(membership).into_iter();
    let controller = membership.controller.get_status();
    let leader = controller.values().find(|status| status.is_established_leader);
    ReplicaHealth {
        stalled_groups: statuses.filter(|(_, s)| s.is_stalled).map(|(group, _)| group).collect(),
        in_sync_controllers: leader.map(|status| status.in_sync_replicas.clone()),
    }
}

fn list_local_diverged_groups(membership: &Membership) -> Vec<Group> {
    let statuses = list_replica_statuses(membership).into_iter();
    statuses.filter(|(_, status)| status.is_diverged).map(|(group, _)| group).collect()
}
