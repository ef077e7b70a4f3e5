//! Creates, changes and drops users, and shares forks with them.

use forklog_access::{AuditedAction, LogAccess, Permission, Principal, check_name, check_patterns};
use forklog_api::{
    CONFIG_ADMIN_NAME, Credential, ForkSummary, Grants, PasswordReset, Role, Secret,
    UserDescription, UserSettings, describe_unconfirmed_revocation,
};
use forklog_cluster::protocol::GetQuotaUsage;
use forklog_cluster::{
    Cluster, RequestError, Result, TrafficClass, commit_command, list_nodes_without_map,
    wait_for_map_on_replay_nodes,
};
use forklog_core::NodeId;
use forklog_core::catalog::{
    CatalogCommand, CatalogError, CatalogResult, ForkScope, MAX_SHARES_PER_FORK,
};
use forklog_kafka::protocol::ResponseError;
use forklog_logs::Target;

use crate::forks::{resolve_fork, summarize_fork};
use crate::topics::change_map;

fn check_user_name(name: &str) -> Result<()> {
    if name == CONFIG_ADMIN_NAME {
        return Err(RequestError::invalid_config(format!(
            "the user {name} is defined by the node setting admin_password_hash"
        )));
    }
    check_name(name)
}

fn check_settings(cluster: &Cluster, settings: &UserSettings) -> Result<()> {
    check_user_name(&settings.name)?;
    let Grants { read, write, manage, groups, transactional_ids } = &settings.grants;
    if !transactional_ids.is_empty() {
        cluster
            .require_feature(forklog_core::Feature::Transactions, "a grant of transactional IDs")?;
    }
    let production_patterns = || write.iter().chain(manage).chain(groups).chain(transactional_ids);
    let patterns = || read.iter().chain(production_patterns());
    check_patterns(patterns())?;
    let message = match settings.role {
        Role::Admin if patterns().next().is_some() => {
            "an administrator may do anything, and takes no grants"
        }
        Role::Agent if production_patterns().next().is_some() => "an agent takes only read grants",
        _ => return Ok(()),
    };
    Err(RequestError::invalid_config(message))
}

/// Returns once the live nodes have the change, or after a second.
async fn commit_user_change(
    access: &LogAccess,
    principal: &Principal,
    action: AuditedAction<'_>,
    command: CatalogCommand,
) -> Result<()> {
    check_user_name(action.resource)?;
    change_map(&access.cluster, access.guards.audit_command(principal, action, command)).await?;
    wait_for_map_on_replay_nodes(&access.cluster).await;
    Ok(())
}

/// Commits `command`, which can end access. Returns its result, and the nodes on which it may not hold.
async fn commit_revocation(
    access: &LogAccess,
    principal: &Principal,
    action: AuditedAction<'_>,
    command: CatalogCommand,
) -> Result<(CatalogResult, Vec<NodeId>)> {
    check_user_name(action.resource)?;
    let command = access.guards.audit_command(principal, action, command);
    let committed = commit_command(&access.cluster, TrafficClass::Production, command).await?;
    // "Not found" can answer the repetition of a drop that some nodes have missed.
    if let Err(error) = &committed.result
        && *error != CatalogError::UserNotFound
    {
        return Err(error.clone().into());
    }
    Ok((committed.result, list_nodes_without_map(&access.cluster, committed.map_version).await?))
}

/// Like [`commit_revocation`], but fails with a retriable error unless all nodes have the change.
async fn enforce_revocation(
    access: &LogAccess,
    principal: &Principal,
    action: AuditedAction<'_>,
    command: CatalogCommand,
) -> Result<()> {
    let name = action.resource;
    let (result, node_ids) = commit_revocation(access, principal, action, command).await?;
    match result {
        _ if node_ids.is_empty() => Ok(result.map(drop)?),
        Ok(_) => Err(RequestError::timed_out(describe_unconfirmed_revocation(name, &node_ids))),
        Err(_) => Err(RequestError::timed_out(format!(
            "the catalog lacks the user {name}, but the nodes {node_ids:?} have not confirmed \
             that; repeat the command once they are back or removed"
        ))),
    }
}

