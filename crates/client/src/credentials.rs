//! How a tool's user gives it a credential and a certificate authority.

use std::path::PathBuf;

use anyhow::Context;
use forklog_api::Secret;
use serde::{Deserialize, Serialize};

use crate::{ClientConfig, ClientLogin, ClientTls};

pub const TOKEN_VARIABLE: &str = "FORKLOG_TOKEN";
pub const TOKEN_FILE_VARIABLE: &str = "FORKLOG_TOKEN_FILE";
pub const CA_FILE_VARIABLE: &str = "FORKLOG_CA_FILE";

/// No flag takes a secret, since other users of a machine can read a process's arguments.
#[derive(clap::Args, Clone, Debug, Default)]
pub struct CredentialArguments {
    /// A file with USER:PASSWORD; the variable FORKLOG_TOKEN overrides it with the text itself
    #[arg(long, global = true, value_name = "FILE", env = TOKEN_FILE_VARIABLE)]
    pub token_file: Option<PathBuf>,
    /// Use TLS, and trust the certificate authority in this PEM file
    #[arg(long, global = true, value_name = "FILE", env = CA_FILE_VARIABLE)]
    pub ca_file: Option<PathBuf>,
}

impl CredentialArguments {
    pub fn read_credentials(&self) -> anyhow::Result<Credentials> {
        let mut credentials = self.read_files()?;
        let token = std::env::var(TOKEN_VARIABLE).ok().filter(|token| !token.is_empty());
        credentials.token = token.map(Secret).or(credentials.token);
        Ok(credentials)
    }

    /// Ignores [`TOKEN_VARIABLE`].
    pub fn read_files(&self) -> anyhow::Result<Credentials> {
        let read_text = |path: &Option<PathBuf>| {
            let read = |path: &PathBuf| {
                std::fs::read_to_string(path)
                    .with_context(|| format!("cannot read {}", path.display()))
            };
            path.as_ref().map(read).transpose()
        };
        Ok(Credentials {
            token: read_text(&self.token_file)?.map(Secret),
            authorities_pem: read_text(&self.ca_file)?,
        })
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Credentials {
    /// `USER:PASSWORD`
    pub token: Option<Secret>,
    pub authorities_pem: Option<String>,
}

impl ClientConfig {
    pub fn with_credentials(self, credentials: &Credentials) -> anyhow::Result<Self> {
        let parse_token = |token: &Secret| {
            let (user_name, password) = token
                .0
                .trim_start_matches('\u{feff}')
                .trim()
                .split_once(':')
                .context("a token has the form USER:PASSWORD")?;
            anyhow::Ok(ClientLogin::new(user_name, password))
        };
        let tls = credentials.authorities_pem.as_ref().map(|pem| ClientTls::new(pem.as_bytes()));
        let login = credentials.token.as_ref().map(parse_token).transpose()?;
        Ok(Self { tls: tls.transpose().context("--ca-file")?, login, ..self })
    }
}
