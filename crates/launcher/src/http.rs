//! Blocking requests to a node's HTTP port.

use std::path::Path;
use std::time::Duration;

use anyhow::ensure;
use ureq::tls::{Certificate, TlsConfig};

const HTTP_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns the body of a successful GET request, such as for `/metrics`, to a node.
pub fn fetch_http(http_address: &str, path: &str) -> anyhow::Result<String> {
    send_get_request(http_address, path, None)
}

/// Returns a client that trusts only `ca_file`, uses no proxy, and returns a response of any status.
pub fn create_http_agent(ca_file: Option<&Path>, timeout: Duration) -> anyhow::Result<ureq::Agent> {
    let authority = ca_file.map(|path| anyhow::Ok(Certificate::from_pem(&std::fs::read(path)?)?));
    let tls = TlsConfig::builder()
        .unversioned_rustls_crypto_provider(forklog_security::create_crypto_provider())
        .root_certs(authority.transpose()?.into());
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
    Ok(config.timeout_global(Some(timeout)).tls_config(tls.build()).build().new_agent())
}

pub(crate) fn send_get_request(
    http_address: &str,
    path: &str,
    ca_file: Option<&Path>,
) -> anyhow::Result<String> {
    let scheme = if ca_file.is_some() { "https" } else { "http" };
    let mut response = create_http_agent(ca_file, HTTP_TIMEOUT)?
        .get(format!("{scheme}://{http_address}{path}"))
        .call()?;
    let body = response.body_mut().read_to_string()?;
    ensure!(response.status().is_success(), "{}: {}", response.status(), body.trim());
    Ok(body)
}
