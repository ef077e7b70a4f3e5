//! Recovers a node from its data directory, and starts its tasks and listeners.

use std::time::Duration;

use anyhow::{Context, anyhow};
use forklog_access::{BacklogMonitor, SecuritySettings};
use forklog_api::NodeConfig;
use forklog_cluster::{check_directory_is_usable, check_directory_owner, lock_data_directory};
use forklog_env::{Environment, Listener, Pool, Stream};
use forklog_membership::wait_for_later_members;
use forklog_security::NodeTls;
use forklog_storage::check_format_versions;
use tokio::time::{Instant, sleep};

use crate::handle::NodeHandle;
use crate::peer_requests::serve_peer;
use crate::wiring::start_services;

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Recovers the node from its data directory and starts all of its tasks. Call it on
/// [`Pool::Background`]. `tls` is the result of [`crate::load_tls`].
pub async fn start_node(
    environment: Environment,
    config: NodeConfig,
    tls: Option<NodeTls>,
) -> anyhow::Result<NodeHandle> {
    config.validate().map_err(|message| anyhow!(message))?;
    let security = SecuritySettings::new(&config, tls)?;
    let data_directory = config.data_dir.display();
    environment.disk.create_directory(&config.data_dir).await.context("cannot create data_dir")?;
    let directory_lock = lock_data_directory(&environment, &config.data_dir).await?;
    check_directory_is_usable(&environment, &config).await?;
    let listen = async |key: &str, address: &str| {
        environment
            .network
            .listen(address)
            .await
            .with_context(|| format!("cannot listen on {key} {address}"))
    };
    let bind_time = Instant::now();
    let mut kafka_listener = listen("kafka_address", &config.kafka_address).await?;
    let mut peer_listener = listen("peer_address", &config.peer_address).await?;
    let format_context = || format!("cannot open the data directory {data_directory}");
    check_format_versions(&environment, &config.data_dir).await.with_context(format_context)?;
    check_directory_owner(&environment, &config).await?;
    let services = start_services(environment.clone(), config.clone(), security)
        .await
        .with_context(format_context)?;

    let peer_services = services.clone();
    environment.spawn(Pool::Background, async move {
        loop {
            serve_peer(&peer_services, accept_connection(&mut peer_listener).await.0);
        }
    });
    if let Some(storage) = services.get_storage() {
        wait_for_later_members(&storage.membership).await;
    }
    let (broker, cluster) = (services.broker.clone(), services.cluster.clone());
    environment.spawn(Pool::Background, async move {
        let mut backlog = BacklogMonitor::new(bind_time, || cluster.get_catalog_index());
        let _directory_lock = directory_lock;
        loop {
            let ((stream, address), catalog_index) =
                backlog.observe_accept(accept_connection(&mut kafka_listener)).await;
            let connect_time = backlog.find_connect_time(&*stream);
            let connect_index = connect_time.map_or(0, |time| cluster.find_catalog_index(time));
            broker.serve_client(stream, address, catalog_index.max(connect_index));
        }
    });
    Ok(NodeHandle(services))
}

async fn accept_connection(listener: &mut Box<dyn Listener>) -> (Box<dyn Stream>, String) {
    loop {
        match listener.accept().await {
            Ok(connection) => return connection,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}
