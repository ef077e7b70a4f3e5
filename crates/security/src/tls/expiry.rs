//! When a certificate expires, and from when that is announced.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Context;

const MAX_WARNING_PERIOD: Duration = Duration::from_secs(30 * 24 * 3600);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExpiryState {
    Valid,
    Expiring,
    Expired,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CertificateExpiry {
    /// The node setting whose file has the certificate.
    pub setting: &'static str,
    pub end_time: SystemTime,
    warning_time: SystemTime,
}

impl CertificateExpiry {
    pub(super) fn parse(setting: &'static str, der: &[u8]) -> anyhow::Result<Self> {
        let (_, certificate) = x509_parser::parse_x509_certificate(der).context(setting)?;
        let validity = certificate.validity();
        let [start, end] = [validity.not_before, validity.not_after]
            .map(|time| Duration::from_secs(time.timestamp().try_into().unwrap_or(0)));
        // Tools renew a certificate when a third of its lifetime is left, so that causes no warning.
        let warning_period = (end.saturating_sub(start) / 4).min(MAX_WARNING_PERIOD);
        let end_time = UNIX_EPOCH + end;
        Ok(Self { setting, end_time, warning_time: end_time - warning_period })
    }

    pub fn get_state(&self, now: SystemTime) -> ExpiryState {
        if now > self.end_time {
            ExpiryState::Expired
        } else if now >= self.warning_time {
            ExpiryState::Expiring
        } else {
            ExpiryState::Valid
        }
    }

    /// Returns `None` in the state [`ExpiryState::Valid`].
    pub fn format_warning(&self, now: SystemTime) -> Option<String> {
        let (verb, effect) = match self.get_state(now) {
            ExpiryState::Valid => return None,
            ExpiryState::Expiring => ("expires", "will then fail"),
            ExpiryState::Expired => ("expired", "fail"),
        };
        Some(format!(
            "a certificate in {} {verb} at {}: new connections {effect}; replace the file, which \
             needs no restart",
            self.setting,
            humantime::format_rfc3339_seconds(self.end_time)
        ))
    }
}
