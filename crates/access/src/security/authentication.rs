//! Turns a user name and a proof of its password into a principal. A user needs only the cluster
//! map, and a branch needs the controller.

use std::sync::Arc;

use forklog_api::{BRANCH_USER_PREFIX, CONFIG_ADMIN_NAME, Credential, Role, Secret};
use forklog_cluster::protocol::{FindBranch, GetUserVersion};
use forklog_cluster::{Identity, RequestError, Result, TrafficClass};
use forklog_core::catalog::{Branch, User};
use forklog_env::Pool;
use forklog_kafka::protocol::ResponseError;
use forklog_security::sasl::{ClientLogin, SaslError};
use forklog_security::{PasswordHash, generate_password};

use super::state::Security;
use crate::late_requests::record_failed_admin_login;
use crate::principal::Principal;

const PASSWORD_LENGTH_RANGE: std::ops::RangeInclusive<usize> = 16..=256;
const MAX_REMEMBERED_PASSWORDS: usize = 20_000;
/// Between the user name and the password of an HTTP token.
const TOKEN_SEPARATOR: char = ':';

/// A claim to be a user or a branch, which may not exist.
pub struct Login {
    user_name: String,
    pub hash: PasswordHash,
    identity: Option<Identity>,
}

fn create_outdated_users_error() -> RequestError {
    RequestError::not_leader("this node's users may be outdated; retry")
}

fn create_unconfirmed_users_error() -> RequestError {
    RequestError::not_leader(format!(
        "too few storage nodes have confirmed this node's users; retry, or log in as {CONFIG_ADMIN_NAME}"
    ))
}

impl Security {
    /// Returns the principal of a client of a cluster that does not require authentication.
    pub fn identify_client(&self, client_id: &str) -> Principal {
        let principal = Principal::from_client_id(client_id);
        if principal.is_agent() { self.attach_account(principal) } else { principal }
    }

    pub(crate) fn create_principal(&self, identity: Identity) -> Principal {
        let (name, role) = match &identity {
            Identity::User(user) => (user.settings.name.clone(), user.settings.role),
            Identity::Branch(branch) => {
                (format!("{BRANCH_USER_PREFIX}{}", branch.name), Role::Agent)
            }
            Identity::Unauthenticated => {
                unreachable!("a client without a credential has a client ID")
            }
        };
        self.attach_account(Principal::new(&name, role, identity))
    }

    /// Returns the principal that a replay node has authenticated, unless this node knows the user
    /// in another version.
    pub fn adopt_identity(&self, identity: Identity, client_id: &str) -> Result<Principal> {
        match identity {
            Identity::Unauthenticated if self.cluster.is_authentication_required() => {
                Err(RequestError::refused("the replay node lacks admin_password_hash"))
            }
            Identity::Unauthenticated => Ok(self.identify_client(client_id)),
            _ if identity.is_revoked(&self.cluster) => {
                Err(RequestError::not_leader("the user has changed; retry"))
            }
            _ => Ok(self.create_principal(identity)),
        }
    }

    fn attach_account(&self, principal: Principal) -> Principal {
        Principal {
            account: Some(self.accounts.open_account(principal.get_owner_name())),
            ..principal
        }
    }

