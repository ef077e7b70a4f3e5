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
const JSON_SEEDS: [&str; 3] = [
    r#"{"create_fork":{"name":"new","parent":"fork","timestamp":"-2h","partitions":"0-1","history_ms":9,"lease_ms":9000,"mode":"severed"}}"#,
    r#"{"create_branch":{"name":"new","parent":"branch","offsets":{"topic":{"0":1}},"timestamp":"2030-01-31T08:00:00Z","password":"0123456789abcdef"}}"#,
    r#"{"search_records":{"name":"fork","partitions":"0,1","cursor":"1.0.1","filter":{"key":"k","headers":[["h",{"base64":"AA=="}]],"since":"-1h","until":"9"},"limits":{"record_count":1,"byte_count":9,"max_value_bytes":1}}}"#,
];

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
    for (target, seeds) in [
        ("node", [&kafka[..], &admin].concat()),
        ("request", kafka),
        ("admin_json", json),
        ("sasl", sasl),
    ] {
        std::fs::create_dir_all(directory.join(target))?;
        for (index, seed) in seeds.iter().enumerate() {
            std::fs::write(directory.join(target).join(format!("seed-{index}")), seed)?;
        }
    }
    Ok(())
}
