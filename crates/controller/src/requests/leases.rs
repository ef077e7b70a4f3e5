//! Lookups of descriptors, and the leases of descriptors and forks.

use forklog_cluster::protocol::{
    ConfirmCleanStop, LookUpDescriptors, RenewLeases, Resolve, ResolveUnconfirmed, ResponseTo,
};

use crate::controller::Controller;
use crate::lease_clock::{accept_uses, extend_leases};
use crate::resolution::{self, answer_queries};

pub(super) async fn resolve_keys(
    controller: &Controller,
    Resolve { validated_index, keys }: Resolve,
) -> ResponseTo<Resolve> {
    resolution::resolve_keys(&controller.replica, &controller.quotas, validated_index, keys).await
}

pub(super) async fn resolve_unconfirmed(
    controller: &Controller,
    request: ResolveUnconfirmed,
) -> ResponseTo<ResolveUnconfirmed> {
    resolution::resolve_unconfirmed(&controller.replica, request).await
}

pub(super) async fn look_up_descriptors(
    controller: &Controller,
    LookUpDescriptors { holder, queries }: LookUpDescriptors,
) -> ResponseTo<LookUpDescriptors> {
    answer_queries(&controller.replica, &controller.quotas, holder, queries).await
}

pub(super) async fn renew_leases(
    controller: &Controller,
    RenewLeases { holder, queries, report }: RenewLeases,
) -> ResponseTo<RenewLeases> {
    let replica = &controller.replica;
    // A process reports the time 0 until its first report is acknowledged.
    if report.clock_ms == 0 && controller.processes.follows_unclean_stop(replica, holder) {
        extend_leases(replica).await?;
    }
    let clock_ms = accept_uses(replica, &controller.use_reports, report).await?;
    controller.processes.record_process(replica, holder);
    Ok((answer_queries(replica, &controller.quotas, holder, queries).await?, clock_ms))
}

pub(super) async fn confirm_clean_stop(
    controller: &Controller,
    ConfirmCleanStop { node_id }: ConfirmCleanStop,
) -> ResponseTo<ConfirmCleanStop> {
    controller.processes.record_clean_stop(&controller.replica, node_id);
    Ok(())
}
