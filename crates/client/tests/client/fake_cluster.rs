//! A cluster of two nodes with one topic, Kafka's sequence and session rules, and injected faults.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_client::protocol::messages::*;
use forklog_client::protocol::protocol::Request;
use forklog_client::*;
use forklog_env::{Environment, Listener, Network, Pool, Runtime, Stream};
use forklog_kafka::records::BatchHeader;
use forklog_kafka::wire::{self, FrameReader, OutputBuffer};
use futures::future::BoxFuture;
use parking_lot::{Mutex, MutexGuard};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, DuplexStream, ReadBuf};

pub const TOPIC: &str = "events";
pub const PARTITION_COUNT: usize = 4;
const LATENCY: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// Answers with this code and does not apply the request.
    Refuse(ResponseError),
    /// Applies the request and closes the connection.
    LoseResponse,
    /// Applies the request after this time.
    Delay(Duration),
    /// Sends this many bytes of the response, one in each second, and then the rest.
    SendSlowly(usize),
    /// Never reads from the connection again.
    Hang,
}

#[derive(Default)]
pub struct Log {
    pub leader: i32,
    pub batches: Vec<StoredBatch>,
    /// The last five batches of the only producer.
    recent_batches: VecDeque<BatchHeader>,
}

#[derive(Default)]
pub struct State {
    pub logs: [Log; PARTITION_COUNT],
    /// Each request consumes the first fault for its API.
    pub faults: Vec<(ApiKey, Fault)>,
    pub request_keys: Vec<ApiKey>,
    pub produce_requests: Vec<ProduceRequest>,
    pub fetch_requests: Vec<FetchRequest>,
    pub committed_offsets: BTreeMap<i32, i64>,
    pub connection_count: usize,
    generation_id: i32,
    is_topic_created: bool,
}

#[derive(Default)]
struct Session {
    next_epoch: i32,
    offsets: BTreeMap<i32, i64>,
}

#[derive(Clone)]
pub struct FakeCluster {
    state: Arc<Mutex<State>>,
    random: Arc<Mutex<StdRng>>,
}

impl FakeCluster {
    pub fn new(seed: u64) -> Self {
        Self { state: Arc::default(), random: Arc::new(Mutex::new(StdRng::seed_from_u64(seed))) }
    }

    pub fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    pub fn create_client(&self) -> Client {
        let environment = Environment {
            runtime: Arc::new(self.clone()),
            network: Arc::new(self.clone()),
            ..forklog_env::system::create_client_environment()
        };
        Client::new(environment, ClientConfig::new("node:0,node:1", "test"))
    }

    pub fn inject_fault(&self, key: ApiKey, fault: Fault) {
        self.lock().faults.push((key, fault));
    }

    pub fn count_requests(&self, key: ApiKey) -> usize {
        self.lock().request_keys.iter().filter(|other| **other == key).count()
    }

    /// Appends one batch of `record_count` records.
    pub fn append_batch(&self, partition: usize, record_count: usize) {
        let mut builder = BatchBuilder::new();
        (0..record_count).for_each(|_| builder.append_record(0, None, Some(&[0; 100]), &[]));
        self.lock().logs[partition]
            .push_batch(builder.finish(Compression::Lz4, ProducerStamp::NONE));
    }

    pub fn read_values(&self, partition: usize) -> Vec<Vec<u8>> {
        let mut values = Vec::new();
        for batch in &self.lock().logs[partition].batches {
            let batch = batch.decode().unwrap();
            values.extend(batch.iter().map(|record| record.unwrap().value.unwrap().to_vec()));
        }
        values
    }

