//! Delays one request. Its sender retries on another connection and goes on, often with a new log
//! of the same name. Then the request arrives.

use std::sync::Arc;
use std::time::Duration;

use forklog_api::{ConflictCheck, PartitionState};
use rand::Rng;
use rand::seq::SliceRandom;

use super::episode::{Episode, LogKind, MAXIMUM_PARTITION_COUNT};
use crate::history::{Outcome, Request, RequestContext, Response, Setting};
use crate::workload::administrator::LONG_RETENTION_MS;
use crate::workload::client::Client;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Mutation {
    Create,
    Drop,
    Append,
    Promote,
    DeleteRecords,
    AddPartitions,
    AlterConfig,
    Renew,
    Commit,
    DeleteOffset,
    DeleteGroup,
    CreateUser,
    AlterUser,
    DropUser,
    Share,
    Unshare,
}

/// Each mutation, with the kinds of log that have it. Repeated rows have more interfaces.
const MUTATIONS: &[(Mutation, &[LogKind])] = &[
    (Mutation::Create, LogKind::FORKS),
    (Mutation::Create, &[LogKind::Topic]),
    (Mutation::Drop, LogKind::FORKS),
    (Mutation::Drop, &[LogKind::Topic]),
    (Mutation::Append, LogKind::FORKS),
    (Mutation::Append, &[LogKind::Topic]),
    (Mutation::Promote, &[LogKind::PromotableFork]),
    (Mutation::DeleteRecords, &[LogKind::Topic]),
    (Mutation::AddPartitions, &[LogKind::Topic]),
    (Mutation::AlterConfig, &[LogKind::Topic]),
    (Mutation::Renew, LogKind::FORKS),
    (Mutation::Commit, LogKind::ALL),
    (Mutation::DeleteOffset, LogKind::ALL),
    (Mutation::DeleteGroup, LogKind::ALL),
    (Mutation::CreateUser, &[LogKind::Topic]),
    (Mutation::AlterUser, &[LogKind::Topic]),
    (Mutation::DropUser, &[LogKind::Topic]),
    (Mutation::Share, &[LogKind::Fork]),
];

impl Mutation {
    fn is_for_user(self) -> bool {
        matches!(self, Self::CreateUser | Self::AlterUser | Self::DropUser)
    }
}

/// Each round has every mutation once, so that a short run covers them all.
pub async fn run_episodes(mut client: Client) {
    let mut round = MUTATIONS.to_vec();
    round.shuffle(&mut client.random);
    let mut mutations = round.into_iter().cycle();
    while client.wait_for_next_episode().await
        && let Some((mutation, kinds)) = mutations.next()
    {
        let mut episode = Episode::start(&mut client, &format!("late-{mutation:?}"), kinds).await;
        episode.delay_mutation(mutation).await;
        if mutation.is_for_user() {
            let description = Request::DescribeSetting { setting: Setting::UserQuota };
            episode.complete_request(&description).await;
        }
        if mutation.is_for_user() || mutation == Mutation::Share {
            episode.apply_mutation(Mutation::DropUser).await;
        }
        episode.finish().await;
    }
}

