//! Bounds the fork work that a node has in progress, and shares it fairly among principals.

use forklog_core::NodeId;
use forklog_kafka::protocol::ResponseError;

use super::{ForkWork, Principal, WorkPacer};
use crate::error::RequestError;
use crate::fork_uses::{ForkUse, UseGuard};
use crate::memory::{ByteBudget, BytePermit};
use crate::node::Node;

/// Fork appends share the WAL's group commit with production, so this bounds how much longer they
/// can make one sync.
const MAX_APPEND_BYTES_IN_FLIGHT: usize = 256 << 10;
/// Appends that have passed the queue, and are validated or wait for an in-flight permit. It covers a
/// round of the controller at the rate that `MAX_APPEND_BYTES_IN_FLIGHT` allows.
const MAX_STAGED_APPEND_BYTES: usize = 8 * MAX_APPEND_BYTES_IN_FLIGHT;
/// What a batch costs beside its bytes: an entry, a tail, a producer's state.
const APPEND_OVERHEAD_BYTES: usize = 256;

impl Node {
    /// Every fork-class request passes this before it is decoded. Call it on the fork pool.
    pub(crate) async fn admit_fork_work(&self, principal: &Principal, work: ForkWork) {
        let _use = self.track_own_forks(principal);
        self.admission.pacer.admit_work(principal.key, work).await;
    }

    /// Hold the result while a request waits before the forks that it names are known.
    pub(crate) fn track_own_forks(&self, principal: &Principal) -> UseGuard {
        self.resolver.uses.track_request(ForkUse::from_name(principal, None))
    }
}

pub(crate) struct StagedAppend {
    principal_key: u64,
    byte_count: usize,
    _permit: BytePermit,
}

/// Its methods take locks that threads of idle priority hold, so call them on the fork pool.
pub(crate) struct ForkAdmission {
    pub pacer: WorkPacer,
    staged_appends: ByteBudget,
    appends: ByteBudget,
}

impl ForkAdmission {
    pub fn new(pacer: WorkPacer) -> Self {
        Self {
            pacer,
            staged_appends: ByteBudget::new(MAX_STAGED_APPEND_BYTES),
            appends: ByteBudget::new(MAX_APPEND_BYTES_IN_FLIGHT),
        }
    }

    /// The long wait of an append. Do whatever else it waits for before [`Self::admit_append`].
    pub async fn stage_append(
        &self,
        principal_key: u64,
        batch_count: usize,
        byte_count: usize,
    ) -> StagedAppend {
        let byte_count = byte_count + batch_count * APPEND_OVERHEAD_BYTES;
        self.pacer.admit_work(principal_key, ForkWork::Append { byte_count }).await;
        let _permit = self.staged_appends.reserve_bytes(principal_key, byte_count).await;
        StagedAppend { principal_key, byte_count, _permit }
    }

    /// Hold the permit until the append is applied.
    pub async fn admit_append(&self, append: StagedAppend) -> BytePermit {
        self.appends.reserve_bytes(append.principal_key, append.byte_count).await
    }
}

pub(crate) fn create_pin_budget_error(error: ResponseError, node_id: NodeId) -> RequestError {
    let message = format!(
        "the pin budget of node {node_id} is exhausted: its remaining disk space is reserved for production. \
         Drop forks (see `forklog fork usage`), shorten retention, or add disk space"
    );
    RequestError::new(error, message)
}
