//! `forklog group`.

mod offsets;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, anyhow};
use forklog_api::{PartitionLag, execute_admin, format_partitions};
use forklog_client::{Client, ClientError, GroupDescription, GroupMember, ResponseError};
use serde_json::json;

use crate::output::{Output, format_fields, format_optional, format_table};

#[derive(clap::Args)]
pub struct GroupArguments {
    #[command(subcommand)]
    command: GroupCommand,
}

#[derive(clap::Subcommand)]
enum GroupCommand {
    /// List consumer groups
    #[command(after_help = "\
Examples:
  forklog group list
  forklog group list --client-id agent-7    # the groups in that agent's namespace")]
    List,
    /// Show a group's members, offsets and lag
    #[command(after_help = "Example:\n  forklog group describe billing")]
    Describe { group_id: String },
    /// Set a stopped group's offsets in a topic or fork
    #[command(after_help = "\
Examples:
  forklog group reset-offsets billing --topic shipments --to start
  forklog group reset-offsets billing --topic shipments --at -2h --dry-run
  forklog group reset-offsets billing --topic shipments --partitions 0-9 --shift -100
  forklog group reset-offsets billing --topic what-if --offsets 0:1200,7:88")]
    ResetOffsets(offsets::ResetArguments),
    /// Delete a group's offsets in a topic or fork that it no longer consumes
    #[command(after_help = "Example:\n  forklog group delete-offsets billing --topic sensors")]
    DeleteOffsets(offsets::PartitionSelection),
    /// Drop stopped groups, with their offsets
    #[command(alias = "delete", after_help = "Example:\n  forklog group drop billing")]
    Drop {
        #[arg(required = true)]
        group_ids: Vec<String>,
    },
}

pub async fn run_group(
    arguments: GroupArguments,
    client: &Client,
    output: &mut Output,
) -> anyhow::Result<()> {
    match arguments.command {
        GroupCommand::List => list_groups(client, output).await,
        GroupCommand::Describe { group_id } => describe_group(client, &group_id, output)
            .await
            .with_context(|| format!("cannot describe group {group_id}")),
        GroupCommand::ResetOffsets(arguments) => {
            offsets::reset_offsets(client, &arguments, output).await.context("cannot reset offsets")
        }
        GroupCommand::DeleteOffsets(selection) => {
            (offsets::delete_offsets(client, &selection, output).await)
                .context("cannot delete offsets")
        }
        GroupCommand::Drop { group_ids } => {
            for (count, group_id) in group_ids.iter().enumerate() {
                client.delete_group(group_id).await.map_err(explain_error).with_context(|| {
                    format!("cannot drop group {group_id} ({count} of {} dropped)", group_ids.len())
                })?;
            }
            output.print_result(&json!({"dropped": group_ids}), || {
                group_ids.iter().map(|group_id| format!("Dropped group {group_id}.\n")).collect()
            })
        }
    }
}

/// The responses of Kafka's group APIs have no message.
fn explain_error(error: ClientError) -> anyhow::Error {
    use ResponseError::*;
    match error.get_code() {
        Some(GroupIdNotFound) if !error.is_outcome_unknown() => anyhow!(MISSING_GROUP_MESSAGE),
        Some(NonEmptyGroup | UnknownMemberId | GroupSubscribedToTopic) => {
            anyhow!("the group has active members; stop them first")
        }
        _ => error.into(),
    }
}

const MISSING_GROUP_MESSAGE: &str = "no group with members or offsets has that ID";

async fn list_groups(client: &Client, output: &mut Output) -> anyhow::Result<()> {
    let groups = client.list_groups().await?;
    let entries = groups.iter().map(|(group_id, group)| {
        json!({"group_id": group_id, "state": group.state, "protocol": group.protocol})
    });
    output.print_result(&Vec::from_iter(entries), || {
        let rows =
            groups.iter().map(|(id, group)| [id, &group.state, &group.protocol].map(String::clone));
        format_table(["GROUP", "STATE", "PROTOCOL"], rows)
    })
}

