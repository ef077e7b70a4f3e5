//! Runs a request in its traffic class: on that class's threads, within its memory, and for fork
//! work at the pace that production allows.

use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{Extension, Request};
use axum::http::header;
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;
use forklog_api::{AdminError, AdminErrorKind, estimate_parsed_json_bytes};
use forklog_server::{ForkWork, MAX_UNRESERVED_BYTES, MemoryPermit, MemoryUse, TrafficClass};
use futures::future::RemoteHandle;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout, timeout_at};

use crate::caller::Caller;
use crate::error::ApiResult;

/// For all requests but appends. Twice the largest batch of a fork, which MCP can carry.
pub(crate) const MAX_BODY_BYTES: usize = 2 << 20;
/// For each `MIN_BODY_PROGRESS_BYTES` of a body. Single bytes must not keep its memory reserved.
const BODY_TIMEOUT: Duration = Duration::from_secs(20);
const MIN_BODY_PROGRESS_BYTES: usize = 64 << 10;
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(8);
const MAX_RESERVED_BYTES: u32 = 16 << 20;
/// For each class. Each takes a slot of a peer connection, which has 4,096.
const MAX_WAITING_READ_COUNT: usize = 2048;
/// A response of fork work is written in slices of this size, unless it is small.
const SLICE_BYTES: usize = 128 << 10;
const MAX_UNPACED_BYTES: u64 = 16 << 10;

/// The reads that wait for records, indexed by class.
pub(crate) struct WaitingReads([Semaphore; 2]);

impl Default for WaitingReads {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Semaphore::new(MAX_WAITING_READ_COUNT)))
    }
}

/// Memory for one body.
pub(crate) struct Reservation(MemoryPermit);

impl Reservation {
    /// Keeps as much as `body` needs until its last byte is written. A larger `body` also keeps the
    /// `source` that it encodes, whose large records hold the rest of its memory.
    pub fn attach_to<T: Send + 'static>(mut self, body: Vec<u8>, source: T) -> Bytes {
        struct ReservedBody<T> {
            body: Vec<u8>,
            _reservation: Reservation,
            _source: Option<T>,
        }
        impl<T> AsRef<[u8]> for ReservedBody<T> {
            fn as_ref(&self) -> &[u8] {
                &self.body
            }
        }
        let _source = (body.len() > self.0.get_byte_count()).then_some(source);
        self.0.shrink_to(body.len());
        Bytes::from_owner(ReservedBody { body, _reservation: self, _source })
    }
}

/// Admits the request, reads its body and runs the handler on the fork pool.
pub(crate) async fn run_as_fork_work(
    Extension(caller): Extension<Caller>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let handle_request = async move |caller: Caller| {
        caller.node.admit_fork_work(&caller.principal, ForkWork::Request).await;
        let (parts, body) = request.into_parts();
        let (body, _reservation) = caller.read_body(body, MAX_BODY_BYTES, None).await?;
        ApiResult::Ok(next.run(Request::from_parts(parts, body.into())).await)
    };
    Ok(caller.pace_response(caller.spawn_work(handle_request(caller.clone())).await?))
}

impl Caller {
    /// Call it on the connection's task. Dropping the result cancels `work`.
    pub fn spawn_work<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> RemoteHandle<T> {
        self.connection_use.record_use(self.class);
        self.server.environment.spawn_with_handle(self.class.get_worker_pool(), work)
    }

    /// Call it within [`Self::spawn_work`].
    pub async fn reserve_bytes(&self, byte_count: u32) -> Result<Reservation, AdminError> {
        let byte_count = byte_count.min(MAX_RESERVED_BYTES) as usize;
        let memory_use = match self.class {
            TrafficClass::Production => MemoryUse::ProductionHttpBody,
            TrafficClass::Fork => MemoryUse::ForkResponse,
        };
        self.reserve_memory(memory_use, byte_count).await
    }

    async fn reserve_parsed_body(&self, body: &[u8]) -> Result<Option<Reservation>, AdminError> {
        let memory_use = match self.class {
            TrafficClass::Production => MemoryUse::ProductionParsedBody,
            TrafficClass::Fork => MemoryUse::ForkParsedBody,
        };
        match estimate_parsed_json_bytes(body) {
            ..=MAX_UNRESERVED_BYTES => Ok(None),
            byte_count => self.reserve_memory(memory_use, byte_count).await.map(Some),
        }
    }

    async fn reserve_memory(
        &self,
        memory_use: MemoryUse,
        byte_count: usize,
    ) -> Result<Reservation, AdminError> {
        let reservation = self.node.reserve_memory(&self.principal, memory_use, byte_count);
        timeout(ADMISSION_TIMEOUT, reservation).await.map(Reservation).map_err(|_| {
            AdminError::new(AdminErrorKind::Throttled, "the node has too many requests in progress")
        })
    }