    /// Fails only with a retriable error, if this node cannot tell whether `user_name` exists.
    pub async fn start_login(&self, user_name: &str) -> Result<Login> {
        let found = match user_name.strip_prefix(BRANCH_USER_PREFIX) {
            Some(name) => {
                let branch: Option<Arc<Branch>> =
                    self.cluster.query_catalog(FindBranch { name: name.into() }).await?;
                branch.map(|branch| (branch.password_hash.0.parse(), Identity::Branch(branch)))
            }
            None => self
                .cluster
                .find_user(user_name)
                .map(|user| (user.password_hash.0.parse(), Identity::User(user))),
        };
        match found {
            Some((Ok(hash), identity)) => {
                Ok(Login { user_name: user_name.into(), hash, identity: Some(identity) })
            }
            // A client gives up after a wrong credential, so a node with an empty disk must not say so.
            _ if self.cluster.map.load().version == 0 => {
                Err(RequestError::not_leader("this node has not received the users yet"))
            }
            _ => {
                let secret = self.cluster.config.admin_password_hash.clone().unwrap_or_default();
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
    pub async fn refuse_credential(&self, login: Login) -> RequestError {
        let Login { user_name: name, identity, .. } = login;
        if name == CONFIG_ADMIN_NAME {
            return Box::pin(self.refuse_admin_credential()).await;
        }
        let error = match identity {
            _ if name.starts_with(BRANCH_USER_PREFIX) => SaslError::WrongCredential.into(),
            Some(Identity::User(user)) => self.confirm_refusal(name.clone(), Some(&user)).await,
            _ => {
                // A restore leaves users without a password.
                let user = self.cluster.find_user(&name);
                let user = user.filter(|user| user.password_hash.0.is_empty());
                self.confirm_refusal(name.clone(), user.as_deref()).await
            }
        };
        self.finish_refusal(&name, error).await
    }

    async fn refuse_admin_credential(&self) -> RequestError {
        let stop_promotions = async {
            let Some(hash) = &self.cluster.config.admin_password_hash else { return Ok(()) };
            record_failed_admin_login(&self.cluster, hash).await?;
            self.revoked_promotions.fence_attempts(&self.cluster, CONFIG_ADMIN_NAME).await
        };
        match stop_promotions.await {
            Ok(()) => SaslError::WrongCredential.into(),
            Err(_) => RequestError::not_leader(
                "the password does not match this node's admin_password_hash, and the promotions \
                 that started under another hash cannot be stopped yet",
            ),
        }
    }

    /// A final `error` can answer the retry of a promotion, so no earlier attempt may append after it.
    async fn finish_refusal(&self, user_name: &str, error: RequestError) -> RequestError {
        if !error.is_retriable()
            && Box::pin(self.revoked_promotions.fence_attempts(&self.cluster, user_name))
                .await
                .is_err()
        {
            return create_outdated_users_error();
        }
        error
    }

    /// `local_user` is what this node has under `name`.
    async fn confirm_refusal(&self, name: String, local_user: Option<&User>) -> RequestError {
        match self.cluster.query_catalog(GetUserVersion { name }).await {
            Ok(version) if version == local_user.map(|user| user.version) => {
                SaslError::WrongCredential.into()
            }
            _ => create_outdated_users_error(),
        }
    }

    /// Call it once the client has proved that it knows the password of `login.hash`.
    pub async fn finish_login(&self, login: Login) -> Result<Principal> {
        // The stored users can be from before a revocation. That of the config must be able to recover
        // a node that gets no lease.
        if login.user_name != CONFIG_ADMIN_NAME {
            self.cluster
                .wait_for_map_lease()
                .await
                .map_err(|_| create_unconfirmed_users_error())?;
        }
        let identity = match login.identity.ok_or(SaslError::WrongCredential)? {
            // The user can have changed since the login started.
            Identity::User(user) => {
                let current = self.cluster.find_user(&login.user_name);
                let current = current.filter(|current| current.password_hash == user.password_hash);
                Identity::User(current.ok_or_else(create_outdated_users_error)?)
            }
            identity => identity,
        };
        if let Identity::Branch(branch) = &identity
            && identity.is_revoked(&self.cluster)
        {
            let owner = self.cluster.find_user(&branch.owner);
            let error = self.confirm_refusal(branch.owner.clone(), owner.as_deref()).await;
            return Err(self.finish_refusal(&login.user_name, error).await);
        }
        Ok(self.create_principal(identity))
    }

    pub async fn authenticate_password(
        &self,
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
        self.finish_login(login).await
    }

    pub async fn authenticate_token(
        &self,
        token: Option<&str>,
        client_name: &str,
    ) -> Result<Principal> {
        let result = match token.map(|token| token.split_once(TOKEN_SEPARATOR)) {
            None if !self.cluster.is_authentication_required() => {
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
        result.inspect_err(|error| self.metrics.record_failed_login("HTTP", error))
    }

    pub async fn verify_password(
        &self,
        class: TrafficClass,
        hash: &PasswordHash,
        password: &str,
    ) -> bool {
        let (verified, fingerprint) =
            (&self.passwords.verified[class as usize], hash.compute_fingerprint(password));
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
        let _permit = self.passwords.hashing[class as usize].acquire().await;
        let pool = if class == TrafficClass::Fork { Pool::Fork } else { Pool::Dedicated };
        self.cluster.environment.spawn_with_handle(pool, async move { compute() }).await
    }

    /// Returns the credential of `user_name` with `password` or a generated one, and its hash.
    pub async fn create_credential(
        &self,
        class: TrafficClass,
        (user_name, role): (String, Role),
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
        let addresses = self.cluster.create_routes(role == Role::Agent).format_bootstrap_servers();
        let protocol = if self.tls.is_some() { "SASL_SSL" } else { "SASL_PLAINTEXT" };
        let properties = [
            ("bootstrap.servers", &*addresses),
            ("security.protocol", protocol),
            ("sasl.mechanism", ClientLogin::MECHANISM.get_name()),
            ("sasl.username", &user_name),
            ("sasl.password", &password),
        ];
        let certificate = self.tls.as_ref().map(|tls| tls.get_certificate());
        let authorities = certificate.as_ref().map(|node| ("ssl.ca.pem", &*node.authorities_pem));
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
        let salt = std::array::from_fn(|_| self.cluster.environment.generate_random_u64() as u8);
        let hash = self.run_hashing(class, move || PasswordHash::with_salt(&password, salt)).await;
        Ok((credential, Secret(hash.encode_text())))
    }
}