    async fn serve_connection(&self, node_id: i32, mut stream: DuplexStream) -> Option<()> {
        let (mut frames, mut session) = (FrameReader::new(1 << 24), Session::default());
        loop {
            let mut body = frames.read_frame(&mut stream).await.ok()??;
            let header = wire::decode_request_header(&mut body).unwrap();
            let key = ApiKey::try_from(header.request_api_key).unwrap();
            tokio::time::sleep(LATENCY).await;
            let fault = self.lock().take_fault(key);
            let error_code = match fault {
                Some(Fault::Refuse(error)) => error.code(),
                Some(Fault::Hang) => std::future::pending().await,
                Some(Fault::Delay(delay)) => {
                    tokio::time::sleep(delay).await;
                    0
                }
                _ => 0,
            };
            let exchange = Exchange { header, body };
            let mut output =
                self.lock().handle_request(exchange, node_id, error_code, &mut session);
            if let Some(Fault::LoseResponse) = fault {
                return None;
            }
            if let Some(Fault::SendSlowly(byte_count)) = fault {
                let mut bytes = Vec::new();
                output.write_to(&mut bytes).await.ok()?;
                for byte in bytes.drain(..byte_count) {
                    stream.write_u8(byte).await.ok()?;
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
                stream.write_all(&bytes).await.ok()?;
            }
            output.write_to(&mut stream).await.ok()?;
        }
    }
}

struct Exchange {
    header: RequestHeader,
    body: Bytes,
}

impl Exchange {
    fn respond<R: Request>(mut self, handle: impl FnOnce(R) -> R::Response) -> OutputBuffer {
        let (version, mut output) = (self.header.request_api_version, OutputBuffer::default());
        let response = handle(wire::decode_request(&mut self.body, version).unwrap());
        wire::encode_response(&mut output, self.header.correlation_id, version, &response).unwrap();
        output
    }
}

fn get_topic_name() -> TopicName {
    TopicName(TOPIC.into())
}

impl Log {
    fn get_end_offset(&self) -> i64 {
        self.batches.last().map_or(0, StoredBatch::get_end_offset)
    }

    fn push_batch(&mut self, bytes: Bytes) -> i64 {
        let base_offset = self.get_end_offset();
        self.batches.push(StoredBatch { base_offset, leader_epoch: 0, bytes });
        base_offset
    }

    /// Like Kafka, it accepts any sequence from an unknown producer.
    fn append_idempotently(&mut self, bytes: Bytes) -> Result<i64, i16> {
        let header = BatchHeader::parse(&bytes).unwrap();
        let get_stamp = |batch: &BatchHeader| (batch.producer_epoch, batch.base_sequence);
        if let Some(original) =
            self.recent_batches.iter().find(|old| get_stamp(old) == get_stamp(&header))
        {
            return Ok(original.base_offset);
        }
        if let Some(last) = self.recent_batches.back() {
            let is_next =
                get_stamp(&header) == (last.producer_epoch, last.base_sequence + last.record_count);
            if !is_next
                && (header.producer_epoch <= last.producer_epoch || header.base_sequence != 0)
            {
                return Err(ResponseError::OutOfOrderSequenceNumber.code());
            }
        }
        let base_offset = self.push_batch(bytes);
        self.recent_batches.push_back(BatchHeader { base_offset, ..header });
        if self.recent_batches.len() > 5 {
            self.recent_batches.pop_front();
        }
        Ok(base_offset)
    }
}

impl State {
    fn take_fault(&mut self, key: ApiKey) -> Option<Fault> {
        self.request_keys.push(key);
        let index = self.faults.iter().position(|(other, _)| *other == key)?;
        Some(self.faults.remove(index).1)
    }

    fn handle_request(
        &mut self,
        exchange: Exchange,
        node_id: i32,
        code: i16,
        session: &mut Session,
    ) -> OutputBuffer {
        match ApiKey::try_from(exchange.header.request_api_key).unwrap() {
            ApiKey::ApiVersions => exchange.respond(|_: ApiVersionsRequest| {
                let versions = ApiKey::iter().map(|key| {
                    let entry =
                        api_versions_response::ApiVersion::default().with_api_key(key as i16);
                    entry.with_max_version(key.valid_versions().max)
                });
                ApiVersionsResponse::default().with_api_keys(versions.collect())
            }),
            ApiKey::Metadata => exchange.respond(|request| self.handle_metadata(request)),
            ApiKey::InitProducerId => exchange.respond(|_: InitProducerIdRequest| {
                InitProducerIdResponse::default().with_producer_id(7.into())
            }),
            ApiKey::Produce => {
                exchange.respond(|request| self.handle_produce(request, node_id, code))
            }
            ApiKey::Fetch => {
                exchange.respond(|request| self.handle_fetch(request, node_id, code, session))
            }
            ApiKey::ListOffsets => {
                exchange.respond(|request| self.handle_list_offsets(request, code))
            }
            ApiKey::CreateTopics => exchange.respond(|_: CreateTopicsRequest| {
                let exists = code == 0 && std::mem::replace(&mut self.is_topic_created, true);
                let code = if exists { ResponseError::TopicAlreadyExists.code() } else { code };
                let entry = create_topics_response::CreatableTopicResult::default();
                CreateTopicsResponse::default().with_topics(vec![entry.with_error_code(code)])
            }),
            _ => self.handle_group_request(exchange, code),
        }
    }