/// Whether `new` keeps the role and every pattern of `old`.
fn keeps_access(old: &UserSettings, new: &UserSettings) -> bool {
    fn list_patterns(settings: &UserSettings) -> [&Vec<String>; 5] {
        let Grants { read, write, manage, groups, transactional_ids } = &settings.grants;
        [read, write, manage, groups, transactional_ids]
    }
    let mut pairs = list_patterns(old).into_iter().zip(list_patterns(new));
    old.role == new.role && pairs.all(|(old, new)| old.iter().all(|pattern| new.contains(pattern)))
}

fn describe_change<'a>(action: &'static str, settings: &'a UserSettings) -> AuditedAction<'a> {
    let detail = serde_json::to_string(settings).expect("the settings are serializable");
    AuditedAction::new(action, &settings.name).with_detail(detail)
}

pub(crate) async fn create_user(
    access: &LogAccess,
    principal: &Principal,
    settings: UserSettings,
    password: Option<Secret>,
) -> Result<Credential> {
    check_settings(&access.cluster, &settings)?;
    let (credential, password_hash) = access
        .security
        .create_credential(
            TrafficClass::Production,
            (settings.name.clone(), settings.role),
            password,
        )
        .await?;
    let command = CatalogCommand::CreateUser { settings: settings.clone(), password_hash };
    if let Err(error) =
        commit_user_change(access, principal, describe_change("user.create", &settings), command)
            .await
    {
        let existing =
            access.cluster.find_user(&settings.name).filter(|user| user.settings == settings);
        let is_repeated = match existing.and_then(|user| user.password_hash.0.parse().ok()) {
            Some(hash) => {
                access
                    .security
                    .verify_password(TrafficClass::Production, &hash, &credential.password.0)
                    .await
            }
            None => false,
        };
        if !is_repeated {
            return Err(error);
        }
    }
    Ok(credential)
}

pub(crate) fn list_users(cluster: &Cluster) -> Vec<UserSettings> {
    let (map, config_admin) = (cluster.map.load(), cluster.find_user(CONFIG_ADMIN_NAME));
    config_admin.iter().chain(map.users.values()).map(|user| user.settings.clone()).collect()
}

/// A principal that is not a user, or a branch of one, is described by its role and its owner's quotas.
pub(crate) async fn describe_user(
    cluster: &Cluster,
    principal: &Principal,
    name: Option<String>,
) -> Result<UserDescription> {
    let name = name.filter(|name| *name != *principal.name);
    if name.is_some() {
        principal.require_admin()?;
    }
    let owner = name.as_deref().unwrap_or(principal.get_owner_name());
    let is_user =
        name.is_some() || (principal.is_authenticated() && principal.get_branch().is_none());
    let (settings, version) = match cluster.find_user(owner).filter(|_| is_user) {
        Some(user) => (user.settings.clone(), user.version),
        None if is_user => return Err(CatalogError::UserNotFound.into()),
        None => {
            let (grants, quotas) = Default::default();
            (
                UserSettings {
                    name: principal.name.to_string(),
                    role: principal.role,
                    grants,
                    quotas,
                },
                0,
            )
        }
    };
    let usage = cluster.query_catalog(GetQuotaUsage { owner: owner.into() }).await?;
    Ok(UserDescription { settings, version, effective_quotas: cluster.get_quotas(owner), usage })
}

pub(crate) async fn alter_user(
    access: &LogAccess,
    principal: &Principal,
    settings: UserSettings,
    expected_version: Option<u64>,
) -> Result<UserSettings> {
    check_settings(&access.cluster, &settings)?;
    let command = CatalogCommand::AlterUser { settings: settings.clone(), expected_version };
    let action = describe_change("user.alter", &settings);
    match access.cluster.find_user(&settings.name) {
        // A request that changes nothing can be the repetition of a revocation.
        Some(user) if user.settings == settings || !keeps_access(&user.settings, &settings) => {
            enforce_revocation(access, principal, action, command).await?
        }
        _ => commit_user_change(access, principal, action, command).await?,
    }
    Ok(settings)
}

