//! Translates operations into administration requests, on which HTTP and MCP are built too.

use forklog_api::{
    AdminRequest, AdminResponse, AppendRequest, BRANCH_SEPARATOR, Blob, BranchOptions, ForkMode,
    ForkRequest, MAX_PAGE_BYTES, MAX_PAGE_RECORD_COUNT, NewRecord, PageLimits, Quotas, ReadRequest,
    Record, RecordFilter, Role, SearchRequest, Secret, UserSettings,
};
use kafka_protocol::ResponseError;

use super::connection::{NodeConnection, Reply};
use super::payload::{add_record, generate_value};
use super::requests::check_error;
use super::shared::Topic;
use crate::history::{
    Batch, Failure, Outcome, RecordRun, Records, Request, RequestContext, Response, Setting,
};

pub const PAGE_LIMITS: PageLimits = PageLimits {
    record_count: MAX_PAGE_RECORD_COUNT,
    byte_count: MAX_PAGE_BYTES,
    max_value_bytes: None,
};

fn create_key(record_id: u64) -> Option<Blob> {
    Some(record_id.to_be_bytes()[..].into())
}

fn create_append(name: String, partition: i32, batch: &Batch) -> AppendRequest {
    let create_record = |(record_id, timestamp): (u64, &i64)| NewRecord {
        key: create_key(record_id),
        value: Some(generate_value(record_id)[..].into()),
        timestamp_ms: Some(*timestamp),
        ..NewRecord::default()
    };
    AppendRequest {
        partitioner: None,
        name,
        partition: Some(partition as u32),
        records: (batch.first_record_id..).zip(&batch.timestamps).map(create_record).collect(),
        idempotency_key: Some(batch.first_record_id.to_string()),
        expected_offset: None,
    }
}

/// An agent without grants, which can reach nothing.
fn create_user_settings(name: String, quota: i64) -> UserSettings {
    let quotas = Quotas { tails: Some(quota as u64), ..Quotas::default() };
    UserSettings { name, role: Role::Agent, grants: Default::default(), quotas }
}

/// Forks are created at the end of all partitions. `password` is equal for all attempts.
fn convert_request(
    topic: &Topic,
    request: &Request,
    password: Option<Secret>,
    reuses_name: bool,
) -> Option<AdminRequest> {
    let name = topic.name.to_string();
    let branch = name.split_once(BRANCH_SEPARATOR).map(|(branch, _)| branch.to_owned());
    Some(match *request {
        Request::CreateFork(ref fork) => {
            let (parent, lease_ms) = (fork.parent.to_string(), Some(fork.lease_ms as i64));
            let mode = fork.is_continuous.then(|| ForkMode::Continuous.to_string());
            let reuse_name = reuses_name.then_some(true);
            match branch {
                Some(name) => AdminRequest::CreateBranch(BranchOptions {
                    name,
                    topics: vec![parent],
                    copy_groups: fork.copied_groups.iter().map(|id| id.to_string()).collect(),
                    lease_ms,
                    mode,
                    password,
                    reuse_name,
                    ..BranchOptions::default()
                }),
                None => {
                    let request = ForkRequest {
                        name,
                        parent,
                        lease_ms,
                        mode,
                        reuse_name,
                        ..Default::default()
                    };
                    AdminRequest::CreateFork(request)
                }
            }
        }
        Request::Drop if topic.is_fork => match branch {
            Some(name) => AdminRequest::DropBranch { name },
            None => AdminRequest::DropFork { name },
        },
        Request::AlterSetting { setting: Setting::LeaseMs, value } => match branch {
            Some(name) => AdminRequest::RenewBranch { name, lease_ms: Some(value) },
            None => AdminRequest::RenewFork { name, lease_ms: Some(value) },
        },
        Request::DescribeSetting { setting: Setting::LeaseMs } => match branch {
            Some(name) => AdminRequest::DescribeBranch { name },
            None => AdminRequest::DescribeFork { name },
        },
        Request::DescribeSetting { setting: Setting::PartitionCount } => {
            AdminRequest::DescribeTopic { name }
        }
        Request::Append { partition, ref batch } => {
            AdminRequest::AppendRecords(create_append(name, partition, batch))
        }
        Request::Read { partition, offset } => AdminRequest::ReadRecords(ReadRequest {
            offset: Some(offset),
            ..ReadRequest::new(name, partition as u32, PAGE_LIMITS)
        }),
        Request::Search { record_id } => AdminRequest::SearchRecords(SearchRequest {
            name,
            partitions: None,
            partitioner: None,
            filter: RecordFilter { key: create_key(record_id), ..RecordFilter::default() },
            limits: PAGE_LIMITS,
            cursor: None,
        }),
        Request::CreateUser { quota } => {
            AdminRequest::CreateUser { settings: create_user_settings(name, quota), password }
        }
        Request::AlterSetting { setting: Setting::UserQuota, value } => {
            let settings = create_user_settings(name, value);
            AdminRequest::AlterUser { settings, expected_version: None }
        }
        Request::DescribeSetting { setting: Setting::UserQuota } => {
            AdminRequest::DescribeUser { name: Some(name) }
        }
        Request::AlterSetting { setting: Setting::Sharing, value } => {
            let (added_users, removed_users) = [name.clone()].into_iter().partition(|_| value > 0);
            AdminRequest::ShareFork { name, added_users, removed_users }
        }
        Request::DescribeSetting { setting: Setting::Sharing } => {
            AdminRequest::DescribeFork { name }
        }
        Request::DropUser => AdminRequest::DropUser { name },
        _ => return None,
    })
}

