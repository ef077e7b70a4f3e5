//! Reads a node's TLS files, and reloads them. They are configuration, often mounted read-only, so
//! they do not pass through the injected disk.

use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::Context;
use forklog_api::{NodeConfig, parse_address};
use forklog_security::{NodeTls, TlsFiles};
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

const EXPIRY_LOG_INTERVAL: Duration = Duration::from_secs(3600);

fn read_tls_files(config: &NodeConfig) -> anyhow::Result<TlsFiles> {
    let read_file = |key: &str, path: &Option<PathBuf>| {
        let path = path.as_ref().with_context(|| format!("{key} is not set"))?;
        std::fs::read(path).with_context(|| format!("cannot read {key} {}", path.display()))
    };
    Ok(TlsFiles {
        certificates_pem: read_file("tls_certificate_file", &config.tls_certificate_file)?,
        key_pem: read_file("tls_key_file", &config.tls_key_file)?,
        authorities_pem: read_file("tls_ca_file", &config.tls_ca_file)?,
    })
}

/// Returns `None` if `config` names no TLS files.
pub fn load_tls(config: &NodeConfig) -> anyhow::Result<Option<NodeTls>> {
    config.tls_certificate_file.as_ref().map(|_| NodeTls::new(read_tls_files(config)?)).transpose()
}

pub(crate) fn get_advertised_host(config: &NodeConfig) -> &str {
    parse_address(config.get_advertised_kafka_address()).map_or("", |(host, _)| host)
}

/// Keeps a [`NodeTls`] equal to the files, and logs its problems. Its methods block on file reads.
pub struct TlsReloader {
    tls: NodeTls,
    config: NodeConfig,
    /// `None` if the files were unreadable.
    last_polled_files: Option<TlsFiles>,
    last_expiry_warning: Option<(String, Instant)>,
}

impl TlsReloader {
    pub fn new(tls: NodeTls, config: NodeConfig) -> Self {
        Self { tls, config, last_polled_files: None, last_expiry_warning: None }
    }

    /// Reloads the files if the previous call read the same contents, since a renewal writes
    /// several files.
    pub fn poll_files(&mut self) {
        let files = read_tls_files(&self.config);
        if files.as_ref().ok() == self.last_polled_files.as_ref() {
            self.apply_files(files, self.tls.get_reload_error().is_some());
        } else {
            self.last_polled_files = files.ok();
        }
        self.log_expiry();
    }

    /// Reloads the files at once.
    pub fn reload_files(&self) {
        self.apply_files(read_tls_files(&self.config), false);
    }

    fn apply_files(&self, files: anyhow::Result<TlsFiles>, is_error_logged: bool) {
        if self.tls.reload_files(files, get_advertised_host(&self.config)) {
            tracing::info!("reloaded the TLS certificates");
        }
        if let Some(error) = self.tls.get_reload_error().filter(|_| !is_error_logged) {
            tracing::error!(
                "cannot reload the TLS certificates, so the earlier ones stay: {error}"
            );
        }
    }

    fn log_expiry(&mut self) {
        let expiry = self.tls.get_certificate().expiry;
        let Some(warning) = expiry.format_warning(SystemTime::now()) else { return };
        let is_recent = |(text, time): &(String, Instant)| {
            *text == warning && time.elapsed() < EXPIRY_LOG_INTERVAL
        };
        if !self.last_expiry_warning.as_ref().is_some_and(is_recent) {
            tracing::warn!("{warning}");
            self.last_expiry_warning = Some((warning, Instant::now()));
        }
    }
}

pub(crate) fn register_tls_metrics(registry: &mut Registry, tls: Option<&NodeTls>) {
    let expiry_seconds = tls.map_or(f64::INFINITY, |tls| {
        let end_time = tls.get_certificate().expiry.end_time;
        end_time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64()
    });
    registry.register(
        "tls_certificate_expiry_timestamp_seconds",
        "When the first certificate of this node's chain or its authority expires",
        ConstGauge::new(expiry_seconds),
    );
    registry.register(
        "tls_reload_failing",
        "1 while the TLS files are invalid, and the node uses their earlier contents",
        ConstGauge::new(i64::from(tls.and_then(NodeTls::get_reload_error).is_some())),
    );
}
