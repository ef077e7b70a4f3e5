//! Which administration requests change something, and how their attempts are identified.

use forklog_api::{AdminRequest, ForkRequest};
use forklog_cluster::TrafficClass;
use forklog_core::catalog::Subject;
use forklog_core::compute_digest;
use serde::Serialize;

use crate::name_syntax::check_reference;
use crate::principal::Principal;

/// A request that commits a guarded command before it changes anything.
pub struct GuardedRequest {
    pub class: TrafficClass,
    /// The name that must exist.
    pub name: Option<Subject>,
    /// False if the result of its command cannot answer a repetition.
    is_deduplicated: bool,
}

pub fn classify_request(principal: &Principal, request: &AdminRequest) -> Option<GuardedRequest> {
    use AdminRequest::*;
    use TrafficClass::{Fork, Production};
    let name_log = |name: &str| principal.create_log_subject(name);
    let name_branch = |name: &str| copy_valid_name(name).map(Subject::BranchName);
    let name_user = |name: &str| copy_valid_name(name).map(Subject::UserName);
    let (class, name, is_deduplicated) = match request {
        // These work without the controller. A shard deduplicates appends, and a recovery acts
        // only on the groups that have no majority when it runs.
        AppendRecords(_) | AppendKeyedRecords(_) | RecoverCluster { .. } => return None,
        // It is bound to the processes that it found without a cluster.
        InitCluster => return None,
        // A repetition changes nothing.
        ClaimObjects | ConfirmDisks | MoveStore { .. } => return None,
        CreateFork(ForkRequest { parent: name, .. })
        | DropFork { name }
        | DropForkTree { name }
        | RenewFork { name, .. }
        | ShareFork { name, .. }
        | AcceptFork { name, .. } => (Fork, name_log(name), true),
        PromoteFork(request) if !request.is_dry_run => (Fork, name_log(&request.name), false),
        // Each attempt generates another password.
        CreateBranch(options) => {
            (Fork, options.parent.as_deref().and_then(name_branch), options.password.is_some())
        }
        CreateUser { password, .. } => (Production, None, password.is_some()),
        ResetPassword { name, password } => (Production, name_user(name), password.is_some()),
        DropBranch { name } | RenewBranch { name, .. } => (Fork, name_branch(name), true),
        AlterUser { settings, .. } => (Production, name_user(&settings.name), true),
        DropUser { name } => (Production, name_user(name), true),
        DrainNode { .. } | ResumeNode { .. } | RemoveNode { .. } | SplitShard { .. } => {
            (Production, None, true)
        }
        // These change nothing.
        PromoteFork(_)
        | ClusterStatus
        | ListTopics { .. }
        | DescribeTopic { .. }
        | DescribePartitions { .. }
        | DescribeAppendConfigs { .. }
        | GetThroughput { .. }
        | GetTraffic { .. }
        | ReadRecords(_)
        | WaitForRecords { .. }
        | SearchRecords(_)
        | DiffContent(_)
        | QueryRecords(_)
        | DiffFork(_)
        | GetGroupLag { .. }
        | ListForks { .. }
        | DescribeFork { .. }
        | GetForkUsage { .. }
        | ListBranches { .. }
        | DescribeBranch { .. }
        | ListUsers
        | DescribeUser { .. }
        | ListAuditEvents { .. } => return None,
    };
    Some(GuardedRequest { class, name, is_deduplicated })
}

/// An invalid name never exists, and can be too long for the catalog's log.
fn copy_valid_name(name: &str) -> Option<String> {
    check_reference(name).is_ok().then(|| name.into())
}

impl Principal {
    pub fn create_log_subject(&self, name: &str) -> Option<Subject> {
        copy_valid_name(name).map(|name| Subject::LogName(self.get_stored_name(name)))
    }

    /// Returns the principal with which to execute `request`, so that no attempt that carries
    /// `request_id` takes effect after another has had a final answer.
    pub fn for_request(&self, request: &AdminRequest, request_id: Option<&[u8]>) -> Self {
        let Some(GuardedRequest { is_deduplicated, .. }) = classify_request(self, request) else {
            return self.clone();
        };
        let mut principal = self.for_attempt_of(request_id.map(|request_id| {
            (request_id, serde_json::to_string(request).expect("a request is serializable"))
        }));
        principal.attempt.is_deduplicated = is_deduplicated;
        principal
    }

    /// Likewise, for the attempts with an equal `identity`.
    pub fn for_attempt_of(&self, identity: Option<impl Serialize>) -> Self {
        let digest = identity.map(|identity| compute_digest(&(&self.name, identity)));
        let mut principal = self.clone();
        principal.attempt.digest = digest.map(u64::from_le_bytes);
        principal.attempt.is_deduplicated = true;
        // The catalog answers a request with an ID from the outcome of its retry.
        principal.attempt.handshake_index.take_if(|_| digest.is_some());
        principal
    }
}