pub fn convert_records(records: &[Record]) -> anyhow::Result<Vec<RecordRun>> {
    let mut runs = Vec::new();
    for Record { offset, key, timestamp_ms, value, .. } in records {
        add_record(&mut runs, *offset, key.as_deref(), *timestamp_ms, value.as_deref())?;
    }
    Ok(runs)
}

fn convert_response(request: &Request, response: AdminResponse) -> Reply {
    Ok(match response {
        // An equal request created the fork, which can be this one.
        AdminResponse::CreateFork(fork) if !fork.is_new => {
            let error_code = ResponseError::DuplicateResource.code();
            return check_error(error_code, None, None).map(|()| Response::Done);
        }
        AdminResponse::AppendRecords(receipt) => Response::Offset(receipt.base_offset),
        AdminResponse::ReadRecords(page) => match convert_records(&page.records) {
            Ok(runs) => Response::Records(Box::new(Records {
                runs,
                high_watermark: Some(page.end_offset),
                start_offset: Some(page.start_offset),
                ..Records::default()
            })),
            Err(error) => Response::Corrupt(error.to_string()),
        },
        AdminResponse::SearchRecords(page) => match (page.records.first(), page.next_cursor) {
            (None, Some(_)) => return Err(Failure::from_message("the search is incomplete")),
            (record, _) => Response::Offset(record.map_or(-1, |record| record.offset)),
        },
        AdminResponse::DescribeTopic(topic) => Response::Offset(topic.partition_count.into()),
        AdminResponse::DescribeFork(fork) => Response::Offset(match request {
            Request::DescribeSetting { setting: Setting::LeaseMs } => fork.summary.lease_ms,
            _ if fork.summary.shared_with.is_empty() => -1,
            _ => 1,
        }),
        AdminResponse::DescribeBranch(branch) => Response::Offset(branch.lease_ms),
        AdminResponse::DescribeUser(user) => {
            Response::Offset(user.settings.quotas.tails.unwrap_or_default() as i64)
        }
        _ => Response::Done,
    })
}

impl NodeConnection {
    /// Returns `None`, and sends nothing, if the administration API has no such request.
    pub async fn execute_admin(&self, topic: &Topic, request: &Request) -> Option<Outcome> {
        let password = self.context.request_id.map(|id| Secret(format!("{id:032}")));
        let admin_request = convert_request(topic, request, password, self.context.reuses_name)?;
        let exchange = async {
            match self.connection.execute_admin(&admin_request).await.map_err(Failure::from) {
                Err(Failure { error_code: Some(code), .. })
                    if code == ResponseError::UnknownTopicOrPartition.code()
                        && matches!(admin_request, AdminRequest::DescribeUser { .. }) =>
                {
                    Ok(Response::Offset(-1))
                }
                reply => convert_response(request, reply?),
            }
        };
        let node = self.clone().with_context(RequestContext { is_admin: true, ..self.context });
        Some(node.record(topic, request.clone(), exchange).await)
    }
}
