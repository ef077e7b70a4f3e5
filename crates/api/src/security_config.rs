//! The checks of a node's security settings.

use std::net::IpAddr;

use crate::{NodeConfig, Quotas, parse_address};

/// The administrator whose password is that of `admin_password_hash`.
pub const CONFIG_ADMIN_NAME: &str = "admin";

/// `host` is a name or an IP address without brackets.
pub fn is_loopback_host(host: &str) -> bool {
    host.eq_ignore_ascii_case("localhost")
        || host.parse::<IpAddr>().is_ok_and(|address| address.to_canonical().is_loopback())
}

impl NodeConfig {
    pub fn is_authentication_required(&self) -> bool {
        self.admin_password_hash.is_some()
    }

    /// The quotas of a service or an agent that has none of its own.
    pub fn get_default_quotas(&self) -> Quotas {
        Quotas {
            live_forks: Some(self.quota_live_forks),
            forks_per_minute: Some(self.quota_forks_per_minute),
            tails: Some(self.quota_tails),
            tail_mb: Some(self.quota_tail_mb),
            replay_mb_per_second: Some(self.quota_replay_mb_per_second),
            connections: Some(self.quota_connections),
        }
    }

    pub(crate) fn validate_security(&self) -> Result<(), String> {
        let tls_files = [&self.tls_certificate_file, &self.tls_key_file, &self.tls_ca_file];
        let has_tls = tls_files.iter().all(|file| file.is_some());
        if !has_tls && tls_files.iter().any(|file| file.is_some()) {
            return Err(
                "tls_certificate_file, tls_key_file and tls_ca_file must be set together".into()
            );
        }
        if self.insecure || (has_tls && self.is_authentication_required()) {
            return Ok(());
        }
        let is_exposed = |(_, address): &(_, &String)| {
            !parse_address(address).is_ok_and(|(host, _)| is_loopback_host(host))
        };
        match self.list_listeners().into_iter().find(is_exposed) {
            Some((key, address)) => Err(format!(
                "{key} {address} is not on loopback, which takes admin_password_hash and the tls_* files: \
                 run `forklog security init`, or set insecure=true to trust everyone on the network"
            )),
            None => Ok(()),
        }
    }
}
