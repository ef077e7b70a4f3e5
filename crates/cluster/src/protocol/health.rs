//! What a node knows about the failures of its own clients.

use std::time::Duration;

use forklog_api::Health;
use forklog_core::TopicId;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct NodeHealth {
    pub problems: Vec<NodeProblem>,
    pub refused_producers: Vec<RefusedProducer>,
    /// The node's certificate chain, and the authorities that it trusts. Both are empty without TLS.
    pub certificates_pem: String,
    pub authorities_pem: String,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodeProblem {
    pub health: Health,
    pub message: String,
    /// Only administrators see it.
    pub cause: Option<String>,
}

/// A producer without idempotence whose batches for one topic or fork are refused.
#[derive(Clone, Serialize, Deserialize)]
pub struct RefusedProducer {
    pub source: RefusalSource,
    pub batch_count: u64,
    /// Of the last refusal.
    pub age: Duration,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RefusalSource {
    pub is_fork: bool,
    pub topic_id: TopicId,
    pub topic_name: String,
    pub client_id: String,
    /// Without the port, which differs for each connection.
    pub host: String,
    pub principal_name: String,
    /// It differs from `principal_name` for a branch's credential.
    pub owner_name: String,
}
