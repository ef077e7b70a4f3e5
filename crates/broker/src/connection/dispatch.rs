//! Decodes each request, and passes it to its handler.

use std::io;

use bytes::Bytes;
use forklog_admission::MemoryUse;
use forklog_api::{ADMIN_API_KEY, LINK_API_KEY};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::{
    ApiKey, FindCoordinatorRequest, ProduceRequest, RequestHeader, SaslAuthenticateResponse,
    SaslHandshakeResponse,
};
use futures::FutureExt;
use tokio::time::Instant;

use super::{Connection, Outcome};
use crate::decoding::create_protocol_error;
use crate::discovery::{check_coordinator_lookup, check_discovery, check_lookup_route};
use crate::group_dispatch::{answer_group_request, check_group_response, prepare_group_request};
use crate::group_requests::match_group_request;
use crate::link_requests::handle_link_request;
use crate::named_controller::infer_named_controller;
use crate::topic_pipeline::TopicRequest;
use crate::transport::RawRequest;
use crate::versions::{answer_api_versions, is_supported};
use crate::{
    admin_requests, configs, find_coordinator, log_dirs, metadata, offsets, partitions,
    producer_ids, transactions,
};

impl Connection {
    pub(super) async fn start_produce(
        &mut self,
        RawRequest { header, body }: RawRequest,
    ) -> io::Result<()> {
        let (size, start_time) = (body.len(), Instant::now());
        self.client.named_controller.record_request(ApiKey::Produce);
        let request: ProduceRequest =
            self.decode_call(ApiKey::Produce, header.request_api_version, body).await?;
        if self.shutdown.has_started() && request.acks != 0 {
            // Its sender gets no response, and repeats it.
            (self.reader.permit, self.call_permit) = (None, None);
            return Ok(());
        }
        let Self { client, reader, produce_session, .. } = self;
        let pending =
            produce_session.start_request(client, reader, header, request, start_time).await?;
        // The write cache now accounts for it, and a stalled shard must not block others.
        reader.permit.take_if(|permit| permit.memory_use == MemoryUse::ProductionRequest);
        self.push_request(ApiKey::Produce, size, Box::pin(pending.map(Outcome::Produce)));
        Ok(())
    }

    pub(super) async fn start_topic_request<R: TopicRequest>(
        &mut self,
        RawRequest { header, body }: RawRequest,
    ) -> io::Result<()> {
        let size = body.len();
        let request: R = self.decode_call(R::API_KEY, header.request_api_version, body).await?;
        let (names, is_exclusive) = (request.list_changed_names(), request.is_exclusive());
        if is_exclusive
            || names.iter().any(|name| self.pending_names.contains(name))
            || request.must_wait(&self.pending_names, self.pipeline.len())
        {
            self.drain_pipeline().await?;
        }
        request.record_traffic(&mut self.client, &names);
        // A later Produce request must not reach what these names denoted before.
        self.produce_session.forget_targets();
        let pending = self.pending_names.start_request(self.client.clone(), header, request, names);
        self.push_request(R::API_KEY, size, Box::pin(pending.map(Outcome::Topics)));
        if is_exclusive {
            self.drain_pipeline().await?;
        }
        Ok(())
    }

