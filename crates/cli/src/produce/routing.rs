//! Selects the partitions of the records of `forklog produce`.

use anyhow::{Context, anyhow};
use forklog_api::{Partitioner, execute_admin};
use forklog_client::{Client, Producer};
use forklog_core::catalog::select_key_partition;
use tokio::time::{Instant, timeout};

use super::{DESCRIPTION_TIMEOUT, ProduceArguments};
use crate::partitions::{METADATA_INTERVAL, check_partition_exists};

pub struct RecordRouter<'a> {
    arguments: &'a ProduceArguments,
    client: &'a Client,
    producer: &'a Producer,
    topic_id: u128,
    partition_count: u32,
    metadata_time: Instant,
    /// It is resolved for the first key that needs it, and again for a recreated topic.
    partitioner: Option<Partitioner>,
}

impl<'a> RecordRouter<'a> {
    pub async fn new(
        arguments: &'a ProduceArguments,
        client: &'a Client,
        producer: &'a Producer,
    ) -> anyhow::Result<Self> {
        let metadata = client.get_topic_metadata(&arguments.name).await?;
        Ok(Self {
            arguments,
            client,
            producer,
            topic_id: metadata.topic_id.as_u128(),
            partition_count: metadata.partitions.len() as u32,
            metadata_time: Instant::now(),
            partitioner: None,
        })
    }

    /// `partition` is the record's own. Returns `None` if any partition will do.
    pub async fn select_partition(
        &mut self,
        partition: Option<i32>,
        key: Option<&[u8]>,
    ) -> anyhow::Result<Option<i32>> {
        let name = &self.arguments.name;
        if self.metadata_time.elapsed() >= METADATA_INTERVAL {
            // Without an answer, the known partitions stay in use.
            let refresh = self.client.refresh_topic_metadata(name);
            if let Ok(Ok(metadata)) = timeout(DESCRIPTION_TIMEOUT, refresh).await {
                let topic_id = metadata.topic_id.as_u128();
                if std::mem::replace(&mut self.topic_id, topic_id) != topic_id {
                    self.partitioner = None;
                }
                self.partition_count = self.producer.prepare_topic(name).await? as u32;
            }
            self.metadata_time = Instant::now();
        }
        if let Some(index) = self.arguments.partition.or(partition) {
            if !(0..self.partition_count as i32).contains(&index) {
                check_partition_exists(self.client, name, index).await?;
                self.partition_count = self.producer.prepare_topic(name).await? as u32;
            }
            return Ok(Some(index));
        }
        let Some(key) = key else { return Ok(None) };
        let partitioner = match self.partitioner {
            Some(partitioner) => partitioner,
            None if self.partition_count == 1 => return Ok(Some(0)),
            None => *self.partitioner.insert(self.resolve_partitioner().await?),
        };
        Ok(Some(select_key_partition(partitioner, key, self.partition_count) as i32))
    }

    /// `--partitioner` is compared with the config only if a node returns that in time.
    async fn resolve_partitioner(&self) -> anyhow::Result<Partitioner> {
        let (name, requested) = (&self.arguments.name, self.arguments.partitioner);
        let configs =
            async { execute_admin!(self.client, DescribeAppendConfigs { name: name.clone() }) };
        let configured = match requested {
            Some(_) => timeout(DESCRIPTION_TIMEOUT, configs)
                .await
                .ok()
                .and_then(|configs| configs.ok()?.partitioner),
            None => {
                configs
                    .await
                    .context("cannot read the config partitioner; retry, or pass --partitioner")?
                    .partitioner
            }
        };
        Partitioner::resolve(name, self.partition_count, configured, requested)
            .map_err(|message| anyhow!(message))
    }
}
