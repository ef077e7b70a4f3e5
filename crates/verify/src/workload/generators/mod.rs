//! Clients that produce, in short episodes, the orders of events that random faults rarely reach.
//!
//! Each episode has its own names. It asserts nothing: the checker judges its history like any other.

mod compaction;
mod delayed_requests;
mod episode;
mod forks_in_use;
mod new_partitions;
mod reused_names;
mod reused_sequences;
mod transaction_writer;
mod transactions;
mod unsequenced_appends;

use std::time::Duration;

use futures::FutureExt;

use super::producer::run_producer;
use super::roles::Role;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Generator {
    /// A request arrives after its sender has given up and gone on.
    DelayedRequests,
    /// A name is dropped and created again under a live producer and consumer.
    ReusedNames,
    /// A producer reuses a sequence, restamps or delays a retry, or resends in a new epoch.
    ReusedSequences,
    /// Forks with a short lease are in continuous use, each through one kind of request.
    ForksInUse,
    /// All nodes are asked for the records of a new topic or partition.
    NewPartitions,
    /// A producer without idempotence pipelines its batches.
    UnsequencedAppends,
    /// The keys of a compacted topic are overwritten and deleted, and it is forked at every offset.
    Compaction,
    /// Transactions commit, abort and are fenced while their topic is read, forked and branched.
    Transactions,
    /// Producers that pass for librdkafka pipeline their batches to any node, which forwards them.
    ForwardedAppends,
}

impl Generator {
    /// Long enough for a fork of [`Self::ForksInUse`] to expire, unless its use counts.
    pub const LONG_CUT_DURATION: Duration = forks_in_use::LEASE.saturating_mul(2);

    /// The name, the client count and the task of each role.
    pub(super) fn list_roles(self, node_count: usize) -> Vec<(&'static str, usize, Role)> {
        match self {
            Self::DelayedRequests => {
                vec![("delayer", 2, |client, _| delayed_requests::run_episodes(client).boxed())]
            }
            Self::ReusedNames => {
                vec![("name-reuser", 1, |client, _| reused_names::run_episodes(client).boxed())]
            }
            Self::ReusedSequences => vec![("sequence-reuser", 1, |client, _| {
                reused_sequences::run_episodes(client).boxed()
            })],
            Self::ForksInUse => {
                vec![("fork-user", 5, |client, _| forks_in_use::run_episodes(client).boxed())]
            }
            Self::UnsequencedAppends => vec![("unsequenced-producer", 2, |client, _| {
                unsequenced_appends::run_episodes(client).boxed()
            })],
            Self::Compaction => {
                vec![("key-overwriter", 1, |client, _| compaction::run_episodes(client).boxed())]
            }
            Self::Transactions => {
                vec![("transactor", 1, |client, _| transactions::run_episodes(client).boxed())]
            }
            Self::ForwardedAppends => vec![
                ("librdkafka-producer", 1, |client, _| run_producer(client).boxed()),
                ("librdkafka-unsequenced-producer", 1, |client, _| {
                    unsequenced_appends::run_episodes(client).boxed()
                }),
            ],
            Self::NewPartitions => vec![
                ("partition-creator", 1, |client, _| new_partitions::run_episodes(client).boxed()),
                ("partition-prober", node_count, |client, index| {
                    new_partitions::run_prober(client, index).boxed()
                }),
            ],
        }
    }
}
