//! Finds what keeps clients from using this node although its replicas work.

use std::sync::atomic::Ordering;
use std::time::SystemTime;

use forklog_api::{Health, NodeConfig};
use forklog_cluster::protocol::{NodeHealth, NodeProblem};
use forklog_security::{ExpiryState, NodeTls};

use crate::log_access::LogAccess;
use crate::security::{Listener, Security, get_advertised_host};

fn create_problem(health: Health, message: String) -> NodeProblem {
    NodeProblem { health, message, cause: None }
}

/// The cluster's health while this node takes no new connection.
fn get_outage_health(config: &NodeConfig) -> Health {
    if config.is_replay_node() { Health::Degraded } else { Health::Unavailable }
}

fn find_tls_problems(tls: &NodeTls, config: &NodeConfig) -> Vec<NodeProblem> {
    let (certificate, now, host) =
        (tls.get_certificate(), SystemTime::now(), get_advertised_host(config));
    let health = match certificate.expiry.get_state(now) {
        ExpiryState::Expired => get_outage_health(config),
        ExpiryState::Valid | ExpiryState::Expiring => Health::Degraded,
    };
    let warning = certificate.expiry.format_warning(now);
    let mut problems = Vec::from_iter(warning.map(|message| create_problem(health, message)));
    if !certificate.has_name(host) {
        let message = format!(
            "the certificate lacks the advertised name {host}, so clients refuse it; replace \
             tls_certificate_file, or correct advertised_kafka_address"
        );
        problems.push(create_problem(Health::Degraded, message));
    }
    problems.extend(tls.get_reload_error().map(|error| {
        NodeProblem {
            health: Health::Degraded,
            message: "the TLS files are invalid, so the earlier certificate stays in use; correct \
                  them before a restart"
                .into(),
            cause: Some(error),
        }
    }));
    problems
}

fn find_connection_problem(security: &Security) -> Option<NodeProblem> {
    let (config, table) = (&security.cluster.config, &security.connections);
    let (limit, listener) = (config.max_connections, Listener::Kafka);
    let agent_count = table.agent_connection_counts[listener as usize].load(Ordering::Relaxed);
    let (health, subject) = if table.connection_count.load(Ordering::Relaxed) >= limit {
        (get_outage_health(config), "clients have all")
    } else if agent_count >= listener.get_agent_connection_limit(limit) {
        (Health::Degraded, "agents have their whole share")
    } else {
        return None;
    };
    let message = format!(
        "{subject} of max_connections={limit}, so their new connections are refused; close some, \
         or raise max_connections and the open-file limit"
    );
    Some(create_problem(health, message))
}

impl LogAccess {
    pub fn get_node_health(&self) -> NodeHealth {
        let mut health = NodeHealth {
            problems: Vec::from_iter(find_connection_problem(&self.security)),
            refused_producers: self.refused_producers.list_producers(&self.cluster),
            certificates_pem: String::new(),
            authorities_pem: String::new(),
        };
        let messages = self.reader.list_problems().into_iter();
        health.problems.extend(messages.map(|message| create_problem(Health::Degraded, message)));
        if let Some(tls) = &self.security.tls {
            let certificate = tls.get_certificate();
            health.problems.extend(find_tls_problems(tls, &self.cluster.config));
            health.certificates_pem.clone_from(&certificate.certificates_pem);
            health.authorities_pem.clone_from(&certificate.authorities_pem);
        }
        health
    }
}
