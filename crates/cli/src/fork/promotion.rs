//! `forklog fork promote`.

use std::collections::BTreeMap;

use anyhow::{Context, bail};
use forklog_api::{
    ConflictCheck, PartitionPromotion, PartitionState, PromotionReport, PromotionRequest,
    PromotionStatus, execute_admin,
};
use forklog_client::Client;

use crate::output::{Output, format_table};
use crate::progress::Progress;

#[derive(Clone, Copy, clap::ValueEnum)]
enum Check {
    /// No record in any partition, unseen by the fork, with a key that the fork wrote
    Keys,
    /// No record that is unseen by the fork, in the partitions that have records to promote
    Unchanged,
    /// Anything
    None,
}

#[derive(clap::Args)]
#[command(after_help = "\
The parent needs fork.promote.enable=true. Each partition is promoted whole or not at all, and
running the command again appends nothing twice.

Examples:
  forklog fork promote what-if --dry-run
  forklog fork promote what-if --expect-id 42 --expect-records 3000")]
pub struct PromoteArguments {
    name: String,
    /// What the parent may have received meanwhile
    #[arg(long, value_enum, default_value = "keys")]
    check: Check,
    /// Leave out the records of each key in conflict, and promote the others
    #[arg(long = "skip-conflicts")]
    skips_conflicts: bool,
    /// Check and report, but append nothing
    #[arg(long = "dry-run")]
    is_dry_run: bool,
    /// Refuse unless the fork has exactly this many own offsets, as `fork diff` counts them
    #[arg(long = "expect-records", value_name = "COUNT")]
    expected_record_count: Option<i64>,
    /// Refuse unless the fork has this ID, which a dry run prints
    #[arg(long = "expect-id", value_name = "ID")]
    expected_fork_id: Option<u64>,
}

pub(crate) async fn fetch_record_limits(
    client: &Client,
    name: &str,
) -> forklog_client::Result<Option<BTreeMap<u32, u64>>> {
    match execute_admin!(client, DescribeFork { name: name.into() }) {
        Ok(description) => Ok(description.record_limits),
        Err(error) if error.is_retriable() => Err(error),
        // The promotion gets that refusal too, and only its own refusal stops earlier attempts.
        Err(_) => Ok(None),
    }
}

/// Fails, after it has printed the report, unless the promotion is complete or the dry run passed.
pub async fn promote_fork(
    client: &Client,
    arguments: PromoteArguments,
    output: &mut Output,
) -> anyhow::Result<()> {
    let PromoteArguments { name, is_dry_run, expected_record_count, expected_fork_id, .. } =
        arguments;
    let check = match arguments.check {
        Check::Keys => ConflictCheck::Keys,
        Check::Unchanged => ConflictCheck::Unchanged,
        Check::None => ConflictCheck::None,
    };
    let progress = Progress::start_waiting("checking and promoting records");
    let report = async {
        let record_limits = match expected_record_count.is_some() {
            true => None,
            false => fetch_record_limits(client, &name).await?,
        };
        let name = name.clone();
        let request = PromotionRequest {
            name,
            check,
            is_dry_run,
            skips_conflicts: arguments.skips_conflicts,
            expected_record_count,
            expected_fork_id,
            record_limits,
        };
        client.promote_fork(&request).await
    }
    .await;
    drop(progress);
    let report = report.with_context(|| format!("cannot promote fork {name}"))?;
    output.print_result(&report, || format_report(&report))?;
    match report.status {
        PromotionStatus::Promoted | PromotionStatus::Ready => Ok(()),
        PromotionStatus::Refused => {
            bail!("the promotion of {} is refused: {}", report.name, report.message)
        }
        PromotionStatus::Partial => {
            bail!("the promotion of {} is partial: {}", report.name, report.message)
        }
        PromotionStatus::PromotedWithConflict => {
            bail!("{} is promoted, but has a conflict: {}", report.name, report.message)
        }
        PromotionStatus::Incomplete => {
            bail!("the promotion of {} is incomplete: {}", report.name, report.message)
        }
    }
}

fn format_partition(partition: &PartitionPromotion) -> [String; 5] {
    let state = match partition.state {
        PartitionState::Promoted => "promoted",
        PartitionState::Ready => "ready",
        PartitionState::Unchecked => "unchecked",
        PartitionState::Refused => "refused",
        PartitionState::Unknown => "unknown",
    };
    let ranges = partition.promoted_ranges.iter();
    let ranges = ranges.map(|range| format!("{}-{}", range.start_offset, range.end_offset - 1));
    [
        partition.partition.to_string(),
        state.into(),
        (partition.count_promoted_records() - partition.skipped_record_count).to_string(),
        partition.pending_record_count.to_string(),
        Vec::from_iter(ranges).join(","),
    ]
}

fn format_report(report: &PromotionReport) -> String {
    let mut sections = Vec::new();
    if !report.partitions.is_empty() {
        let header = ["PARTITION", "STATE", "PROMOTED", "PENDING", "PARENT OFFSETS"];
        sections.push(format_table(header, report.partitions.iter().map(format_partition)));
    }
    if report.conflict_count > 0 {
        let rows = report.partitions.iter().flat_map(|partition| {
            partition.conflicts.iter().map(|conflict| {
                [
                    String::from_utf8_lossy(&conflict.key).escape_debug().to_string(),
                    partition.partition.to_string(),
                    conflict.fork_offset.to_string(),
                    conflict.parent_offset.to_string(),
                ]
            })
        });
        let header = ["KEY IN CONFLICT", "PARTITION", "FORK OFFSET", "PARENT OFFSET"];
        sections.push(format_table(header, rows));
    }
    match report.status {
        PromotionStatus::Promoted => {
            sections.push(format!("Promoted {}: {}.", report.name, report.message))
        }
        PromotionStatus::Ready => sections.push(format!(
            "Dry run of {}: {}. The fork's ID is {}.",
            report.name, report.message, report.fork_id
        )),
        _ => {}
    }
    sections.join("\n")
}