    /// Answers a request that is not pipelined.
    pub(super) async fn handle_request(
        &mut self,
        RawRequest { header, mut body }: RawRequest,
    ) -> io::Result<()> {
        let (version, correlation_id) = (header.request_api_version, header.correlation_id);
        let key = match ApiKey::try_from(header.request_api_key) {
            Ok(ApiKey::ApiVersions) => {
                return answer_api_versions(&mut self.client, &header, body, &mut self.output);
            }
            Ok(key) if is_supported(key, version) => key,
            _ if header.request_api_key == ADMIN_API_KEY && matches!(version, 0 | 1) => {
                let request_id =
                    (version == 1).then(|| body.split_to(body.len().min(size_of::<u64>())));
                let Self { client, output, .. } = self;
                return admin_requests::handle_admin(
                    client,
                    correlation_id,
                    request_id,
                    body,
                    &mut output.buffer,
                )
                .await;
            }
            _ if header.request_api_key == LINK_API_KEY && version == 0 => {
                let (client, output) = (&self.client, &mut self.output.buffer);
                Box::pin(handle_link_request(client, correlation_id, body, output)).await;
                return Ok(());
            }
            // Without the response's schema, Kafka also closes the connection.
            _ => {
                return Err(create_protocol_error(format!(
                    "unsupported API key {} or version {version}",
                    header.request_api_key
                )));
            }
        };
        self.client.profile.record_request(key, version);
        self.client.named_controller.record_request(key);
        infer_named_controller(&mut self.client, key);
        check_discovery(&self.client, key, version)?;
        macro_rules! decode {
            () => {
                self.decode_call(key, version, body).await?
            };
        }
        macro_rules! call_handler {
            ($handler:path $(, $version:expr)?) => {{
                let request = decode!();
                let response = Box::pin($handler(&mut self.client, $($version,)? request)).await;
                self.output.push_response(&header, &response)
            }};
        }
        macro_rules! call_transaction_handler {
            ($handler:path) => {{
                let request = decode!();
                let Self { client, transaction_session, reader, output, .. } = self;
                let state = (transaction_session, &reader.origin_tracker);
                let response = Box::pin($handler(client, state, version, request)).await;
                output.push_response(&header, &response)
            }};
        }
        match key {
            ApiKey::Fetch => {
                let Self { client, fetcher, reader, output, .. } = self;
                let request = (body, reader.permit.take());
                fetcher.handle_fetch(client, (correlation_id, version), request, output).await
            }
            // The handshake has ended, and a connection keeps its principal.
            ApiKey::SaslHandshake => {
                let code = ResponseError::IllegalSaslState.code();
                let response = SaslHandshakeResponse::default().with_error_code(code);
                self.output.push_response(&header, &response)
            }
            ApiKey::SaslAuthenticate => {
                let code = ResponseError::IllegalSaslState.code();
                let response = SaslAuthenticateResponse::default().with_error_code(code);
                self.output.push_response(&header, &response)
            }
            ApiKey::Metadata => {
                let (request, client, permit) =
                    (decode!(), &mut self.client, &mut self.output.permit);
                let response =
                    metadata::describe_metadata(client, correlation_id, version, request, permit);
                self.output.buffer.append(Box::pin(response).await?);
                Ok(())
            }
            ApiKey::DescribeCluster => {
                let request = decode!();
                let response = metadata::describe_cluster(&self.client, request);
                self.output.push_response(&header, &response)
            }
            ApiKey::ListOffsets => {
                let (request, client) = (decode!(), &mut self.client);
                let response = Box::pin(offsets::list_offsets(client, version, request)).await;
                check_lookup_route(client, version, &response)?;
                self.output.push_response(&header, &response)
            }
            ApiKey::DescribeConfigs => {
                let (request, permit) = (decode!(), &mut self.output.permit);
                let response = configs::describe_configs(&self.client, version, request, permit);
                let response = Box::pin(response).await;
                self.output.push_response(&header, &response)
            }
            ApiKey::DescribeLogDirs => call_handler!(log_dirs::describe_log_dirs),
            ApiKey::OffsetForLeaderEpoch => call_handler!(offsets::find_epoch_ends),
            ApiKey::DeleteRecords => call_handler!(offsets::delete_records),
            ApiKey::InitProducerId => {
                let request = decode!();
                let (client, tracker) = (&self.client, &self.reader.origin_tracker);
                let response =
                    producer_ids::allocate_producer_id(client, tracker, version, request);
                self.output.push_response(&header, &Box::pin(response).await)
            }
            ApiKey::AddPartitionsToTxn => call_transaction_handler!(transactions::add_partitions),
            ApiKey::AddOffsetsToTxn => call_transaction_handler!(transactions::add_group),
            ApiKey::EndTxn => call_transaction_handler!(transactions::end_transaction),
            ApiKey::DescribeTransactions => call_handler!(transactions::describe_transactions),
            ApiKey::ListTransactions => {
                let (request, permit) = (decode!(), &mut self.output.permit);
                let response = transactions::list_transactions(&self.client, request, permit);
                let response = Box::pin(response).await;
                self.output.push_response(&header, &response)
            }
            ApiKey::DescribeProducers => call_handler!(transactions::describe_producers),
            ApiKey::CreatePartitions => call_handler!(partitions::create_partitions),
            ApiKey::AlterConfigs => call_handler!(configs::replace_configs),
            ApiKey::IncrementalAlterConfigs => call_handler!(configs::update_configs),
            ApiKey::FindCoordinator => {
                let (request, client): (FindCoordinatorRequest, _) = (decode!(), &mut self.client);
                let is_group = request.key_type == find_coordinator::GROUP_KEY_TYPE;
                let lookup = find_coordinator::find_coordinator(client, version, request);
                let response = Box::pin(lookup).await;
                if is_group {
                    check_coordinator_lookup(client, &response)?;
                }
                self.output.push_response(&header, &response)
            }
            _ => Box::pin(self.handle_group_request(key, &header, body)).await,
        }
    }

    async fn handle_group_request(
        &mut self,
        key: ApiKey,
        header: &RequestHeader,
        body: Bytes,
    ) -> io::Result<()> {
        let version = header.request_api_version;
        prepare_group_request(&self.client, &self.group_flags, key)?;
        macro_rules! respond {
            ($request:ty) => {{
                let request: $request = self.decode_call(key, version, body).await?;
                let Self { client, group_flags, reader, output, .. } = self;
                let tracker = &mut reader.origin_tracker;
                let response =
                    answer_group_request(client, group_flags, tracker, version, request).await;
                check_group_response(client, &response)?;
                output.push_response(header, &response)
            }};
        }
        match_group_request!(key, respond, unreachable!("{key:?} is advertised without a handler"))
    }
}
