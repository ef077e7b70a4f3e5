//! Reads one partition, as pages or as a stream.

use std::io;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use forklog_api::{
    AdminError, AdminErrorKind, MAX_PAGE_RECORD_COUNT, MAX_WAIT_MS, PageLimits, ReadRequest,
    Record, RecordFilter, RecordPage, describe_late_compaction, execute_admin, parse_time,
};
use futures::future::{self, BoxFuture};
use futures::{FutureExt, StreamExt, stream};
use serde::Deserialize;
use serde_json::json;
use tokio::sync::mpsc;
use tokio::time::Instant;
use utoipa::IntoParams;

use super::create_reserved_response;
use crate::admission::Reservation;
use crate::caller::Caller;
use crate::error::{ApiResult, ErrorBody, create_invalid_argument};
use crate::extract::{FilteredQuery, Path};

const DEFAULT_RECORD_LIMIT: u32 = 1000;
pub(super) const DEFAULT_PAGE_BYTES: u32 = 1 << 20;
const STREAM_CONTENT_TYPE: &str = "application/x-ndjson";
/// A stream outlasts a change of leader.
const STREAM_RETRY_TIMEOUT: Duration = Duration::from_secs(30);
const STREAM_RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct PartitionPath {
    /// The name of a topic or fork.
    pub name: String,
    /// The partition.
    pub index: u32,
}

