//! The bit sets of Kafka's ACL operations with which responses report what their receiver may do.

use forklog_access::{Permission, Principal};
use forklog_logs::Target;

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

pub(crate) fn get_topic_operations(principal: &Principal, target: &Target) -> i32 {
    let operations_by_permission = [
        (Permission::Inspect, DESCRIBE | DESCRIBE_CONFIGS),
        (Permission::Use, READ),
        (Permission::Write, WRITE),
        (Permission::Manage, CREATE | DELETE | ALTER | ALTER_CONFIGS),
    ];
    (operations_by_permission.into_iter())
        .filter(|(permission, _)| principal.authorize(*permission, target).is_ok())
        .fold(0, |union, (_, operations)| union | operations)
}

pub(crate) fn get_cluster_operations(principal: &Principal) -> i32 {
    let common = DESCRIBE | DESCRIBE_CONFIGS | IDEMPOTENT_WRITE;
    match principal.require_admin() {
        Ok(()) => common | CREATE | ALTER | ALTER_CONFIGS | CLUSTER_ACTION,
        Err(_) => common,
    }
}