    pub fn reserve_wait(&self) -> Result<tokio::sync::SemaphorePermit<'_>, AdminError> {
        self.server.waiting_reads.0[self.class as usize].try_acquire().map_err(|_| {
            let message = format!("{MAX_WAITING_READ_COUNT} reads already wait on this node");
            AdminError::new(AdminErrorKind::Throttled, message)
        })
    }

    pub fn pace_response(&self, response: Response) -> Response {
        let length = response.body().size_hint().exact();
        if self.class == TrafficClass::Production || length.is_some_and(|n| n <= MAX_UNPACED_BYTES)
        {
            return response;
        }
        let ((mut parts, body), caller) = (response.into_parts(), self.clone());
        parts.headers.extend(length.map(|length| (header::CONTENT_LENGTH, length.into())));
        let split_bytes = |mut bytes: Bytes| {
            let take_slice =
                move || (!bytes.is_empty()).then(|| bytes.split_to(bytes.len().min(SLICE_BYTES)));
            stream::iter(std::iter::from_fn(take_slice)).map(Ok::<_, axum::Error>)
        };
        let admit_slice = move |slice: Bytes| {
            let (node, principal) = (caller.node.clone(), caller.principal.clone());
            caller.spawn_work(async move {
                node.admit_fork_work(&principal, ForkWork::Response { byte_count: slice.len() })
                    .await;
                Ok(slice)
            })
        };
        let slices =
            body.into_data_stream().map_ok(split_bytes).try_flatten().and_then(admit_slice);
        Response::from_parts(parts, Body::from_stream(slices))
    }

    /// Also returns the memory of the body's text, and of its parsed values.
    ///
    /// The upload is a use of the fork `name`, or without it of all the principal's forks.
    pub async fn read_body(
        &self,
        body: Body,
        max_bytes: usize,
        name: Option<&str>,
    ) -> Result<(Bytes, [Option<Reservation>; 2]), AdminError> {
        let length = match body.size_hint().upper().unwrap_or(max_bytes as u64) {
            0 => return Ok((Bytes::new(), [None, None])),
            length if length > max_bytes as u64 => return Err(create_size_error(max_bytes)),
            length => length as u32,
        };
        let _use = (self.class == TrafficClass::Fork)
            .then(|| self.node.track_forks(&self.principal, name));
        let reservation = self.reserve_bytes(length).await?;
        let body = collect_body(body, max_bytes).await?;
        let parsed_reservation = self.reserve_parsed_body(&body).await?;
        Ok((body, [Some(reservation), parsed_reservation]))
    }
}

fn create_size_error(max_bytes: usize) -> AdminError {
    AdminError::new(AdminErrorKind::TooLarge, format!("the request body exceeds {max_bytes} bytes"))
}

/// A failure of the transfer is retriable: the request can be the retry of one that was applied.
pub(crate) async fn collect_body(body: Body, max_bytes: usize) -> Result<Bytes, AdminError> {
    let mut bytes = Vec::with_capacity((body.size_hint().lower() as usize).min(max_bytes));
    let (mut chunks, mut deadline) = (body.into_data_stream(), Instant::now() + BODY_TIMEOUT);
    let message = loop {
        match timeout_at(deadline, chunks.try_next()).await {
            Ok(Ok(None)) => return Ok(bytes.into()),
            Ok(Ok(Some(chunk))) if bytes.len() + chunk.len() > max_bytes => {
                return Err(create_size_error(max_bytes));
            }
            Ok(Ok(Some(chunk))) => {
                if bytes.len() % MIN_BODY_PROGRESS_BYTES + chunk.len() >= MIN_BODY_PROGRESS_BYTES {
                    deadline = Instant::now() + BODY_TIMEOUT;
                }
                bytes.extend_from_slice(&chunk);
            }
            Ok(Err(error)) => break format!("cannot read the request body: {error}"),
            Err(_) => {
                break format!(
                    "the next {MIN_BODY_PROGRESS_BYTES} bytes of the request body did not arrive within {BODY_TIMEOUT:?}"
                );
            }
        }
    };
    Err(AdminError::new(AdminErrorKind::Unavailable, message))
}

#[cfg(test)]
mod tests {
    use std::io;

    use super::*;

    async fn collect_chunks(chunk_bytes: usize, delay_s: u64) -> Result<Bytes, AdminError> {
        let chunks = stream::iter(0..4).then(move |_| async move {
            tokio::time::sleep(Duration::from_secs(delay_s)).await;
            io::Result::Ok(vec![0; chunk_bytes])
        });
        collect_body(Body::from_stream(chunks), MAX_BODY_BYTES).await
    }

    #[tokio::test(start_paused = true)]
    async fn body_times_out_only_without_progress_and_retriably() {
        assert_eq!(collect_chunks(100_000, 15).await.unwrap().len(), 400_000);
        for (chunk_bytes, delay_s) in [(100_000, 21), (1, 15)] {
            assert!(collect_chunks(chunk_bytes, delay_s).await.unwrap_err().kind.is_retriable());
        }
    }
}
