//! Tests a node's object store settings, for `server --check`.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use forklog_api::NodeConfig;
use forklog_cluster::read_stored_map;
use forklog_env::Environment;
use futures::TryStreamExt;
use tokio::time::timeout;

use crate::marker::{check_location, check_marker, read_marker};
use crate::service::MISSING_URL_MESSAGE;

const STEP_TIMEOUT: Duration = Duration::from_secs(10);
const PROBE_DIRECTORY: &str = "checks";
const PROBE_CONTENT: Bytes = Bytes::from_static(b"forklog server --check");

async fn run_step<T>(action: &str, step: impl Future<Output = io::Result<T>>) -> Result<T, String> {
    let (cause, advice) = match timeout(STEP_TIMEOUT, step).await {
        Ok(Ok(value)) => return Ok(value),
        Err(_) => (format!("no response within {STEP_TIMEOUT:?}"), "; check AWS_ENDPOINT_URL"),
        Ok(Err(error)) => match error.kind() {
            io::ErrorKind::PermissionDenied => {
                (error.to_string(), "; check the AWS_* credentials and their permissions")
            }
            io::ErrorKind::NotFound => (error.to_string(), "; check that the bucket exists"),
            _ => (error.to_string(), ""),
        },
    };
    Err(format!("cannot {action}: {cause}{advice}"))
}

async fn check_url(
    environment: &Environment,
    config: &NodeConfig,
    url: &str,
) -> Result<(), String> {
    let store = environment.object_stores.open_store(url).map_err(|error| error.to_string())?;
    let marker = run_step("read an object", read_marker(&*store)).await?;
    let mut is_read_only = config.is_replay_node();
    match (read_stored_map(environment, config).await, marker) {
        (Some(map), marker) => {
            check_marker(marker.as_ref(), &map)?;
            // A replay node can read any copy of the prefix.
            if !is_read_only {
                check_location(marker.as_ref(), &map, url)?;
            }
            is_read_only |= map.is_restored()
                && marker.is_none_or(|marker| marker.get_owner_uid() != map.cluster_uid);
        }
        // An empty node can still join the owner, unless it forms a cluster of its own.
        (None, Some(marker))
            if marker.cluster_id != config.cluster_id || config.is_standalone() =>
        {
            return Err(marker.describe_conflict());
        }
        (None, _) => {}
    }
    if is_read_only {
        let names = store.list_names(PROBE_DIRECTORY).try_collect::<Vec<_>>();
        return run_step("list objects", names).await.map(drop);
    }
    let key = format!("{PROBE_DIRECTORY}/{:016x}", environment.generate_random_u64());
    run_step("write an object", store.create_object(&key, PROBE_CONTENT)).await?;
    let replacement = store.replace_object(&key, PROBE_CONTENT, PROBE_CONTENT);
    let replacement = run_step("replace an object with If-Match", replacement).await;
    let content = run_step("read an object", store.read_object(&key, Some(1..8))).await;
    let names = store.list_names(PROBE_DIRECTORY).try_collect::<Vec<_>>();
    let names = run_step("list objects", names).await;
    run_step("delete an object", store.delete_object(&key)).await?;
    replacement?;
    if content? != PROBE_CONTENT[1..8] || !names?.iter().any(|(name, _)| key.ends_with(name)) {
        return Err("the store did not return an object that it had just accepted".into());
    }
    Ok(())
}

/// Reads the prefix's owner. For a storage node it also writes, reads, lists and deletes an object,
/// unless its cluster is restored and has not claimed the prefix.
pub async fn check_store(environment: &Environment, config: &NodeConfig) -> Result<(), String> {
    let Some(url) = &config.object_store_url else {
        let map = read_stored_map(environment, config).await;
        let is_required =
            map.is_some_and(|map| map.object_store.is_some()) && !config.is_replay_node();
        return if is_required { Err(MISSING_URL_MESSAGE.into()) } else { Ok(()) };
    };
    let result = check_url(environment, config, url).await;
    result.map_err(|message| format!("object_store_url {url}: {message}"))
}
