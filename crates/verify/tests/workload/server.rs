//! Serves a [`Store`] through the Kafka protocol, and loses and delays some messages.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_api::{FORK_OFFSETS, format_fork_offsets};
use forklog_env::{Environment, Pool, Stream};
use forklog_kafka::records::StoredBatch;
use forklog_kafka::wire::{
    FrameReader, OutputBuffer, decode_request, decode_request_header, encode_response,
};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::*;
use parking_lot::Mutex;

use crate::store::{Bug, Store};

pub const ADDRESS: &str = "server:9092";

/// Builds a protocol message whose other fields have their defaults.
macro_rules! build {
    ($type:ty $(, $field:ident: $value:expr)* $(,)?) => {{
        let mut message = <$type>::default();
        $(message.$field = $value;)*
        message
    }};
}

fn get_code<T>(result: &Result<T, ResponseError>) -> i16 {
    result.as_ref().err().map_or(0, ResponseError::code)
}

pub async fn serve(environment: Environment, store: Arc<Mutex<Store>>) {
    let mut listener = environment.network.listen(ADDRESS).await.unwrap();
    while let Ok((stream, _)) = listener.accept().await {
        environment
            .spawn(Pool::Production, serve_connection(environment.clone(), store.clone(), stream));
    }
}

async fn serve_connection(
    environment: Environment,
    store: Arc<Mutex<Store>>,
    mut stream: Box<dyn Stream>,
) {
    let mut frames = FrameReader::new(1 << 20);
    let mut session = BTreeMap::new();
    while let Ok(Some(frame)) = frames.read_frame(&mut stream).await {
        let request_time = tokio::time::Instant::now();
        let fault = environment.generate_random_u64() % 300;
        if fault == 0 {
            // The client times out first, so the request takes effect after its completion.
            tokio::time::sleep(Duration::from_secs(3)).await;
        }
        let producer_id = (environment.generate_random_u64() >> 1) as i64;
        store.lock().request_time = Some(request_time);
        let mut output = handle_request(&mut store.lock(), &mut session, frame, producer_id);
        if fault < 5 || output.write_to(&mut stream).await.is_err() {
            return;
        }
    }
}

/// The topic, offset and size limit of each partition.
type Session = BTreeMap<i32, (TopicName, i64, i32)>;

fn handle_request(
    store: &mut Store,
    session: &mut Session,
    mut frame: Bytes,
    producer_id: i64,
) -> OutputBuffer {
    let header = decode_request_header(&mut frame).unwrap();
    let version = header.request_api_version;
    let principal =
        header.client_id.filter(|id| id.starts_with("agent-")).unwrap_or_default().to_string();
    let mut output = OutputBuffer::default();
    macro_rules! respond {
        ($handler:expr) => {{
            let response = $handler(store, decode_request(&mut frame, version).unwrap());
            encode_response(&mut output, header.correlation_id, version, &response).unwrap()
        }};
    }
    match ApiKey::try_from(header.request_api_key).unwrap() {
        ApiKey::ApiVersions => respond!(list_versions),
        ApiKey::Metadata => respond!(get_metadata),
        ApiKey::CreateTopics => respond!(create_topic),
        ApiKey::DeleteTopics => respond!(drop_topic),
        ApiKey::DescribeConfigs => respond!(describe_fork),
        ApiKey::Produce => respond!(append),
        ApiKey::ListOffsets => respond!(list_offset),
        ApiKey::DeleteRecords => respond!(delete_records),
        ApiKey::Fetch => respond!(|store, request| fetch(store, session, request)),
        ApiKey::OffsetCommit => respond!(|store, request| commit_offset(store, principal, request)),
        ApiKey::OffsetFetch => respond!(|store, request| fetch_offset(store, principal, request)),
        ApiKey::InitProducerId => {
            respond!(
                |_, _: InitProducerIdRequest| build!(InitProducerIdResponse, producer_id: producer_id.into())
            )
        }
        ApiKey::FindCoordinator => {
            respond!(find_coordinator)
        }
        key => panic!("unexpected API {key:?}"),
    }
    output
}

