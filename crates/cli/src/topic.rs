//! `forklog topic`.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use forklog_api::{
    PARTITIONER, Partitioner, RETENTION_BYTES, RETENTION_MS, execute_admin, parse_fork_offsets,
};
use forklog_client::{Client, ResponseError, TopicPartition};
use futures::future::try_join_all;
use serde_json::json;

use crate::deletion::{TopicKind, drop_topics};
use crate::output::{Output, format_list, format_optional, format_table};
use crate::partitions::fetch_offset_ranges;
use crate::values::{parse_assignment, parse_duration_limit_ms, parse_size_limit};

const PAGE_SIZE: u32 = 1000;

#[derive(clap::Args)]
pub struct TopicArguments {
    #[command(subcommand)]
    command: TopicCommand,
}

#[derive(clap::Subcommand)]
enum TopicCommand {
    /// Create a topic
    #[command(
        after_help = "Example:\n  forklog topic create shipments --partitions 12 --retention 1d"
    )]
    Create {
        name: String,
        /// The number of partitions
        #[arg(long = "partitions", value_name = "COUNT", default_value_t = 1)]
        #[arg(value_parser = clap::value_parser!(i32).range(1..))]
        partition_count: i32,
        /// Succeed, and change nothing, if the name exists
        #[arg(long)]
        if_not_exists: bool,
        /// Start at offset 0 even if the name was used before. No client of the old log may still run
        #[arg(long)]
        reuse_name: bool,
        #[command(flatten)]
        configs: ConfigArguments,
    },
    /// List topics, without forks
    #[command(after_help = "Example:\n  forklog topic list")]
    List,
    /// Show a topic's configs, leaders, replicas and offsets
    #[command(after_help = "Example:\n  forklog topic describe shipments")]
    Describe { name: String },
    /// Change a topic's configs
    #[command(
        after_help = "Example:\n  forklog topic alter shipments --retention 6h --reset retention.bytes"
    )]
    Alter {
        name: String,
        #[command(flatten)]
        configs: ConfigArguments,
        /// Restore a config's default; repeatable
        #[arg(long = "reset", value_name = "KEY")]
        reset_keys: Vec<String>,
    },
    /// Raise a topic's partition count; its forks keep theirs
    #[command(after_help = "\
Producers then map keys to other partitions, so a key's records are ordered only from then on.

Example:
  forklog topic add-partitions shipments --total 24")]
    AddPartitions {
        name: String,
        /// The number of partitions afterwards
        #[arg(long = "total", value_name = "COUNT")]
        #[arg(value_parser = clap::value_parser!(i32).range(1..))]
        partition_count: i32,
    },
    /// Drop topics; their forks stay whole
    #[command(alias = "delete")]
    #[command(after_help = "Example:\n  forklog topic drop shipments sensors")]
    Drop {
        #[arg(required = true)]
        names: Vec<String>,
    },
    /// Delete the records before given offsets; forks keep theirs
    #[command(
        after_help = "Example:\n  forklog topic delete-records shipments --before 0:1200,7:88"
    )]
    DeleteRecords {
        name: String,
        /// The new start offsets
        #[arg(long, value_name = "PARTITION:OFFSET,...", value_parser = parse_fork_offsets)]
        before: BTreeMap<u32, i64>,
    },
}

#[derive(clap::Args)]
struct ConfigArguments {
    /// How long records are kept, such as 12h, 7d or unlimited
    #[arg(long, value_name = "DURATION", allow_negative_numbers = true)]
    #[arg(value_parser = parse_duration_limit_ms)]
    retention: Option<i64>,
    /// How much each partition keeps, such as 10GiB or unlimited
    #[arg(long, value_name = "SIZE", allow_negative_numbers = true, value_parser = parse_size_limit)]
    retention_size: Option<i64>,
    /// How its producers map keys: murmur2 (Java, kafka-python), crc32 (librdkafka) or fnv1a (sarama)
    #[arg(long, value_name = "NAME")]
    partitioner: Option<Partitioner>,
    /// Any topic config; repeatable
    #[arg(long = "config", value_name = "KEY=VALUE", value_parser = parse_assignment)]
    configs: Vec<(String, String)>,
}

impl ConfigArguments {
    fn into_configs(mut self) -> Vec<(String, String)> {
        for (key, value) in [(RETENTION_MS, self.retention), (RETENTION_BYTES, self.retention_size)]
        {
            self.configs.extend(value.map(|value| (key.into(), value.to_string())));
        }
        self.configs.extend(self.partitioner.map(|value| (PARTITIONER.into(), value.to_string())));
        self.configs
    }
}

