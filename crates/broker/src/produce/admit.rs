//! The second stage: the refusals that depend on the request and the connection, and not on a batch's
//! records. A fork's entries are admitted by their size when they are proposed.

use forklog_cluster::{RequestError, Result};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::ProduceRequest;
use forklog_kafka::records::BatchHeader;

use super::outcome::ResolvedTopic;
use crate::broker_aliases::{IdempotentBatch, WindowTracker};
use crate::client::Client;
use crate::discovery::{check_metadata_age, check_route};

pub(super) struct Admission {
    /// Its error refuses all batches.
    request_check: Result<()>,
    /// It refuses one batch, so that the client refreshes its metadata.
    refresh_error: Option<RequestError>,
}

impl Admission {
    pub fn new(
        client: &mut Client,
        request: &ProduceRequest,
        topics: &[ResolvedTopic],
        window: &mut WindowTracker,
    ) -> Self {
        client.discovery.has_produced = true;
        let window_check = window.record_request(client, find_idempotent_batch(request, topics));
        let request_check = check_acks(request.acks);
        // Without a response, a refusal would lose the records.
        if request.acks == 0 {
            return Self { request_check, refresh_error: None };
        }
        Self {
            request_check: request_check.and(check_route(client)),
            refresh_error: check_metadata_age(client, std::iter::empty()).and(window_check).err(),
        }
    }

    pub fn admit_batch(&mut self, header: Option<BatchHeader>) -> Result<()> {
        self.request_check.clone()?;
        // Only an idempotent producer keeps its order across a retry.
        let is_idempotent = header.is_some_and(|header| header.producer_id >= 0);
        self.refresh_error.take_if(|_| is_idempotent).map_or(Ok(()), Err)
    }
}

/// Looks only at the request's first batch. A transaction gets no aliases: their start and their end
/// each fail a batch, and librdkafka's abort blocks if that batch is in flight.
fn find_idempotent_batch(
    request: &ProduceRequest,
    topics: &[ResolvedTopic],
) -> Option<IdempotentBatch> {
    let target = topics.first()?.1.as_ref().ok().filter(|target| !target.is_fork())?;
    let data = request.topic_data.first()?.partition_data.first()?;
    let header = BatchHeader::parse(data.records.as_ref()?).ok()?;
    (header.producer_id >= 0 && !header.is_transactional).then(|| IdempotentBatch {
        topic_id: target.get_id(),
        partition: data.index,
        record_count: header.record_count.max(0) as u32,
    })
}

fn check_acks(acks: i16) -> Result<()> {
    if !(-1..=1).contains(&acks) {
        return Err(RequestError::new(
            ResponseError::InvalidRequiredAcks,
            format!("acks must be -1, 0 or 1, but is {acks}"),
        ));
    }
    Ok(())
}