    fn handle_metadata(&self, request: MetadataRequest) -> MetadataResponse {
        use metadata_response::*;
        let brokers = (0..2).map(|id: i32| {
            MetadataResponseBroker::default()
                .with_node_id(id.into())
                .with_host("node".into())
                .with_port(id)
        });
        let topics = request.topics.into_iter().flatten().map(|topic| {
            let entry = MetadataResponseTopic::default().with_name(topic.name);
            if entry.name != Some(get_topic_name()) {
                return entry.with_error_code(ResponseError::UnknownTopicOrPartition.code());
            }
            let partitions = self.logs.iter().zip(0..).map(|(log, index)| {
                MetadataResponsePartition::default()
                    .with_partition_index(index)
                    .with_leader_id(log.leader.into())
            });
            entry.with_partitions(partitions.collect())
        });
        MetadataResponse::default().with_brokers(brokers.collect()).with_topics(topics.collect())
    }

    fn handle_produce(
        &mut self,
        request: ProduceRequest,
        node_id: i32,
        code: i16,
    ) -> ProduceResponse {
        use produce_response::*;
        let partitions = request.topic_data[0].partition_data.iter().map(|data| {
            let log = &mut self.logs[data.index as usize];
            let result = match code {
                0 if log.leader == node_id => {
                    log.append_idempotently(data.records.clone().unwrap())
                }
                0 => Err(ResponseError::NotLeaderOrFollower.code()),
                code => Err(code),
            };
            PartitionProduceResponse::default()
                .with_index(data.index)
                .with_base_offset(result.unwrap_or(-1))
                .with_error_code(result.err().unwrap_or(0))
        });
        let topic = TopicProduceResponse::default()
            .with_name(get_topic_name())
            .with_partition_responses(partitions.collect());
        self.produce_requests.push(request);
        ProduceResponse::default().with_responses(vec![topic])
    }

    /// Returns at most one batch of each partition, without waiting.
    fn handle_fetch(
        &mut self,
        request: FetchRequest,
        node_id: i32,
        code: i16,
        session: &mut Session,
    ) -> FetchResponse {
        use fetch_response::*;
        self.fetch_requests.push(request.clone());
        if code != 0 {
            return FetchResponse::default().with_error_code(code);
        }
        if request.session_epoch <= 0 {
            *session = Session::default();
        }
        assert_eq!(request.session_epoch.max(0), session.next_epoch);
        session.next_epoch += 1;
        let updates = request.topics.iter().flat_map(|topic| &topic.partitions);
        session.offsets.extend(updates.map(|entry| (entry.partition, entry.fetch_offset)));
        for index in request.forgotten_topics_data.iter().flat_map(|topic| &topic.partitions) {
            session.offsets.remove(index);
        }
        let partitions = session.offsets.iter().filter_map(|(&index, &offset)| {
            let log = &self.logs[index as usize];
            let data = PartitionData::default().with_partition_index(index);
            if log.leader != node_id {
                return Some(data.with_error_code(ResponseError::NotLeaderOrFollower.code()));
            }
            if offset > log.get_end_offset() {
                return Some(data.with_error_code(ResponseError::OffsetOutOfRange.code()));
            }
            let mut records = Vec::new();
            log.batches.iter().find(|batch| batch.get_end_offset() > offset)?.encode(&mut records);
            Some(data.with_high_watermark(log.get_end_offset()).with_records(Some(records.into())))
        });
        let topic = FetchableTopicResponse::default()
            .with_topic(get_topic_name())
            .with_partitions(partitions.collect());
        FetchResponse::default()
            .with_session_id((request.session_epoch >= 0).into())
            .with_responses(vec![topic])
    }

