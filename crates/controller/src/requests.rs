//! Passes each request to the controller's leader to the handler of its feature.

mod commits;
mod forks;
mod leases;
mod pins;

use bytes::Bytes;
use forklog_cluster::protocol::{ControllerRequest, GetCatalogSnapshot, encode_error, respond_now};
use forklog_cluster::{RequestError, Result, dispatch_request};
use forklog_core::catalog::Catalog;

use crate::catalog_queries::answer_query;
use crate::controller::Controller;
use crate::machine::CONTROLLER_GROUP_ID;

impl Controller {
    pub(crate) async fn handle_request(&self, request: ControllerRequest) -> Bytes {
        dispatch_request! {
            self, request, ControllerRequest {
                Commit => commits::commit_unguarded,
                CommitGuarded => commits::commit_guarded,

                Resolve => leases::resolve_keys,
                ResolveUnconfirmed => leases::resolve_unconfirmed,
                LookUpDescriptors => leases::look_up_descriptors,
                RenewLeases => leases::renew_leases,
                ConfirmCleanStop => leases::confirm_clean_stop,

                GetPinTableIndex => pins::get_table_index,
                GetExactPins => pins::get_exact_pins,
                ReportDisk => pins::accept_disk_report,

                ListForks => forks::list_forks,
                ListForksOf => forks::list_forks_of,
                FindStoppedForks => forks::find_stopped_forks,
                GetForkSummary => forks::get_summary,
                CountForks => forks::count_forks,
                MeasureForks => forks::measure_forks,

                GetCatalogSnapshot => Self::read_snapshot,
            }
            ControllerRequest::ExchangeBacklogs(request) => {
                respond_now(request, |request| Ok(self.backlogs.exchange_backlogs(request)))
            }
            ControllerRequest::ReplayNodes(request) => {
                self.replay_nodes.handle_request(request).await
            }
            ControllerRequest::Query(query) => {
                let now_ms = self.replica.cluster.get_current_time_ms();
                let answer = move |catalog: &Catalog| answer_query(catalog, query, now_ms);
                self.replica.read_confirmed(answer).await.unwrap_or_else(encode_error)
            }
        }
    }

    async fn read_snapshot(&self, _: GetCatalogSnapshot) -> Result<Bytes> {
        let snapshot = self.replica.host.read_snapshot(CONTROLLER_GROUP_ID).await;
        snapshot.ok_or_else(|| RequestError::timed_out("no checkpoint is readable"))
    }
}
