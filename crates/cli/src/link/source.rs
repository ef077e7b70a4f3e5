//! The flags with which a link command reaches the source. The cluster stores none of the credentials.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use forklog_api::Secret;
use forklog_client::{Client, ClientConfig, ClientTls, CredentialArguments, Mechanism};

use crate::connection::wait_for_connection;

const TOKEN_VARIABLE: &str = "FORKLOG_SOURCE_TOKEN";

#[derive(clap::Args)]
#[command(next_help_heading = "Source options")]
pub struct SourceArguments {
    /// Use TLS to the source, and trust the certificate authorities in this PEM file
    #[arg(long, value_name = "FILE", env = "FORKLOG_SOURCE_CA_FILE")]
    source_ca_file: Option<PathBuf>,
    /// A PEM file with a client certificate for the source
    #[arg(long, value_name = "FILE", env = "FORKLOG_SOURCE_CERTIFICATE_FILE")]
    #[arg(requires_all = ["source_ca_file", "source_key_file"])]
    source_certificate_file: Option<PathBuf>,
    /// A PEM file with that certificate's private key
    #[arg(long, value_name = "FILE", env = "FORKLOG_SOURCE_KEY_FILE")]
    #[arg(requires = "source_certificate_file")]
    source_key_file: Option<PathBuf>,
    /// A file with USER:PASSWORD for the source; the variable FORKLOG_SOURCE_TOKEN overrides it with
    /// the text itself
    #[arg(long, value_name = "FILE", env = "FORKLOG_SOURCE_TOKEN_FILE")]
    source_token_file: Option<PathBuf>,
    /// The SASL mechanism for that token
    #[arg(long, value_name = "NAME", env = "FORKLOG_SOURCE_SASL_MECHANISM")]
    #[arg(default_value = "SCRAM-SHA-256", value_parser = create_mechanism_parser())]
    source_sasl_mechanism: Mechanism,
}

fn create_mechanism_parser() -> impl TypedValueParser<Value = Mechanism> {
    PossibleValuesParser::new(Mechanism::ALL.map(Mechanism::get_name)).map(|name| {
        Mechanism::ALL.into_iter().find(|m| m.get_name() == name).expect("the name is listed")
    })
}

fn read_file(path: &Path) -> anyhow::Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

impl SourceArguments {
    /// The client has the timeouts of `target`.
    pub fn create_client(self, address: &str, target: &Client) -> anyhow::Result<Client> {
        let files = CredentialArguments {
            token_file: self.source_token_file,
            ca_file: self.source_ca_file,
        };
        let mut credentials = files.read_files()?;
        let token = std::env::var(TOKEN_VARIABLE).ok().filter(|token| !token.is_empty());
        credentials.token = token.map(Secret).or(credentials.token);
        let authorities = credentials.authorities_pem.take();
        let ClientConfig { bootstrap_servers, client_id, .. } =
            ClientConfig::new(address, "forklog-link");
        ensure!(!bootstrap_servers.is_empty(), "--source is empty");
        for address in &bootstrap_servers {
            forklog_api::parse_address(address).map_err(|error| anyhow!("--source: {error}"))?;
        }
        let mut config =
            ClientConfig { bootstrap_servers, client_id, ..target.get_config().clone() }
                .with_credentials(&credentials)
                .context("the source's credential")?;
        config.login = config.login.map(|login| login.with_mechanism(self.source_sasl_mechanism));
        let create_tls = |pem: String| match self.source_certificate_file.zip(self.source_key_file)
        {
            Some((certificate, key)) => ClientTls::with_certificate(
                pem.as_bytes(),
                &read_file(&certificate)?,
                &read_file(&key)?,
            ),
            None => ClientTls::new(pem.as_bytes()),
        };
        config.tls =
            authorities.map(create_tls).transpose().context("a TLS file for the source")?;
        Ok(Client::new(target.get_environment().clone(), config))
    }
}

pub async fn check_connection(source: &Client) -> anyhow::Result<()> {
    let flags = ["--source", "--source-token-file", "--source-ca-file"];
    wait_for_connection(source, flags).await.context("cannot connect to the source")
}