/// Documents the parameters that [`FilteredQuery`] parses.
#[derive(IntoParams)]
#[into_params(parameter_in = Query)]
#[expect(dead_code)]
pub(super) struct FilterParameters {
    /// Only records with this key. Percent-encode the bytes of a binary key.
    key: Option<String>,
    /// Only records with this header, as `NAME` or `NAME=VALUE`. It can be repeated.
    #[param(max_items = 16)]
    header: Option<Vec<String>>,
    /// Only records at or after this time: epoch milliseconds, RFC 3339, or such as `-2h`.
    since: Option<String>,
    /// Only records before this time.
    until: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct ReadParameters {
    /// The first offset. The default is the partition's start, and `-10` selects its last 10 records.
    offset: Option<i64>,
    /// The `topic_id` that came with `offset`. The read fails if the name was created again since.
    topic_id: Option<u64>,
    /// Only records below this offset.
    end_offset: Option<i64>,
    /// The most records in the page.
    #[param(default = 1000, minimum = 1, maximum = 10000)]
    limit: Option<u32>,
    /// The most bytes of records in the page. A larger record is returned alone.
    #[param(default = 1048576, minimum = 1, maximum = 4194304)]
    max_bytes: Option<u32>,
    /// Cuts longer values to this many bytes.
    #[param(maximum = 4294967295_u32)]
    max_value_bytes: Option<u32>,
    /// At the end of the partition, waits this long for a record.
    #[param(default = 0, maximum = 20000)]
    wait_ms: Option<u32>,
    /// Makes the read fork work, which never delays production.
    #[serde(default, deserialize_with = "crate::extract::parse_boolean")]
    low_priority: Option<bool>,
    /// Only the own records of a continuous fork.
    #[serde(default, deserialize_with = "crate::extract::parse_boolean")]
    own_only: Option<bool>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct StreamParameters {
    /// The first offset. The default is the partition's start, and `-10` selects its last 10 records.
    offset: Option<i64>,
    /// The `topic_id` that came with `offset`. The read fails if the name was created again since.
    topic_id: Option<u64>,
    /// Ends the stream at this offset.
    end_offset: Option<i64>,
    /// Goes on with new records at the end of the partition.
    #[serde(default, deserialize_with = "crate::extract::parse_boolean")]
    follow: Option<bool>,
    /// Makes the read fork work, which never delays production.
    #[serde(default, deserialize_with = "crate::extract::parse_boolean")]
    low_priority: Option<bool>,
}

pub(super) fn create_limits(
    record_count: Option<u32>,
    byte_count: Option<u32>,
    max_value_bytes: Option<u32>,
) -> PageLimits {
    PageLimits {
        record_count: record_count.unwrap_or(DEFAULT_RECORD_LIMIT),
        byte_count: byte_count.unwrap_or(DEFAULT_PAGE_BYTES),
        max_value_bytes,
    }
}

/// Reads consecutive pages.
struct PageReader {
    caller: Caller,
    request: ReadRequest,
    /// The compaction horizon at the start of a stream that must check it again at its end.
    initial_horizon: Option<i64>,
    is_following: bool,
}

impl PageReader {
    fn new(caller: &mut Caller, request: ReadRequest) -> Self {
        if !request.is_low_priority && request.filter == RecordFilter::default() {
            caller.select_class(&request.name);
        }
        Self { caller: caller.clone(), request, initial_horizon: None, is_following: true }
    }

    /// Waits for a record until `deadline`, without holding memory for it.
    async fn read_page(
        &mut self,
        deadline: Instant,
    ) -> Result<(RecordPage, Reservation), AdminError> {
        loop {
            let request = self.request.clone();
            let reservation = self.caller.reserve_bytes(request.limits.byte_count).await?;
            let page = execute_admin!(self.caller, ReadRecords(request))?;
            let offset = page.next_offset;
            (self.request.offset, self.request.expected_id) = (Some(offset), Some(page.topic_id));
            let wait_ms = deadline.saturating_duration_since(Instant::now()).as_millis() as u32;
            if !page.records.is_empty()
                || offset < page.end_offset
                || self.is_done()
                || wait_ms == 0
            {
                return Ok((page, reservation));
            }
            drop(reservation);
            let wait = self.caller.reserve_wait()?;
            let (name, partition) = (self.request.name.clone(), self.request.partition);
            execute_admin!(self.caller, WaitForRecords { name, partition, offset, wait_ms })?;
            drop(wait);
            self.caller.reauthenticate().await?;
        }
    }

    /// Reads no record.
    async fn read_compaction_horizon(&self) -> Result<i64, AdminError> {
        let request = ReadRequest { offset: None, end_offset: Some(0), ..self.request.clone() };
        let page = execute_admin!(self.caller, ReadRecords(request))?;
        Ok(page.bounds.map_or(0, |bounds| bounds.compaction_horizon))
    }

    fn is_done(&self) -> bool {
        self.request.offset.zip(self.request.end_offset).is_some_and(|(offset, end)| offset >= end)
    }

    async fn read_stream_page(&mut self) -> Result<(RecordPage, Reservation), AdminError> {
        let mut first_failure_time = None;
        loop {
            // A branch's token takes the controller.
            let read_page = async {
                self.caller.reauthenticate().await?;
                self.read_page(Instant::now() + Duration::from_millis(MAX_WAIT_MS.into())).await
            };
            match read_page.await {
                Err(error)
                    if error.kind.is_retriable()
                        && first_failure_time.get_or_insert_with(Instant::now).elapsed()
                            < STREAM_RETRY_TIMEOUT =>
                {
                    tokio::time::sleep(STREAM_RETRY_DELAY).await
                }
                result => return result,
            }
        }
    }

    /// Returns `None` after the last page. A stream with an end fails unless it has all records,
    /// or if a compaction pass ends above that end meanwhile.
    async fn read_next_page(&mut self) -> Result<Option<(RecordPage, Reservation)>, AdminError> {
        let is_done = self.is_done();
        if is_done && self.initial_horizon.is_none() {
            return Ok(None);
        }
        self.request.needs_bounds = is_done;
        let offset = self.request.offset;
        let (page, reservation) = self.read_stream_page().await?;
        let ReadRequest { name, partition, .. } = &self.request;
        if is_done {
            let end_offset = page.next_offset;
            let max_horizon = end_offset.max(self.initial_horizon.unwrap_or(0));
            return match page.bounds.is_some_and(|bounds| bounds.compaction_horizon > max_horizon) {
                true => {
                    let message = describe_late_compaction(name, *partition, end_offset);
                    Err(AdminError::new(AdminErrorKind::Refused, message))
                }
                false => Ok(None),
            };
        }
        if !self.is_following && offset == Some(page.next_offset) {
            let message = format!(
                "the records from offset {} wait for an open transaction; retry after it",
                page.end_offset
            );
            return Err(AdminError::new(AdminErrorKind::Unavailable, message));
        }
        Ok(Some((page, reservation)))
    }

    /// Each page is encoded on a task of its own, while the next one is read. After a failure the
    /// response lacks its last chunk, so no client takes it for complete.
    async fn send_pages(mut self, sender: mpsc::Sender<BoxFuture<'static, io::Result<Bytes>>>) {
        while let Ok(slot) = sender.reserve().await {
            match self.read_next_page().await {
                Ok(None) => return,
                Ok(Some(page)) => {
                    slot.send(self.caller.spawn_work(async { Ok(encode_lines(page)) }).boxed())
                }
                Err(error) => {
                    let line = format!("{}\n", json!(ErrorBody::from(error.clone())));
                    slot.send(future::ok(line.into()).boxed());
                    // The connection discards what it has not flushed when the body fails.
                    let failure = tokio::time::sleep(STREAM_RETRY_DELAY)
                        .map(|()| Err(io::Error::other(error)));
                    return drop(sender.send(failure.boxed()).await);
                }
            }
        }
    }
}

fn encode_lines((page, reservation): (RecordPage, Reservation)) -> Bytes {
    // Base64 adds a third.
    let mut lines =
        Vec::with_capacity(page.records.iter().map(Record::get_size).sum::<usize>() * 4 / 3);
    for record in &page.records {
        serde_json::to_writer(&mut lines, record).expect("a record is serializable");
        lines.push(b'\n');
    }
    reservation.attach_to(lines, page)
}

/// Read a page of a partition of a topic or fork
#[utoipa::path(get, path = "/v1/topics/{name}/partitions/{index}/records", tag = "records",
    params(PartitionPath, ReadParameters, FilterParameters),
    responses((status = OK, body = RecordPage, description = "Records in offset order")))]