pub(crate) async fn reset_password(
    access: &LogAccess,
    principal: &Principal,
    name: String,
    password: Option<Secret>,
) -> Result<PasswordReset> {
    let role = access.cluster.find_user(&name).map_or(Role::Service, |user| user.settings.role);
    let (credential, password_hash) = access
        .security
        .create_credential(TrafficClass::Production, (name.clone(), role), password)
        .await?;
    let command = CatalogCommand::SetPassword { name: name.clone(), password_hash };
    let action = AuditedAction::new("user.reset_password", &name);
    let (result, unconfirmed_node_ids) =
        commit_revocation(access, principal, action, command).await?;
    result?;
    // An error would lose a generated password, and so lock the user out.
    Ok(PasswordReset { credential, unconfirmed_node_ids })
}

pub(crate) async fn drop_user(
    access: &LogAccess,
    principal: &Principal,
    name: String,
) -> Result<String> {
    let command = CatalogCommand::DropUser { name: name.clone() };
    enforce_revocation(access, principal, AuditedAction::new("user.drop", &name), command).await?;
    Ok(name)
}

pub(crate) async fn share_fork(
    access: &LogAccess,
    principal: &Principal,
    name: &str,
    added_users: Vec<String>,
    removed_users: Vec<String>,
) -> Result<ForkSummary> {
    if added_users.len().max(removed_users.len()) > MAX_SHARES_PER_FORK {
        return Err(RequestError::invalid_config(format!(
            "a request adds or removes at most {MAX_SHARES_PER_FORK} users"
        )));
    }
    added_users.iter().chain(&removed_users).try_for_each(|name| check_name(name))?;
    let target = resolve_fork(&access.names, principal, name, Permission::Manage).await?;
    let Target::Fork { descriptor, .. } = &target else { unreachable!("the target is a fork") };
    let is_owner = match principal.get_fork_scope() {
        ForkScope::All => descriptor.owner == *principal.name,
        ForkScope::User(user) => user.is_owner(&descriptor.owner, descriptor.id),
        ForkScope::Branch(_) => false,
    };
    if principal.role != Role::Admin && !is_owner {
        let message =
            format!("only the owner of {name} and administrators can change who it is shared with");
        return Err(RequestError::new(ResponseError::TopicAuthorizationFailed, message));
    }
    let detail = format!("added={} removed={}", added_users.join(","), removed_users.join(","));
    let action = AuditedAction::new("fork.share", target.get_name()).with_detail(detail);
    let command =
        CatalogCommand::ShareFork { fork_id: target.get_id(), added_users, removed_users };
    commit_command(
        &access.cluster,
        TrafficClass::Fork,
        access.guards.audit_command(principal, action, command),
    )
    .await?
    .result?;
    summarize_fork(access, principal, target.get_id()).await
}

pub(crate) async fn accept_fork(
    access: &LogAccess,
    principal: &Principal,
    name: &str,
    owner: &str,
) -> Result<ForkSummary> {
    let target = resolve_fork(&access.names, principal, name, Permission::Inspect).await?;
    let Target::Fork { descriptor, .. } = &target else { unreachable!("the target is a fork") };
    if descriptor.owner != owner {
        let message = format!("{name} belongs to {}, not to {owner:.249}", descriptor.owner);
        return Err(RequestError::invalid_request(message));
    }
    // Only a user needs an acceptance, and a branch's credential cannot give that of its owner.
    if let (Some(user_id), None) = (principal.get_owner_id(), principal.get_branch()) {
        let action = AuditedAction::new("fork.accept", &descriptor.name);
        let command = CatalogCommand::AcceptFork { fork_id: descriptor.id, user_id };
        let command = access.guards.audit_command(principal, action, command);
        commit_command(&access.cluster, TrafficClass::Fork, command).await?.result?;
    }
    summarize_fork(access, principal, descriptor.id).await
}
