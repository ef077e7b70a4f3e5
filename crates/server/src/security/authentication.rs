//! Turns a user name and a proof of its password into a principal. A user needs only the cluster
//! map, and a branch needs the controller.

use std::sync::Arc;

use forklog_api::{BRANCH_USER_PREFIX, CONFIG_ADMIN_NAME, Credential, Role, Secret};
use forklog_core::catalog::{Branch, User};
use forklog_env::{HashSet, Pool};
use forklog_kafka::protocol::ResponseError;
use forklog_security::sasl::{ClientLogin, SaslError};
use forklog_security::{PasswordHash, generate_password};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::Principal;
use super::principal::Identity;
use crate::controller::CatalogQuery;
use crate::error::{RequestError, Result};
use crate::node::{Node, TrafficClass};

const PASSWORD_LENGTH_RANGE: std::ops::RangeInclusive<usize> = 16..=256;
const MAX_REMEMBERED_PASSWORDS: usize = 20_000;
/// Between the user name and the password of an HTTP token.
const TOKEN_SEPARATOR: char = ':';

/// Each traffic class has its own state, so agents cannot delay the login of a service.
pub(super) struct PasswordVerifier {
    /// One hash at a time for each class, so wrong passwords take at most two cores.
    hashing: [Semaphore; 2],
    /// The fingerprints of passwords that were right.
    verified: [Mutex<HashSet<[u8; 32]>>; 2],
}

impl PasswordVerifier {
    pub fn new() -> Self {
        Self { hashing: [1, 1].map(Semaphore::new), verified: Default::default() }
    }
}

/// A claim to be a user or a branch, which may not exist.
pub(crate) struct Login {
    user_name: String,
    pub hash: PasswordHash,
    identity: Option<Identity>,
}

impl From<SaslError> for RequestError {
    fn from(error: SaslError) -> Self {
        Self::new(ResponseError::SaslAuthenticationFailed, error)
    }
}

impl Node {
    pub(crate) fn find_user(&self, name: &str) -> Option<Arc<User>> {
        match name {
            CONFIG_ADMIN_NAME => self.security.config_admin.clone(),
            _ => self.map.load().users.get(name).cloned(),
        }
    }

    /// Whether the user has changed or ended since `identity` was found. A branch ends with its owner.
    pub(super) fn is_revoked(&self, identity: &Identity) -> bool {
        match identity {
            Identity::Unauthenticated => false,
            Identity::User(user) => self
                .find_user(&user.settings.name)
                .is_none_or(|current| current.version != user.version),
            Identity::Branch(branch) => branch
                .owner_id
                .is_some_and(|id| self.find_user(&branch.owner).is_none_or(|owner| owner.id != id)),
        }
    }

    pub(crate) fn is_principal_outdated(&self, principal: &Principal) -> bool {
        self.is_revoked(&principal.identity)
    }

    /// Fails only with a retriable error, if this node cannot tell whether `user_name` exists.
    pub(crate) async fn start_login(self: &Arc<Self>, user_name: &str) -> Result<Login> {
        let found = match user_name.strip_prefix(BRANCH_USER_PREFIX) {
            Some(name) => {
                let branch: Option<Arc<Branch>> =
                    self.query_catalog(CatalogQuery::FindBranch { name: name.into() }).await?;
                branch.map(|branch| (branch.password_hash.0.parse(), Identity::Branch(branch)))
            }
            None => self
                .find_user(user_name)
                .map(|user| (user.password_hash.0.parse(), Identity::User(user))),
        };
        match found {
            Some((Ok(hash), identity)) => {
                Ok(Login { user_name: user_name.into(), hash, identity: Some(identity) })
            }
            // A client gives up after a wrong credential, so a node with an empty disk must not say so.
            _ if self.map.load().version == 0 => {
                Err(RequestError::not_leader("this node has not received the users yet"))
            }
            _ => {
                let secret = self.config.admin_password_hash.clone().unwrap_or_default();
                Ok(Login {
                    hash: PasswordHash::create_placeholder(secret.0.as_bytes(), user_name),
                    user_name: user_name.into(),
                    identity: None,
                })
            }
        }
    }

    /// Returns the error for a password that does not match `login.hash`. Clients give up after
    /// "wrong credential", so it is retriable unless the controller has the same user as this node.
    pub(crate) async fn refuse_credential(self: &Arc<Self>, login: Login) -> RequestError {
        let Login { user_name: name, identity, .. } = login;
        if name == CONFIG_ADMIN_NAME || name.starts_with(BRANCH_USER_PREFIX) {
            return SaslError::WrongCredential.into();
        }
        let local_version = match identity {
            Some(Identity::User(user)) => Some(user.version),
            _ => None,
        };
        match self.query_catalog::<Option<u64>>(CatalogQuery::GetUserVersion { name }).await {
            Ok(version) if version == local_version => SaslError::WrongCredential.into(),
            _ => RequestError::not_leader("this node's users may be outdated; retry"),
        }
    }

