//! The bit sets of Kafka's ACL operations with which responses report what their receiver may do.

use crate::forks::Target;
use crate::security::{Access, Principal};

const READ: i32 = 1 << 3;
const WRITE: i32 = 1 << 4;
const CREATE: i32 = 1 << 5;
const DELETE: i32 = 1 << 6;
const ALTER: i32 = 1 << 7;
const DESCRIBE: i32 = 1 << 8;
const CLUSTER_ACTION: i32 = 1 << 9;
const DESCRIBE_CONFIGS: i32 = 1 << 10;
const ALTER_CONFIGS: i32 = 1 << 11;
const IDEMPOTENT_WRITE: i32 = 1 << 12;

pub(super) fn get_topic_operations(principal: &Principal, target: &Target) -> i32 {
    let operations_by_access = [
        (Access::Inspect, DESCRIBE | DESCRIBE_CONFIGS),
        (Access::Use, READ),
        (Access::Write, WRITE),
        (Access::Manage, CREATE | DELETE | ALTER | ALTER_CONFIGS),
    ];
    (operations_by_access.into_iter())
        .filter(|(access, _)| principal.authorize(*access, target).is_ok())
        .fold(0, |union, (_, operations)| union | operations)
}

pub(super) fn get_cluster_operations(principal: &Principal) -> i32 {
    let common = DESCRIBE | DESCRIBE_CONFIGS | IDEMPOTENT_WRITE;
    match principal.require_admin() {
        Ok(()) => common | CREATE | ALTER | ALTER_CONFIGS | CLUSTER_ACTION,
        Err(_) => common,
    }
}