impl Episode<'_> {
    async fn generate_request(&mut self, mutation: Mutation) -> Request {
        let unique_value = self.client.shared.allocate_ids(1) + 1;
        let alter = |setting, value: u64| Request::AlterSetting { setting, value: value as i64 };
        match mutation {
            Mutation::Create => self.generate_creation(),
            Mutation::Drop => Request::Drop,
            Mutation::Append => {
                Request::Append { partition: 0, batch: Arc::new(self.generate_first_batch().await) }
            }
            Mutation::Promote => Request::Promote { check: ConflictCheck::None, is_dry_run: false },
            Mutation::DeleteRecords => Request::DeleteRecords { partition: 0, offset: 1 },
            Mutation::AddPartitions => {
                alter(Setting::PartitionCount, MAXIMUM_PARTITION_COUNT as u64)
            }
            Mutation::AlterConfig => alter(Setting::RetentionMs, LONG_RETENTION_MS + unique_value),
            Mutation::Renew => {
                alter(Setting::LeaseMs, self.client.shared.options.long_lease_ms + unique_value)
            }
            Mutation::Commit => self.generate_commit(),
            Mutation::DeleteOffset | Mutation::DeleteGroup => Request::DeleteOffset {
                partition: 0,
                group: self.group.clone(),
                deletes_group: mutation == Mutation::DeleteGroup,
            },
            Mutation::CreateUser => Request::CreateUser { quota: unique_value as i64 },
            Mutation::AlterUser => alter(Setting::UserQuota, unique_value),
            Mutation::DropUser => Request::DropUser,
            Mutation::Share => alter(Setting::Sharing, 1),
            Mutation::Unshare => Request::AlterSetting { setting: Setting::Sharing, value: -1 },
        }
    }

    async fn apply_mutation(&mut self, mutation: Mutation) {
        let request = self.generate_request(mutation).await;
        self.complete_request(&request).await;
    }

    /// Gives `mutation` something to change.
    async fn add_state(&mut self, mutation: Mutation) {
        if mutation.is_for_user() {
            return self.apply_mutation(Mutation::CreateUser).await;
        }
        self.apply_mutation(Mutation::Append).await;
        self.apply_mutation(Mutation::Commit).await;
    }

    async fn retry_request(&mut self, request: &Request, context: RequestContext) {
        while let Outcome::Ok(Response::Promotion(partitions)) =
            self.client.complete_request(&self.log, request, context).await
            && partitions.iter().any(|partition| {
                !matches!(partition.state, PartitionState::Promoted | PartitionState::Refused)
            })
        {
            self.client.wait_before_retry().await;
        }
    }

    async fn delay_mutation(&mut self, mutation: Mutation) -> Option<()> {
        if mutation != Mutation::Create {
            self.create_log().await?;
        }
        if mutation == Mutation::Share {
            self.apply_mutation(Mutation::CreateUser).await;
        }
        // Without state, the retry has nothing to promote, delete or drop.
        let is_creation = matches!(mutation, Mutation::Create | Mutation::CreateUser);
        if !is_creation && self.client.random.random_ratio(3, 4) {
            self.add_state(mutation).await;
        }
        let request = self.generate_request(mutation).await;
        let context = self.choose_context(&request);
        let link = self.client.delay_request(&self.log, &request, context).await?;

        // After an equal request with another ID, the retry gets "not found" or "already exists".
        let is_preempted = self.client.random.random_ratio(1, 3);
        if is_preempted {
            let request_id = context.request_id.and(self.create_request_id());
            self.retry_request(&request, RequestContext { request_id, ..context }).await;
        }
        // These are late only once another attempt has used or freed the name.
        let needs_retry = is_creation || mutation == Mutation::DeleteGroup;
        if (needs_retry && !is_preempted) || self.client.random.random_ratio(3, 4) {
            self.retry_request(&request, context).await;
        }
        self.supersede_mutation(mutation).await?;

        // A sender that has closed its connection leaves the end of the stream behind the request.
        let timeout = self.client.timeout;
        link.deliver_request(self.client.choose_value(&[Duration::ZERO, timeout, timeout])).await;
        self.client.wait_before_retry().await;
        match mutation {
            Mutation::Create => Some(()),
            _ => self.inspect_log().await,
        }
    }

    /// Reaches a state that a second execution of `mutation` would change.
    async fn supersede_mutation(&mut self, mutation: Mutation) -> Option<()> {
        let reuses_name = mutation == Mutation::Drop || self.client.random.random_ratio(2, 3);
        match mutation {
            Mutation::Create => self.apply_mutation(Mutation::Drop).await,
            Mutation::CreateUser => self.apply_mutation(Mutation::DropUser).await,
            Mutation::AlterConfig | Mutation::Renew | Mutation::AlterUser if !reuses_name => {
                self.apply_mutation(mutation).await;
            }
            Mutation::Share if !reuses_name => self.apply_mutation(Mutation::Unshare).await,
            Mutation::AlterUser | Mutation::DropUser => {
                self.apply_mutation(Mutation::DropUser).await;
                self.add_state(mutation).await;
            }
            _ => {
                if reuses_name {
                    self.apply_mutation(Mutation::Drop).await;
                    self.create_log().await?;
                }
                self.add_state(mutation).await;
            }
        }
        Some(())
    }
}
