//! The keys and the results of lookups in the catalog.

use std::sync::Arc;

use forklog_core::TopicId;
use forklog_core::catalog::{Catalog, ForkEntry, Topic};
use forklog_core::fork::ForkDescriptor;
use forklog_encoding::wire_format;
use forklog_kafka::protocol::ResponseError;
use serde::{Deserialize, Serialize};

use crate::error::RequestError;

#[wire_format]
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum TopicKey {
    Name(String) = 0,
    Id(TopicId) = 1,
}

impl TopicKey {
    pub fn find_fork<'a>(&self, catalog: &'a Catalog) -> Option<&'a ForkEntry> {
        match self {
            Self::Name(name) => catalog.get_fork(name),
            Self::Id(id) => catalog.get_fork_by_id(*id),
        }
    }

    /// The error for a key that denotes nothing that the principal can see.
    pub fn create_missing_error(&self) -> RequestError {
        match self {
            Self::Name(name) => RequestError::new(
                ResponseError::UnknownTopicOrPartition,
                format!("no topic or fork is named {name}"),
            ),
            Self::Id(_) => {
                RequestError::new(ResponseError::UnknownTopicId, "no topic or fork has that ID")
            }
        }
    }
}

#[wire_format]
pub enum Lookup {
    Topic(Arc<Topic>) = 0,
    /// For `covered_ms`, use of the fork needs no renewal. `None` is no limit.
    Fork {
        descriptor: Arc<ForkDescriptor>,
        covered_ms: Option<u64>,
    } = 1,
    Missing {
        has_expired: bool,
    } = 2,
}

#[derive(Serialize, Deserialize)]
pub struct Resolution {
    pub catalog_index: u64,
    /// The cached forks that are no longer valid, or `None` for all.
    pub invalidations: Option<Vec<TopicId>>,
    pub lookups: Vec<Lookup>,
    pub owners_over_quota: QuotaViolations,
}

/// The owners whose tails exceed a quota, each with the error message, sorted.
pub type QuotaViolations = Arc<Vec<(String, String)>>;
