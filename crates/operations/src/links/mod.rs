//! The requests of `forklog link`. See `docs/internals/links.md`.

mod copies;
mod lifecycle;
mod metrics;
mod processes;
mod status;

use std::sync::Arc;

use forklog_access::{MapDependence, Principal};
use forklog_api::{Link, LinkRequest, LinkResponse, LinkStatus};
use forklog_cluster::{Cluster, RequestError, Result, TrafficClass};
use forklog_core::Feature;
use forklog_kafka::protocol::ResponseError;

pub(crate) use self::copies::{READ_TIMEOUT, add_copy_origins, find_topic_link, read_copies};
pub(crate) use self::metrics::LinkMetrics;
pub(crate) use self::processes::LinkProcesses;
pub(crate) use self::status::summarize_links;
use crate::operations::Operations;

fn find_link(cluster: &Cluster, name: &str) -> Result<Arc<Link>> {
    cluster.map.load().links.get(name).cloned().ok_or_else(|| {
        let message = format!("no link has the name {name:.249}");
        RequestError::new(ResponseError::UnknownTopicOrPartition, message)
    })
}

pub async fn execute_link_request(
    operations: &Operations,
    principal: &Principal,
    request: LinkRequest,
) -> Result<LinkResponse> {
    use LinkRequest::*;
    let access = &operations.access;
    access.cluster.wait_for_first_map().await?;
    let dependence = match request {
        Create { .. } | UpdateTopic { .. } | SetState { .. } | List { is_confirmed: true } => {
            MapDependence::AnyOutcome
        }
        _ => MapDependence::Refusal,
    };
    let attempt = || async {
        principal.require_admin()?;
        access.cluster.require_feature(Feature::Links, "a link")?;
        Box::pin(dispatch_request(operations, principal, &request)).await
    };
    access.confirmer.run_on_confirmed_map(principal, dependence, attempt).await
}

async fn dispatch_request(
    operations: &Operations,
    principal: &Principal,
    request: &LinkRequest,
) -> Result<LinkResponse> {
    let (access, cluster) = (&*operations.access, &*operations.access.cluster);
    Ok(match request {
        LinkRequest::Create { settings, topics, reuses_names } => LinkResponse::Create(
            lifecycle::create_link(access, principal, settings, topics, *reuses_names).await?,
        ),
        LinkRequest::List { .. } => LinkResponse::List(
            cluster.map.load().links.values().map(|link| Link::clone(link)).collect(),
        ),
        LinkRequest::GetStatus { name } => {
            let status = status::get_status(cluster, &*find_link(cluster, name)?).await;
            LinkResponse::GetStatus(LinkStatus { offsets_error: None, ..status })
        }
        LinkRequest::GetFullStatus { name } => LinkResponse::GetFullStatus(
            status::get_status(cluster, &*find_link(cluster, name)?).await,
        ),
        LinkRequest::UpdateTopic { name, previous, current } => LinkResponse::UpdateTopic(
            lifecycle::update_topic(access, principal, name, previous, current).await?,
        ),
        LinkRequest::SetState { name, epoch, state } => LinkResponse::SetState(
            lifecycle::set_state(access, principal, name, *epoch, *state).await?,
        ),
        LinkRequest::RegisterProcess { name, process_id } => {
            find_link(cluster, name)?;
            let process_ids = operations.link_processes.register_process(name, *process_id);
            LinkResponse::RegisterProcess(process_ids)
        }
        LinkRequest::GetCopies { partition_ids, includes_details } => {
            let class = TrafficClass::Production;
            let mut states = read_copies(cluster, class, partition_ids, READ_TIMEOUT).await;
            for state in states.iter_mut().flatten().filter(|_| !includes_details) {
                let position = &mut state.position;
                (state.max_trimmed_time_ms, position.first_copy_end_offset) = (None, 0);
                (position.compaction, position.transactions, position.offsets_error) =
                    Default::default();
            }
            LinkResponse::GetCopies(states.into_iter().map(|state| Ok(state?)).collect())
        }
        LinkRequest::ChangeCopies { name, changes } => {
            let results =
                copies::change_copies(access, principal, &*find_link(cluster, name)?, changes)
                    .await?;
            LinkResponse::ChangeCopies(results.into_iter().map(|result| Ok(result?)).collect())
        }
        LinkRequest::CopyOffsets { name, epoch, groups, partition_ids } => {
            let link = find_link(cluster, name)?;
            LinkResponse::CopyOffsets(
                copies::copy_offsets(cluster, &link, *epoch, groups, partition_ids).await?,
            )
        }
        LinkRequest::ActivatePlaceholders { name, group_ids } => {
            LinkResponse::ActivatePlaceholders(
                copies::activate_placeholders(cluster, &*find_link(cluster, name)?, group_ids)
                    .await?,
            )
        }
        LinkRequest::ListAbsentGroups { name, group_ids } => LinkResponse::ListAbsentGroups(
            copies::list_absent_groups(cluster, &*find_link(cluster, name)?, group_ids).await?,
        ),
    })
}