fn list_versions(_: &mut Store, _: ApiVersionsRequest) -> ApiVersionsResponse {
    let describe = |key: ApiKey| build!(api_versions_response::ApiVersion, api_key: key as i16, max_version: key.valid_versions().max);
    build!(ApiVersionsResponse, api_keys: ApiKey::iter().map(describe).collect())
}

fn get_metadata(store: &mut Store, request: MetadataRequest) -> MetadataResponse {
    use metadata_response::*;
    let topics = request.topics.unwrap().into_iter().map(|topic| {
        let count = store.get_topic(topic.name.as_ref().unwrap()).map(|topic| topic.logs.len() as i32);
        let describe = |index| build!(MetadataResponsePartition, partition_index: index, leader_id: 1.into());
        let partitions = (0..count.unwrap_or(0)).map(describe).collect();
        build!(MetadataResponseTopic, name: topic.name, error_code: get_code(&count), partitions: partitions)
    });
    let broker =
        build!(MetadataResponseBroker, node_id: 1.into(), host: "server".into(), port: 9092);
    build!(MetadataResponse, topics: topics.collect(), brokers: vec![broker])
}

fn find_coordinator(store: &mut Store, _: FindCoordinatorRequest) -> FindCoordinatorResponse {
    let node_id = if store.has_unlisted_coordinator { 2 } else { 1 };
    build!(FindCoordinatorResponse, node_id: node_id.into(), host: "server".into(), port: 9092)
}

fn create_topic(store: &mut Store, request: CreateTopicsRequest) -> CreateTopicsResponse {
    let topic = &request.topics[0];
    let configs =
        topic.configs.iter().map(|config| (&*config.name, config.value.as_deref().unwrap()));
    let result = store.create_topic(&topic.name, topic.num_partitions, &configs.collect());
    let topic = build!(create_topics_response::CreatableTopicResult, error_code: get_code(&result));
    build!(CreateTopicsResponse, topics: vec![topic])
}

fn drop_topic(store: &mut Store, request: DeleteTopicsRequest) -> DeleteTopicsResponse {
    let error_code = get_code(&store.drop_topic(&request.topic_names[0]));
    let topic = build!(delete_topics_response::DeletableTopicResult, error_code: error_code);
    build!(DeleteTopicsResponse, responses: vec![topic])
}

fn describe_fork(store: &mut Store, request: DescribeConfigsRequest) -> DescribeConfigsResponse {
    use describe_configs_response::*;
    let fork = store.get_topic(&request.resources[0].resource_name);
    let points = (0..).zip(fork.iter().flat_map(|fork| &fork.logs).map(|log| log.fork_point));
    let value = Some(format_fork_offsets(&points.collect()).into());
    let config = build!(DescribeConfigsResourceResult, name: FORK_OFFSETS.into(), value: value);
    let result = build!(DescribeConfigsResult, error_code: get_code(&fork), configs: vec![config]);
    build!(DescribeConfigsResponse, results: vec![result])
}

fn append(store: &mut Store, request: ProduceRequest) -> ProduceResponse {
    use produce_response::*;
    let topic = &request.topic_data[0];
    let batch = StoredBatch::from_encoded(topic.partition_data[0].records.clone().unwrap());
    let offset = store.append(&topic.name, topic.partition_data[0].index, batch);
    let partition = build!(PartitionProduceResponse, error_code: get_code(&offset), base_offset: offset.unwrap_or(-1));
    build!(ProduceResponse, responses: vec![build!(TopicProduceResponse, partition_responses: vec![partition])])
}