pub async fn run_topic(
    arguments: TopicArguments,
    client: &Client,
    output: &mut Output,
) -> anyhow::Result<()> {
    match arguments.command {
        TopicCommand::Create { name, partition_count, if_not_exists, reuse_name, configs } => {
            let mut configs = configs.into_configs();
            configs.extend(reuse_name.then(|| (forklog_api::NAME_REUSE.into(), true.to_string())));
            let is_created = match client.create_topic(&name, partition_count, &configs).await {
                Err(error)
                    if if_not_exists
                        && error.get_code() == Some(ResponseError::TopicAlreadyExists) =>
                {
                    false
                }
                result => result.map(|_| true).context(format!("cannot create topic {name}"))?,
            };
            output.print_result(&json!({"name": name, "is_created": is_created}), || {
                match is_created {
                    true => format!("Created topic {name}."),
                    false => format!("Topic {name} already exists."),
                }
            })
        }
        TopicCommand::AddPartitions { name, partition_count } => {
            let result = client.create_partitions(&name, partition_count).await;
            // Kafka's API refuses the present count too.
            let code = result.as_ref().err().and_then(|error| error.get_code());
            if code != Some(ResponseError::InvalidPartitions)
                || execute_admin!(client, DescribeTopic { name: name.clone() })?.partition_count
                    != partition_count as u32
            {
                result.context(format!("cannot add partitions to {name}"))?;
            }
            let result = json!({"name": name, "partition_count": partition_count});
            output
                .print_result(&result, || format!("Topic {name} has {partition_count} partitions."))
        }
        TopicCommand::List => list_topics(client, output).await,
        TopicCommand::Describe { name } => {
            describe_topic(client, &name, output).await.context(format!("cannot describe {name}"))
        }
        TopicCommand::Alter { name, configs, reset_keys } => {
            let sets = configs.into_configs().into_iter().map(|(key, value)| (key, Some(value)));
            let changes: Vec<_> =
                sets.chain(reset_keys.into_iter().map(|key| (key, None))).collect();
            ensure!(
                !changes.is_empty(),
                "give --retention, --retention-size, --partitioner, --config or --reset"
            );
            client.alter_configs(&name, &changes).await.context(format!("cannot alter {name}"))?;
            let result = json!({"name": name, "changes": BTreeMap::from_iter(changes)});
            output.print_result(&result, || format!("Altered topic {name}."))
        }
        TopicCommand::Drop { names } => drop_topics(client, names, TopicKind::Topic, output).await,
        TopicCommand::DeleteRecords { name, before } => {
            delete_records(client, &name, before, output)
                .await
                .context(format!("cannot delete records of {name}"))
        }
    }
}

/// Does not use Metadata, which a node answers from its own map without the controller's confirmation.
async fn list_topics(client: &Client, output: &mut Output) -> anyhow::Result<()> {
    let (mut topics, mut after_name) = (Vec::new(), None);
    loop {
        let page = execute_admin!(client, ListTopics { after_name, limit: PAGE_SIZE })?;
        topics.extend(page.topics);
        after_name = page.next_cursor;
        if after_name.is_none() {
            break;
        }
    }
    let counts = topics.iter().map(|topic| (&topic.name, topic.partition_count));
    let entries =
        counts.clone().map(|(name, count)| json!({"name": name, "partition_count": count}));
    output.print_result(&entries.collect::<Vec<_>>(), || {
        format_table(
            ["TOPIC", "PARTITIONS"],
            counts.map(|(name, count)| [name.clone(), count.to_string()]),
        )
    })
}

async fn describe_topic(client: &Client, name: &str, output: &mut Output) -> anyhow::Result<()> {
    let metadata = client.get_topic_metadata(name).await?;
    let configs = client.describe_configs(name).await?;
    // A partition without a leader has no offsets, and is what an operator is looking for.
    let led_partitions: Vec<_> = (0..)
        .zip(&metadata.partitions)
        .filter_map(|(index, partition)| partition.leader.map(|_| index))
        .collect();
    let ranges = fetch_offset_ranges(client, name, &led_partitions).await?;
    let partitions = (0..).zip(&metadata.partitions).map(|(index, partition)| {
        let range = ranges.get(&index);
        (index, partition, range.map(|range| range.start), range.map(|range| range.end))
    });

    let result = json!({
        "name": name,
        "configs": BTreeMap::from_iter(configs.iter().map(|(key, entry)| (key, &entry.value))),
        "partitions": Vec::from_iter(partitions.clone().map(|(index, partition, start, end)| json!({
            "partition": index,
            "leader": partition.leader,
            "replicas": partition.replicas,
            "in_sync_replicas": partition.in_sync_replicas,
            "start_offset": start,
            "end_offset": end,
        }))),
    });
    output.print_result(&result, || {
        let config_rows = configs.iter().map(|(key, entry)| {
            let suffix = if entry.is_default { " (default)" } else { "" };
            [key.clone(), format_optional(entry.value.as_ref()) + suffix]
        });
        let partition_rows = partitions.map(|(index, partition, start, end)| {
            [
                index.to_string(),
                format_optional(partition.leader),
                format_list(&partition.replicas),
                format_list(&partition.in_sync_replicas),
                format_optional(start),
                format_optional(end),
            ]
        });
        let header = ["PARTITION", "LEADER", "REPLICAS", "IN SYNC", "START", "END"];
        format_table(["CONFIG", "VALUE"], config_rows)
            + "\n"
            + &format_table(header, partition_rows)
    })
}

async fn delete_records(
    client: &Client,
    name: &str,
    offsets: BTreeMap<u32, i64>,
    output: &mut Output,
) -> anyhow::Result<()> {
    ensure!(!offsets.is_empty(), "--before names no partition");
    // All offsets are checked first, so that a mistake in one deletes nothing.
    let ranges =
        fetch_offset_ranges(client, name, &Vec::from_iter(offsets.keys().copied())).await?;
    for (partition, offset) in &offsets {
        let end = ranges[partition].end;
        ensure!(*offset <= end, "offset {offset} is after the end of partition {partition}, {end}");
    }
    let deletions = offsets.into_iter().map(|(index, offset)| async move {
        let partition = TopicPartition::new(name, index.try_into()?);
        match client.delete_records(&partition, offset).await {
            // The response has no field for a message.
            Err(error) if error.get_code() == Some(ResponseError::PolicyViolation) => {
                Err(error).context("it is a fork, or its cleanup.policy lacks delete")
            }
            result => anyhow::Ok((index, result?)),
        }
    });
    let start_offsets = BTreeMap::from_iter(try_join_all(deletions).await?);
    output.print_result(&json!({"name": name, "start_offsets": start_offsets}), || {
        let rows =
            start_offsets.iter().map(|(index, start)| [index.to_string(), start.to_string()]);
        format_table(["PARTITION", "START"], rows)
    })
}
