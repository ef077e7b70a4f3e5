//! `forklog security`: generates the files that a secure cluster needs.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::PathBuf;

use anyhow::Context;
use forklog_api::{NodeConfig, parse_address};
use forklog_launcher::SecurityFiles;
use serde_json::json;

use crate::output::Output;

const SETTING_KEYS: [&str; 4] =
    ["tls_certificate_file", "tls_key_file", "tls_ca_file", "admin_password_hash"];

#[derive(clap::Subcommand)]
pub enum SecurityCommand {
    /// Generate a certificate authority, node certificates and the first administrator
    #[command(after_help = "\
A second run keeps the authority and the administrator, so it adds nodes or renews their certificates.

Example:
  forklog security init --output-dir tls log-1.example.com,10.0.0.1 log-2.example.com,10.0.0.2")]
    Init(InitArguments),
}

#[derive(clap::Args)]
pub struct InitArguments {
    /// For each node, the DNS names and IP addresses under which clients reach it
    #[arg(required = true, value_name = "HOST[,HOST...]", value_parser = parse_hosts)]
    nodes: Vec<Hosts>,
    #[arg(long, value_name = "DIR", default_value = "forklog-security")]
    output_dir: PathBuf,
    /// How long the node certificates are valid
    #[arg(long, value_name = "DAYS", default_value_t = 825, value_parser = clap::value_parser!(u32).range(1..=7300))]
    validity_days: u32,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone)]
struct Hosts(Vec<String>);

fn parse_hosts(text: &str) -> Result<Hosts, String> {
    let parse_host = |host: &str| {
        let name = host.strip_prefix("*.").unwrap_or(host);
        match host.parse::<IpAddr>().is_ok()
            || parse_address(&format!("{name}:1")).is_ok_and(|(parsed, _)| parsed == name)
        {
            true => Ok(host.to_owned()),
            false => Err(format!(
                "expected a DNS name or an IP address without a port, but got {host:?}"
            )),
        }
    };
    text.split(',').map(str::trim).map(parse_host).collect::<Result<_, _>>().map(Hosts)
}

pub fn run_security(SecurityCommand::Init(arguments): SecurityCommand) -> anyhow::Result<()> {
    let files = SecurityFiles::open(&arguments.output_dir)?;
    let (mut nodes, mut text) = (BTreeMap::new(), String::new());
    for Hosts(hosts) in &arguments.nodes {
        let (name, mut config) = (hosts[0].trim_start_matches("*."), NodeConfig::default());
        files
            .issue_node_files(name, hosts, arguments.validity_days, &mut config)
            .with_context(|| name.to_owned())?;
        let values = serde_json::to_value(&config)?;
        text += &format!("# The settings of {name}\n");
        text.extend(SETTING_KEYS.map(|key| format!("{key} = {}\n", values[key])));
        text.push('\n');
        nodes.insert(name, BTreeMap::from(SETTING_KEYS.map(|key| (key, values[key].clone()))));
    }
    let (ca_file, token_file) = (files.get_ca_path(), files.get_admin_token_path());
    let result = json!({"ca_file": ca_file, "admin_token_file": token_file, "nodes": nodes});
    Output::new(arguments.json).print_result(&result, || {
        let (ca_file, token_file) = (ca_file.display(), token_file.display());
        format!("{text}# Copy to each node only the three files that it names. To administer the cluster:\n#   export FORKLOG_CA_FILE={ca_file} FORKLOG_TOKEN_FILE={token_file}")
    })
}