async fn describe_group(
    client: &Client,
    group_id: &str,
    output: &mut Output,
) -> anyhow::Result<()> {
    let group = client.describe_group(group_id).await?;
    let offsets = execute_admin!(client, GetGroupLag { group_id: group_id.to_owned() })?;
    // The coordinator does not know a group whose offsets a branch has only copied.
    let copied_group = (!offsets.is_empty()).then(|| GroupDescription {
        state: "Empty".into(),
        assignor: String::new(),
        members: Vec::new(),
    });
    let group = group.or(copied_group).context(MISSING_GROUP_MESSAGE)?;
    let members = group.members.iter().map(|member| {
        json!({
            "member_id": member.member_id,
            "instance_id": member.instance_id,
            "client_id": member.client_id,
            "client_host": member.client_host,
            "partitions": group_partitions(member),
        })
    });
    let result = json!({
        "group_id": group_id,
        "state": group.state,
        "assignor": Some(&group.assignor).filter(|name| !name.is_empty()),
        "members": Vec::from_iter(members),
        "offsets": offsets,
    });
    output.print_result(&result, || format_description(group_id, &group, &offsets))
}

/// The member's sorted partition indexes in each topic.
fn group_partitions(member: &GroupMember) -> BTreeMap<&str, Vec<u32>> {
    let mut indexes_by_topic = BTreeMap::<_, Vec<_>>::new();
    for partition in &member.partitions {
        let indexes = indexes_by_topic.entry(partition.topic.as_str()).or_default();
        indexes.push(partition.partition.cast_unsigned());
    }
    indexes_by_topic.values_mut().for_each(|indexes| indexes.sort_unstable());
    indexes_by_topic
}

/// The lag of an assigned partition is unknown until its first commit.
fn format_total_lag(group: &GroupDescription, offsets: &[PartitionLag]) -> String {
    if offsets.is_empty() {
        return "unknown: no committed offsets".into();
    }
    let committed = BTreeSet::from_iter(offsets.iter().map(|lag| (&*lag.topic, lag.partition)));
    let assigned = group.members.iter().flat_map(|member| &member.partitions);
    let unknown_count = assigned
        .filter(|id| !committed.contains(&(id.topic.as_str(), id.partition.cast_unsigned())))
        .count();
    let total: u64 = offsets.iter().map(|entry| entry.lag).sum();
    match unknown_count {
        0 => total.to_string(),
        _ => format!("at least {total}: no offset for {unknown_count} of the assigned partitions"),
    }
}

fn format_description(
    group_id: &str,
    group: &GroupDescription,
    offsets: &[PartitionLag],
) -> String {
    let mut sections = vec![format_fields([
        ("Group", group_id.to_owned()),
        ("State", group.state.clone()),
        ("Assignor", format_optional(Some(&group.assignor).filter(|name| !name.is_empty()))),
        ("Lag", format_total_lag(group, offsets)),
    ])];
    if !group.members.is_empty() {
        let rows = group.members.iter().map(|member| {
            let topics = group_partitions(member).into_iter();
            let topics =
                topics.map(|(topic, indexes)| format!("{topic}:{}", format_partitions(&indexes)));
            [
                member.member_id.clone(),
                format_optional(member.instance_id.as_ref()),
                member.client_id.clone(),
                member.client_host.clone(),
                Vec::from_iter(topics).join(" "),
            ]
        });
        sections.push(format_table(["MEMBER", "INSTANCE", "CLIENT", "HOST", "PARTITIONS"], rows));
    }
    if !offsets.is_empty() {
        let rows = offsets.iter().map(|entry| {
            let [committed, end] =
                [entry.committed_offset, entry.end_offset].map(|n| n.to_string());
            [
                entry.topic.clone(),
                entry.partition.to_string(),
                committed,
                end,
                entry.lag.to_string(),
            ]
        });
        sections.push(format_table(["TOPIC", "PARTITION", "COMMITTED", "END", "LAG"], rows));
    }
    sections.join("\n")
}