    /// Call it once the client has proved that it knows the password of `login.hash`.
    pub(crate) fn finish_login(&self, login: Login) -> Result<Principal> {
        let identity = login.identity.filter(|identity| !self.is_revoked(identity));
        Ok(self.create_principal(identity.ok_or(SaslError::WrongCredential)?))
    }

    pub(crate) async fn authenticate_password(
        self: &Arc<Self>,
        user_name: &str,
        password: &str,
    ) -> Result<Principal> {
        let login = self.start_login(user_name).await?;
        let class = match &login.identity {
            Some(Identity::User(user)) if user.settings.role != Role::Agent => {
                TrafficClass::Production
            }
            _ => TrafficClass::Fork,
        };
        if !self.verify_password(class, &login.hash, password).await {
            return Err(self.refuse_credential(login).await);
        }
        self.finish_login(login)
    }

    pub(crate) async fn authenticate_token(
        self: &Arc<Self>,
        token: Option<&str>,
        client_name: &str,
    ) -> Result<Principal> {
        let result = match token.map(|token| token.split_once(TOKEN_SEPARATOR)) {
            None if !self.config.is_authentication_required() => {
                return Ok(self.identify_client(client_name));
            }
            Some(Some((user_name, password))) => {
                self.authenticate_password(user_name, password).await
            }
            _ => Err(RequestError::new(
                ResponseError::SaslAuthenticationFailed,
                "expected the header `Authorization: Bearer USER:PASSWORD`",
            )),
        };
        result.inspect_err(|error| self.metrics.security.record_failed_login("HTTP", error))
    }

    pub(crate) async fn verify_password(
        &self,
        class: TrafficClass,
        hash: &PasswordHash,
        password: &str,
    ) -> bool {
        let (verified, fingerprint) =
            (&self.security.passwords.verified[class as usize], hash.compute_fingerprint(password));
        if verified.lock().contains(&fingerprint) {
            return true;
        }
        let (hash, password) = (hash.clone(), password.to_owned());
        if !self.run_hashing(class, move || hash.verify_password(&password)).await {
            return false;
        }
        let mut verified = verified.lock();
        if verified.len() >= MAX_REMEMBERED_PASSWORDS {
            verified.clear();
        }
        verified.insert(fingerprint);
        true
    }

    /// Runs milliseconds of computation where it delays neither production nor the controller.
    async fn run_hashing<T: Send + 'static>(
        &self,
        class: TrafficClass,
        compute: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let _permit = self.security.passwords.hashing[class as usize].acquire().await;
        let pool = if class == TrafficClass::Fork { Pool::Fork } else { Pool::Dedicated };
        self.environment.spawn_with_handle(pool, async move { compute() }).await
    }

    /// Returns the credential of `user_name` with `password` or a generated one, and its hash.
    pub(crate) async fn create_credential(
        &self,
        class: TrafficClass,
        user_name: String,
        password: Option<Secret>,
    ) -> Result<(Credential, Secret)> {
        let password = password.map_or_else(generate_password, |password| password.0);
        if !PASSWORD_LENGTH_RANGE.contains(&password.len())
            || !password.bytes().all(|byte| byte.is_ascii_graphic())
        {
            let (min, max) = PASSWORD_LENGTH_RANGE.into_inner();
            return Err(RequestError::invalid_config(format!(
                "a password has {min} to {max} printable ASCII characters, without spaces"
            )));
        }
        let view = self.gossip.get_view().clone();
        let addresses: Vec<_> =
            view.live_nodes.values().map(|report| &*report.kafka_address).collect();
        let protocol = if self.security.tls.is_some() { "SASL_SSL" } else { "SASL_PLAINTEXT" };
        let properties = [
            ("bootstrap.servers", &*addresses.join(",")),
            ("security.protocol", protocol),
            ("sasl.mechanism", ClientLogin::MECHANISM.get_name()),
            ("sasl.username", &user_name),
            ("sasl.password", &password),
        ];
        let authorities = self.security.authorities_pem.as_deref().map(|pem| ("ssl.ca.pem", pem));
        let properties = properties.into_iter().chain(authorities);
        let credential = Credential {
            kafka_config: properties
                .map(|(key, value)| (key.into(), Secret(value.into())))
                .collect(),
            token: Secret(format!("{user_name}{TOKEN_SEPARATOR}{password}")),
            user_name,
            password: Secret(password.clone()),
        };
        // From the environment, so that a simulation replays.
        let salt = std::array::from_fn(|_| self.environment.generate_random_u64() as u8);
        let hash = self.run_hashing(class, move || PasswordHash::with_salt(&password, salt)).await;
        Ok((credential, Secret(hash.encode_text())))
    }
}
