//! Tells the target which copied transactions are whole. See `docs/internals/links.md`.

use anyhow::Result;
use bytes::Bytes;
use forklog_api::{CopyChange, CopyStep, Link};
use forklog_client::ClientError;
use tokio::time::sleep;

use crate::Clients;
use crate::administration::{find_link, read_copies};
use crate::groups::{POLL_INTERVAL, read_all_source_ends};

/// A copied record is committed, so all records of its transaction are below the ends that the source
/// has afterwards. This confirms the present copies once all partitions have reached those ends.
pub(crate) async fn confirm_transactions(clients: &Clients, link: &Link) -> Result<()> {
    let (Clients { source, target }, name) = (clients, &link.settings.name);
    let earlier = read_copies(target, link).await?;
    let Some(ends) = read_all_source_ends(source, link).await? else { return Ok(()) };
    loop {
        let copies = read_copies(target, link).await?;
        if find_link(target, name).await?.epoch != link.epoch {
            return Ok(());
        }
        if copies.iter().zip(&ends).all(|(copy, end)| copy.end_offset >= *end) {
            break;
        }
        sleep(POLL_INTERVAL).await;
    }
    let changes = link.iter_partitions().zip(earlier).map(|((_, partition_id), copy)| CopyChange {
        partition_id,
        expected_offset: copy.end_offset,
        step: CopyStep::ConfirmTransactions,
        batches: Bytes::new(),
    });
    let changes = changes.filter(|change| change.expected_offset > 0).collect();
    let results = execute_link!(target, ChangeCopies { name: name.clone(), changes })?;
    Ok(results.into_iter().try_for_each(|result| result.map(drop)).map_err(ClientError::from)?)
}
