//! Reads a node's TLS files. They are configuration, often mounted read-only, so they do not pass
//! through the injected disk.

use std::path::Path;

use anyhow::Context;
use forklog_api::NodeConfig;
use forklog_security::NodeTls;

fn read_pem(key: &str, path: Option<&Path>) -> anyhow::Result<Option<String>> {
    let read_text = |path: &Path| {
        let bytes =
            std::fs::read(path).with_context(|| format!("cannot read {key} {}", path.display()))?;
        Ok(String::from_utf8_lossy(&bytes).into_owned())
    };
    path.map(read_text).transpose()
}

/// Returns only the certificates of `tls_ca_file`, since they are given to clients.
pub(crate) fn read_authorities(config: &NodeConfig) -> anyhow::Result<Option<String>> {
    const END: &str = "-----END CERTIFICATE-----";
    let text = read_pem("tls_ca_file", config.tls_ca_file.as_deref())?;
    let select_certificate = |part: &str| {
        let start = part.rfind("-----BEGIN CERTIFICATE-----").filter(|_| part.ends_with(END))?;
        Some(format!("{}\n", &part[start..]))
    };
    Ok(text.map(|text| text.split_inclusive(END).filter_map(select_certificate).collect()))
}

/// Returns `None` if `config` names no TLS files.
pub fn load_tls(config: &NodeConfig) -> anyhow::Result<Option<NodeTls>> {
    let (Some(certificates), Some(key), Some(authorities)) = (
        read_pem("tls_certificate_file", config.tls_certificate_file.as_deref())?,
        read_pem("tls_key_file", config.tls_key_file.as_deref())?,
        read_authorities(config)?,
    ) else {
        return Ok(None);
    };
    NodeTls::new(certificates.as_bytes(), key.as_bytes(), authorities.as_bytes()).map(Some)
}
