//! Makes a link's topics writable. Each step starts from the link's committed state, so a cut-over
//! that has crashed can be repeated.

use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use forklog_api::{
    Link, LinkState, LinkStatus, READ_DETAILS_PROTOCOL_VERSION, matches_any_pattern,
};
use forklog_client::{Client, ClientError};
use tokio::time::{Instant, sleep};

use crate::Clients;
use crate::administration::{
    confirm_link, get_status, read_copies, read_copy_states, read_protocol_version,
};
use crate::failover::check_failover;
use crate::groups::{
    OffsetRead, commit_offsets, is_read_since, list_active_groups, read_source_ends,
    read_source_offsets,
};
use crate::process::run_process;
use crate::retention::{DeletedRecords, RetentionTime};
use crate::source_topics::follow_topics;
use crate::start_offsets::{check_deleted_input, complete_group_offsets};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A link cannot fence the source's producers. This time only exposes one that was overlooked.
const MIN_IDLE_TIME: Duration = Duration::from_secs(2);

pub struct CutoverOptions {
    pub max_wait: Duration,
    /// The groups whose own offsets in the target take precedence over the source's.
    pub kept_group_patterns: Vec<String>,
    /// The copy may have deleted records that the source retains.
    pub accepts_deleted_records: bool,
}

/// The source's end offsets have not changed since `time`, when the copies were `copies`.
struct IdleSource {
    ends: Vec<i64>,
    time: Instant,
    copies: Vec<forklog_api::CopyState>,
}

struct Cutover<'a> {
    clients: &'a Clients,
    name: &'a str,
    options: &'a CutoverOptions,
    idle_source: Option<IdleSource>,
    /// The target has protocol version 7.
    has_details: bool,
    /// Later deletions of the copy are under the same configs as those of the source.
    deleted_records: Option<DeletedRecords>,
}

/// What the cut-over waits for, if anything.
type WaitReason = Option<String>;

async fn set_state(target: &Client, link: &Link, state: LinkState) -> Result<Link> {
    let (name, epoch) = (link.settings.name.clone(), link.epoch);
    Ok(execute_link!(target, SetState { name, epoch, state })?)
}

/// Waits until nothing is missing, and calls `report_wait` with each new reason. It copies what is
/// missing itself while no link process runs. After a failure the link follows its source again.
pub async fn cut_over(
    clients: &Clients,
    name: &str,
    options: &CutoverOptions,
    report_wait: impl FnMut(&str),
) -> Result<()> {
    let mut cutover = Cutover {
        clients,
        name,
        options,
        idle_source: None,
        has_details: false,
        deleted_records: None,
    };
    let result = tokio::select! {
        biased;
        result = cutover.repeat_attempts(report_wait) => result,
        result = run_process(clients, name, None) => result,
    };
    if result.is_err()
        && let Ok(link) = confirm_link(&clients.target, name).await
        && link.state == LinkState::Closed
    {
        set_state(&clients.target, &link, LinkState::Following).await?;
    }
    result
}

/// Needs no source. Returns the link's last status, with the lag that is lost.
pub async fn force_cutover(
    target: &Client,
    name: &str,
    kept_group_patterns: &[String],
) -> Result<LinkStatus> {
    let mut link = confirm_link(target, name).await?;
    if link.state != LinkState::CutOver {
        check_failover(target, &link, kept_group_patterns).await?;
        link = set_state(target, &link, LinkState::Closed).await?;
        complete_group_offsets(target, &link).await?;
    }
    let status = get_status(target, name).await?;
    set_state(target, &link, LinkState::CutOver).await?;
    Ok(status)
}