pub(super) async fn read_records(
    Extension(mut caller): Extension<Caller>,
    Path(PartitionPath { name, index }): Path<PartitionPath>,
    FilteredQuery(parameters, filter): FilteredQuery<ReadParameters>,
) -> ApiResult<Response> {
    let ReadParameters { offset, end_offset, limit, max_bytes, max_value_bytes, .. } = parameters;
    let wait_ms = parameters.wait_ms.unwrap_or(0);
    if wait_ms > MAX_WAIT_MS {
        let message = format!("wait_ms must be at most {MAX_WAIT_MS}, but is {wait_ms}");
        return Err(create_invalid_argument(message).into());
    }
    let request = ReadRequest {
        offset,
        expected_id: parameters.topic_id,
        end_offset,
        filter,
        is_low_priority: parameters.low_priority.unwrap_or(false),
        is_own_only: parameters.own_only.unwrap_or(false),
        ..ReadRequest::new(name, index, create_limits(limit, max_bytes, max_value_bytes))
    };
    let mut reader = PageReader::new(&mut caller, request);
    let response = caller.spawn_work(async move {
        let deadline = Instant::now() + Duration::from_millis(wait_ms.into());
        let (page, reservation) = reader.read_page(deadline).await?;
        ApiResult::Ok(create_reserved_response(reservation, page))
    });
    Ok(caller.pace_response(response.await?))
}

/// Stream a partition of a topic or fork, one record a line
///
/// Without `follow`, the stream ends where the partition ended when the request arrived. After a
/// failure, the last line is an error and the connection closes without completing the response.
#[utoipa::path(get, path = "/v1/topics/{name}/partitions/{index}/records/stream", tag = "records",
    params(PartitionPath, StreamParameters, FilterParameters),
    responses((status = OK, body = Record, content_type = "application/x-ndjson",
        description = "Records in offset order")))]
pub(super) async fn stream_records(
    Extension(mut caller): Extension<Caller>,
    Path(PartitionPath { name, index }): Path<PartitionPath>,
    FilteredQuery(parameters, mut filter): FilteredQuery<StreamParameters>,
) -> ApiResult<Response> {
    let now_ms = caller.node.read_current_time_ms(filter.has_relative_time()).await?;
    // Each page would otherwise interpret a time such as `-2h` again. An invalid one is refused later.
    for time in [&mut filter.since, &mut filter.until].into_iter().flatten() {
        if let Ok(time_ms) = parse_time(&time.0, now_ms) {
            time.0 = time_ms.to_string();
        }
    }
    let is_following = parameters.follow == Some(true);
    let request = ReadRequest {
        offset: parameters.offset,
        expected_id: parameters.topic_id,
        end_offset: parameters.end_offset,
        filter,
        is_low_priority: parameters.low_priority.unwrap_or(false),
        needs_bounds: !is_following || parameters.end_offset.is_some(),
        ..ReadRequest::new(name, index, create_limits(Some(MAX_PAGE_RECORD_COUNT), None, None))
    };
    let mut reader = PageReader::new(&mut caller, request);
    // The first page comes before the status, so that a bad request gets its own.
    let first_page = caller.spawn_work(async move {
        // A page's bounds follow its scan. Only a requested end can lie below a pass during it.
        let earlier_horizon = match reader.request.end_offset {
            Some(_) => reader.read_compaction_horizon().await?,
            None => i64::MAX,
        };
        let (page, reservation) = reader.read_page(Instant::now()).await?;
        if let Some(bounds) = &page.bounds {
            if !is_following {
                let end_offset = reader.request.end_offset.unwrap_or(i64::MAX);
                reader.request.end_offset = Some(end_offset.min(bounds.end_offset));
                reader.is_following = false;
            }
            let needs_check = !reader.is_done() || earlier_horizon < bounds.compaction_horizon;
            reader.initial_horizon =
                needs_check.then_some(earlier_horizon.min(bounds.compaction_horizon));
        }
        ApiResult::Ok((encode_lines((page, reservation)), reader))
    });
    let (first_lines, reader) = first_page.await?;
    let (sender, mut receiver) = mpsc::channel(1);
    let task = caller.spawn_work(reader.send_pages(sender));
    let later_lines = stream::poll_fn(move |context| {
        // The body owns the task, which ends when the client goes away.
        let _ = &task;
        receiver.poll_recv(context)
    });
    let body =
        Body::from_stream(stream::iter([Ok(first_lines)]).chain(later_lines.then(|lines| lines)));
    Ok(caller.pace_response(([(header::CONTENT_TYPE, STREAM_CONTENT_TYPE)], body).into_response()))
}