fn list_offset(store: &mut Store, request: ListOffsetsRequest) -> ListOffsetsResponse {
    use list_offsets_response::*;
    let (topic, is_stale) = (&request.topics[0], store.bug == Some(Bug::StaleEndOffset));
    let offset =
        store.get_log(&topic.name, topic.partitions[0].partition_index).map(|log| {
            match log.batches.last() {
                _ if topic.partitions[0].timestamp == -2 => log.start,
                Some((batch, time)) if is_stale && time.elapsed() < Duration::from_millis(50) => {
                    batch.base_offset
                }
                _ => log.end,
            }
        });
    let partition = build!(ListOffsetsPartitionResponse, error_code: get_code(&offset), offset: offset.unwrap_or(-1));
    build!(ListOffsetsResponse, topics: vec![build!(ListOffsetsTopicResponse, partitions: vec![partition])])
}

fn delete_records(store: &mut Store, request: DeleteRecordsRequest) -> DeleteRecordsResponse {
    use delete_records_response::*;
    let deletion = &request.topics[0].partitions[0];
    let start = store.get_log(&request.topics[0].name, deletion.partition_index).map(|log| {
        log.start = log.start.max(deletion.offset.min(log.end));
        log.start
    });
    let partition = build!(DeleteRecordsPartitionResult, error_code: get_code(&start), low_watermark: start.unwrap_or(-1));
    build!(DeleteRecordsResponse, topics: vec![build!(DeleteRecordsTopicResult, partitions: vec![partition])])
}

fn fetch(store: &mut Store, session: &mut Session, request: FetchRequest) -> FetchResponse {
    use fetch_response::*;
    let is_incremental = request.session_epoch > 0;
    session.retain(|_, _| is_incremental);
    for topic in request.topics {
        for entry in topic.partitions {
            session.insert(
                entry.partition,
                (topic.topic.clone(), entry.fetch_offset, entry.partition_max_bytes),
            );
        }
    }
    let partitions = session.iter().filter_map(|(partition, (name, offset, max_bytes))| {
        let read = store
            .get_log(name, *partition)
            .and_then(|log| Ok((log.read(*offset, *max_bytes as usize)?, log.start, log.end)));
        let error_code = get_code(&read);
        let (bytes, start, end) = read.unwrap_or((Vec::new(), -1, -1));
        (!is_incremental || error_code != 0 || !bytes.is_empty()).then(|| {
            let mut data =
                build!(PartitionData, partition_index: *partition, error_code: error_code);
            (data.log_start_offset, data.high_watermark, data.records) =
                (start, end, Some(bytes.into()));
            data
        })
    });
    let topic = build!(FetchableTopicResponse, partitions: partitions.collect());
    build!(FetchResponse, session_id: i32::from(request.session_epoch >= 0), responses: vec![topic])
}

fn commit_offset(
    store: &mut Store,
    principal: String,
    request: OffsetCommitRequest,
) -> OffsetCommitResponse {
    use offset_commit_response::*;
    let commit = &request.topics[0].partitions[0];
    let key = (principal, request.group_id.to_string(), commit.partition_index);
    let result = store
        .get_topic(&request.topics[0].name)
        .map(|topic| topic.group_offsets.insert(key, commit.committed_offset));
    let partition = build!(OffsetCommitResponsePartition, error_code: get_code(&result));
    build!(OffsetCommitResponse, topics: vec![build!(OffsetCommitResponseTopic, partitions: vec![partition])])
}

fn fetch_offset(
    store: &mut Store,
    principal: String,
    request: OffsetFetchRequest,
) -> OffsetFetchResponse {
    use offset_fetch_response::*;
    let query = &request.topics.unwrap()[0];
    let key = (principal, request.group_id.to_string(), query.partition_indexes[0]);
    let offset =
        store.get_topic(&query.name).ok().and_then(|topic| topic.group_offsets.get(&key).copied());
    let partition = build!(OffsetFetchResponsePartition, committed_offset: offset.unwrap_or(-1));
    build!(OffsetFetchResponse, topics: vec![build!(OffsetFetchResponseTopic, partitions: vec![partition])])
}