impl Cutover<'_> {
    async fn repeat_attempts(&mut self, mut report_wait: impl FnMut(&str)) -> Result<()> {
        let (start_time, mut reported_reason) = (Instant::now(), String::new());
        loop {
            let reason = match self.attempt_cutover().await {
                Ok(None) => return Ok(()),
                Ok(Some(reason)) => reason,
                Err(error) if error.downcast_ref().is_some_and(ClientError::is_retriable) => {
                    format!("{error:#}")
                }
                Err(error) => return Err(error),
            };
            let max_wait = self.options.max_wait;
            ensure!(start_time.elapsed() < max_wait, "no cut-over within {max_wait:?}: {reason}");
            if reason != reported_reason {
                report_wait(&reason);
                reported_reason = reason;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn attempt_cutover(&mut self) -> Result<WaitReason> {
        let target = &self.clients.target;
        let link = confirm_link(target, self.name).await?;
        if link.state == LinkState::CutOver {
            return Ok(None);
        }
        if self.idle_source.is_none() {
            self.has_details =
                read_protocol_version(target).await? >= READ_DETAILS_PROTOCOL_VERSION;
        }
        self.deleted_records.take_if(|deleted| !deleted.has_topics(&link));
        if link.state == LinkState::Following {
            let reason = self.compare_clusters(&link).await?;
            if let Some(reason) = reason.or(self.check_idle_source(&link).await?) {
                return Ok(Some(reason));
            }
            if let Some(reason) = self.find_early_deletion(RetentionTime::Append).await? {
                return Ok(Some(reason));
            }
        }
        let link = set_state(target, &link, LinkState::Closed).await?;
        let reason = match self.compare_clusters(&link).await? {
            None => self.copy_final_offsets(&link).await?,
            reason => reason,
        };
        if reason.is_some() {
            set_state(target, &link, LinkState::Following).await?;
            return Ok(reason);
        }
        set_state(target, &link, LinkState::CutOver).await.map(|_| None)
    }

    async fn compare_clusters(&mut self, link: &Link) -> Result<WaitReason> {
        let Clients { source, target } = self.clients;
        let copies = read_copy_states(target, link, self.has_details).await?;
        for ((topic, id), copy) in link.iter_partitions().zip(&copies) {
            if let Some(reason) = &copy.position.stop_reason {
                bail!("partition {} of {} is stopped: {reason}", id.partition, topic.source.name);
            }
        }
        if follow_topics(self.clients, link).await? {
            return Ok(Some("the source has added partitions or changed configs".into()));
        }
        let ends = read_source_ends(source, link).await?;
        if self.idle_source.as_ref().is_none_or(|idle| idle.ends != ends) {
            let (time, copies) = (Instant::now(), read_copies(target, link).await?);
            if self.idle_source.replace(IdleSource { ends: ends.clone(), time, copies }).is_some() {
                return Ok(Some("the source still receives records: stop its producers".into()));
            }
        }
        let mut pairs = link.iter_partitions().zip(copies.iter().zip(ends));
        if let Some(((topic, id), _)) = pairs.find(|(_, (copy, end))| copy.end_offset != *end) {
            return Ok(Some(format!(
                "partition {} of {} lacks records, or has an open transaction in the source",
                id.partition, topic.source.name
            )));
        }
        if copies.iter().any(|copy| copy.position.compaction.uncompared_offsets.is_some()) {
            return Ok(Some("comparing the keys of a compacted topic with the source's".into()));
        }
        let group_ids = list_active_groups(source, link).await?;
        Ok((!group_ids.is_empty()).then(|| {
            format!("the groups {group_ids:?} still consume the source: stop their members")
        }))
    }

    /// Equal end offsets prove nothing until a link process has verified the source's logs.
    async fn check_idle_source(&self, link: &Link) -> Result<WaitReason> {
        let copies = read_copies(&self.clients.target, link).await?;
        let is_idle = self.idle_source.as_ref().is_some_and(|idle| {
            idle.time.elapsed() >= MIN_IDLE_TIME && is_read_since(&copies, &idle.copies)
        });
        Ok((!is_idle).then(|| "checking that the source stays unchanged".into()))
    }

    async fn find_early_deletion(&self, time: RetentionTime) -> Result<Option<String>> {
        match &self.deleted_records {
            Some(deleted) => deleted.find_retained_offsets(self.clients, time).await,
            None => Ok(None),
        }
    }

    async fn copy_final_offsets(&mut self, link: &Link) -> Result<WaitReason> {
        let mut groups = read_source_offsets(self.clients, link, OffsetRead::Final).await?;
        let kept_group_patterns = &self.options.kept_group_patterns;
        check_deleted_input(self.clients, link, &mut groups, kept_group_patterns).await?;
        if !self.options.accepts_deleted_records {
            if self.deleted_records.is_none() {
                let read = DeletedRecords::read(&self.clients.target, link, self.has_details);
                self.deleted_records = Some(read.await?);
            }
            if let Some(message) = self.find_early_deletion(RetentionTime::Timestamp).await? {
                bail!(message);
            }
            // The source's next retention pass can delete these records too.
            if let Some(reason) = self.find_early_deletion(RetentionTime::Append).await? {
                return Ok(Some(reason));
            }
        }
        let ends = &self.idle_source.as_ref().expect("the clusters were compared").ends;
        let mut group_ids = commit_offsets(self.clients, link, groups, ends).await?;
        group_ids.retain(|id| !matches_any_pattern(kept_group_patterns, id));
        group_ids.sort_unstable();
        group_ids.is_empty().then_some(None).ok_or_else(|| {
            anyhow!(
                "the groups {group_ids:?} have offsets in this cluster that the source lacks or \
                 hides: name those that continue from them in --keep-offsets, and remove the offsets \
                 of the others with `forklog group drop`"
            )
        })
    }
}