    fn handle_list_offsets(&self, request: ListOffsetsRequest, code: i16) -> ListOffsetsResponse {
        use list_offsets_response::*;
        let partitions = request.topics[0].partitions.iter().map(|entry| {
            let offset = match entry.timestamp {
                -2 => 0,
                -1 => self.logs[entry.partition_index as usize].get_end_offset(),
                _ => -1,
            };
            ListOffsetsPartitionResponse::default()
                .with_partition_index(entry.partition_index)
                .with_error_code(code)
                .with_offset(offset)
        });
        let topic = ListOffsetsTopicResponse::default().with_name(get_topic_name());
        ListOffsetsResponse::default()
            .with_topics(vec![topic.with_partitions(partitions.collect())])
    }

    /// Coordinates one group with one member.
    fn handle_group_request(&mut self, exchange: Exchange, code: i16) -> OutputBuffer {
        match ApiKey::try_from(exchange.header.request_api_key).unwrap() {
            ApiKey::FindCoordinator => exchange.respond(|_: FindCoordinatorRequest| {
                FindCoordinatorResponse::default().with_host("node".into()).with_port(1)
            }),
            ApiKey::JoinGroup => exchange.respond(|request: JoinGroupRequest| {
                let response = JoinGroupResponse::default().with_member_id("member".into());
                if request.member_id.is_empty() {
                    return response.with_error_code(ResponseError::MemberIdRequired.code());
                }
                self.generation_id += 1;
                let member = join_group_response::JoinGroupResponseMember::default()
                    .with_member_id(request.member_id)
                    .with_metadata(request.protocols[0].metadata.clone());
                response
                    .with_error_code(code)
                    .with_generation_id(self.generation_id)
                    .with_members(vec![member])
            }),
            ApiKey::SyncGroup => exchange.respond(|request: SyncGroupRequest| {
                SyncGroupResponse::default()
                    .with_assignment(request.assignments[0].assignment.clone())
            }),
            ApiKey::Heartbeat => exchange
                .respond(|_: HeartbeatRequest| HeartbeatResponse::default().with_error_code(code)),
            ApiKey::LeaveGroup => exchange.respond(|_: LeaveGroupRequest| {
                LeaveGroupResponse::default().with_error_code(code)
            }),
            ApiKey::OffsetCommit => exchange.respond(|request: OffsetCommitRequest| {
                assert_eq!(request.generation_id_or_member_epoch, self.generation_id);
                let entries = request.topics[0].partitions.iter();
                self.committed_offsets
                    .extend(entries.map(|entry| (entry.partition_index, entry.committed_offset)));
                OffsetCommitResponse::default()
            }),
            ApiKey::OffsetFetch => exchange.respond(|_: OffsetFetchRequest| {
                use offset_fetch_response::*;
                let partitions = self.committed_offsets.iter().map(|(&index, &offset)| {
                    OffsetFetchResponsePartition::default()
                        .with_partition_index(index)
                        .with_committed_offset(offset)
                });
                let topic = OffsetFetchResponseTopic::default().with_name(get_topic_name());
                OffsetFetchResponse::default()
                    .with_topics(vec![topic.with_partitions(partitions.collect())])
            }),
            key => panic!("unexpected request {key:?}"),
        }
    }
}

impl Runtime for FakeCluster {
    fn spawn(&self, _: Pool, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn get_wall_time_ms(&self) -> i64 {
        0
    }

    fn get_time_since_boot(&self) -> std::time::Duration {
        unreachable!("only a Raft leader reads this clock")
    }

    fn generate_random_u64(&self) -> u64 {
        self.random.lock().random()
    }

    fn stop_node(&self, reason: &str) {
        panic!("a client must not stop its node: {reason}");
    }
}

#[async_trait]
impl Network for FakeCluster {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let node_id = address.strip_prefix("node:").unwrap().parse().unwrap();
        let (client_stream, server_stream) = tokio::io::duplex(1 << 16);
        let cluster = self.clone();
        tokio::spawn(async move {
            cluster.lock().connection_count += 1;
            cluster.serve_connection(node_id, server_stream).await;
            cluster.lock().connection_count -= 1;
        });
        Ok(Box::new(MemoryStream(client_stream)))
    }

    async fn listen(&self, _: &str) -> io::Result<Box<dyn Listener>> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

struct MemoryStream(DuplexStream);

impl Stream for MemoryStream {
    fn move_to_current_pool(self: Box<Self>) -> io::Result<Box<dyn Stream>> {
        Ok(self)
    }
}

impl AsyncRead for MemoryStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        target: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(context, target)
    }
}

impl AsyncWrite for MemoryStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}
