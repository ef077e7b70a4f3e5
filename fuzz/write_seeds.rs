//! Writes valid inputs for the targets whose inputs mutation alone would not find: `write_seeds DIR`.

#[path = "../crates/cli/tests/cli/authorization/requests.rs"]
mod requests;

use std::path::PathBuf;

use anyhow::{Context, Result};
use forklog_api::{ADMIN_API_KEY, AdminRequest};
use forklog_client::protocol::messages::{ApiKey, RequestHeader};
use forklog_client::protocol::protocol::{Encodable, Request};
use requests::{Operands, RequestVisitor, build_admin_request, visit_kafka_request};

const SASL_SEEDS: [&str; 4] = [
    "\0user\0password",
    "n,,n=user,r=abc\nc=biws,r=N,p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=",
    "r=Nabc,s=c2FsdA==,i=4096\nv=c2FsdA==",
    "scram-4096:AAAA",
];
/// The optional fields that the handlers parse.
const JSON_SEEDS: [&str; 4] = [
    r#"{"create_fork":{"name":"new","parent":"topic","edits":[{"partition":0,"offset":0,"operation":"insert","record":{"key":null,"value":"v","headers":[],"timestamp_ms":1}},{"partition":0,"offset":0,"operation":"omit"}]}}"#,
    r#"{"create_fork":{"name":"new","parent":"fork","timestamp":"-2h","partitions":"0-1","history_ms":9,"lease_ms":9000,"mode":"severed"}}"#,
    r#"{"create_branch":{"name":"new","parent":"branch","offsets":{"topic":{"0":1}},"timestamp":"2030-01-31T08:00:00Z","password":"0123456789abcdef"}}"#,
    r#"{"search_records":{"name":"fork","partitions":"0,1","cursor":"1.0.1","filter":{"key":"k","headers":[["h",{"base64":"AA=="}]],"since":"-1h","until":"9"},"limits":{"record_count":1,"byte_count":9,"max_value_bytes":1}}}"#,
];
const HTTP_SEEDS: [&str; 19] = [
    "GET /v1/forks/fork/diff?compare=content&record_limit=1",
    concat!(
        "POST /v1/query\n",
        r#"{"sql":"SELECT key, max(offset) FROM fork GROUP BY 1","row_limit":1}"#
    ),
    concat!(
        "POST /v1/forks\n",
        r#"{"parent":"fork","edits":[{"partition":0,"offset":0,"operation":"replace","record":{"value":"v"}},{"partition":1,"offset":0,"operation":"insert","record":{}}]}"#
    ),
    concat!(
        "POST /v1/branches\n",
        r#"{"timestamp":"-1ms","copy_groups":["*"],"rerun_topics":["topic"],"edits":[{"topic":"topic","partition":0,"offset":0,"operation":"omit"}]}"#
    ),
    concat!(
        "POST /v1/topics/fork/records\n",
        r#"{"records":[{"key":"a"},{"key":"b"},{"key":"c"}],"partitioner":"fnv1a"}"#
    ),
    "GET /v1/topics/topic/search?key=k%00&header=a=b&since=-2h&until=2030-01-31T08:00:00Z&partitions=0-1&limit=1",
    "GET /v1/topics/fork/search?key=k&partitioner=crc32&max_bytes=9",
    "GET /v1/topics/topic/search?cursor={cursor}\n\x01\x00\x00\x01\x00\x04",
    "GET /v1/topics/fork/partitions/0/records?offset=-10&end_offset=3&wait_ms=9&max_value_bytes=1&low_priority=True",
    "GET /v1/topics/fork/partitions/0/records/stream?offset=1&follow=false&since=0",
    "GET /v1/forks/fork/diff?first_partition=0&partition_limit=1&record_limit=1&own_only=true",
    "GET /v1/forks?topic=topic&limit=1&cursor=branch:fork",
    concat!(
        "POST /v1/topics/fork/records?expected_offset=4\n",
        r#"{"records":[{"key":"k","value":{"base64":"/wA="},"timestamp_ms":9,"headers":[{"key":"a","value":null}]}]}"#
    ),
    concat!(
        "POST /v1/topics/topic/partitions/1/records\n",
        r#"{"records":[{"timestamp_ms":1},{}],"expected_offset":0}"#
    ),
    concat!(
        "POST /v1/forks\n",
        r#"{"name":"new","parent":"fork","offsets":{"0":1},"timestamp":"-2h","partitions":"0-1","history_ms":9,"lease_ms":9000}"#
    ),
    concat!("POST /v1/forks/fork/renew\n", r#"{"lease_ms":900000}"#),
    concat!("POST /v1/forks/fork/accept\n", r#"{"owner":"fuzzer"}"#),
    concat!(
        "POST /v1/forks/fork/promote\n",
        r#"{"check":"keys","dry_run":true,"expected_record_count":2}"#
    ),
    concat!("POST /v1/branches\n", r#"{"name":"new","topics":["topic"],"copy_groups":["*"]}"#),
];
/// Each tool's name and arguments.
const MCP_SEEDS: [(&str, &str); 7] = [
    ("list_forks", r#"{"topic":"topic","cursor":"a"}"#),
    ("describe_topic", r#"{"name":"fork"}"#),
    ("create_fork", r#"{"name":"new","parent":"topic","at":"-2h","offsets":{"0":1}}"#),
    (
        "search_records",
        r#"{"name":"topic","key":"k","headers":{"a":"b"},"since":"-1h","until":9,"cursor":"AQAAAQAE"}"#,
    ),
    ("read_records", r#"{"name":"fork","partition":0,"offset":-10,"limit":2,"max_value_bytes":1}"#),
    (
        "append_records",
        r#"{"name":"fork","records":[{"key":"k","value":{"a":[1.5]}}],"idempotency_key":"i"}"#,
    ),
    ("diff_fork", r#"{"name":"fork","all_partitions":true}"#),
];

fn format_tool_call((name, arguments): (&str, &str)) -> String {
    let parameters = format!(r#"{{"name":"{name}","arguments":{arguments}}}"#);
    let call = format!(r#"{{"jsonrpc":"2.0","id":1,"method":"tools/call","params":{parameters}}}"#);
    format!("POST /mcp\n{call}")
}

fn encode_header(
    client_id: &'static str,
    key: i16,
    version: i16,
    header_version: i16,
) -> Result<Vec<u8>> {
    let header = RequestHeader::default()
        .with_request_api_key(key)
        .with_request_api_version(version)
        .with_client_id(Some(client_id.into()));
    let mut bytes = Vec::new();
    header.encode(&mut bytes, header_version).map(|()| bytes)
}

/// Encodes a request in each version that has its fields.
struct Encoder(&'static str);

impl RequestVisitor for Encoder {
    type Output = Vec<Vec<u8>>;

    fn visit_request<R: Request>(self, request: R, _: i16) -> Self::Output {
        let encode = |version| {
            let mut bytes = encode_header(self.0, R::KEY, version, R::header_version(version))?;
            request.encode(&mut bytes, version).map(|()| bytes)
        };
        (R::VERSIONS.min..=R::VERSIONS.max).flat_map(encode).collect()
    }
}

fn main() -> Result<()> {
    let directory = PathBuf::from(std::env::args_os().nth(1).context("usage: write_seeds DIR")?);
    let variants = serde_json::from_str::<AdminRequest>("\"\"").unwrap_err().to_string();
    let (mut kafka, mut json, mut admin) =
        (Vec::new(), Vec::from(JSON_SEEDS.map(Vec::from)), Vec::new());
    for (name, client_id) in [("topic", "service"), ("fork", "agent-1"), ("branch", "agent-1")] {
        let operands = Operands {
            name: name.into(),
            new_name: "new".into(),
            group_id: "group".into(),
            ..Operands::default()
        };
        for (key, is_variant) in ApiKey::iter().flat_map(|key| [(key, false), (key, true)]) {
            kafka.extend(
                visit_kafka_request(key, is_variant, &operands, Encoder(client_id))
                    .into_iter()
                    .flatten(),
            );
        }
        let requests =
            variants.split('`').filter_map(|variant| build_admin_request(variant, &operands));
        json.extend(requests.map(|request| request.to_string().into_bytes()));
    }
    for body in &json {
        admin.push([&encode_header("service", ADMIN_API_KEY, 0, 1)?[..], body].concat());
    }
    let sasl = Vec::from(SASL_SEEDS.map(Vec::from));
    let http = HTTP_SEEDS.map(String::from).into_iter().chain(MCP_SEEDS.map(format_tool_call));
    for (target, seeds) in [
        (
            "query",
            include_str!("../crates/query/tests/queries.sql").lines().map(Vec::from).collect(),
        ),
        ("node", [&kafka[..], &admin].concat()),
        ("request", kafka),
        ("admin_json", json),
        ("sasl", sasl),
        ("http", http.map(Vec::from).collect()),
    ] {
        std::fs::create_dir_all(directory.join(target))?;
        for (index, seed) in seeds.iter().enumerate() {
            std::fs::write(directory.join(target).join(format!("seed-{index}")), seed)?;
        }
    }
    Ok(())
}
