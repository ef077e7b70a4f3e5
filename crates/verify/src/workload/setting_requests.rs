//! The Kafka requests that change or describe a setting, or delete a group offset.

use forklog_api::{FORK_STOPPED, RETENTION_MS};
use kafka_protocol::messages::create_partitions_request::CreatePartitionsTopic;
use kafka_protocol::messages::offset_delete_request::{
    OffsetDeleteRequestPartition, OffsetDeleteRequestTopic,
};
use kafka_protocol::messages::{
    AlterConfigsRequest, CreatePartitionsRequest, DeleteGroupsRequest, GroupId,
    IncrementalAlterConfigsRequest, OffsetDeleteRequest, alter_configs_request,
    incremental_alter_configs_request,
};

use super::connection::{NodeConnection, Reply};
use super::requests::{TOPIC_RESOURCE_TYPE, check_error, get_first, to_text, to_topic_name};
use super::shared::Topic;
use crate::history::{Request, Response, Setting};

impl NodeConnection {
    pub async fn send_setting(&self, topic: &Topic, request: &Request) -> Reply {
        let error_code = match *request {
            Request::DescribeSetting { setting: Setting::RetentionMs } => {
                let text = self.describe_config(topic, RETENTION_MS).await?;
                return Ok(text.parse().map_or(Response::Corrupt(text), Response::Offset));
            }
            Request::DescribeSetting { setting: Setting::Stopped } => {
                let text = self.describe_config(topic, FORK_STOPPED).await?;
                return Ok(Response::Offset((text == "true").into()));
            }
            Request::AlterSetting { setting: Setting::PartitionCount, value } => {
                self.create_partitions(topic, value as i32).await?
            }
            // The values are arbitrary, so each API gets about half of them.
            Request::AlterSetting { setting: Setting::RetentionMs, value } if value % 2 == 0 => {
                self.replace_configs(topic, value).await?
            }
            Request::AlterSetting { setting: Setting::RetentionMs, value } => {
                self.alter_config(topic, value).await?
            }
            Request::DeleteOffset { ref group, deletes_group: true, .. } => {
                let groups = vec![GroupId(to_text(group))];
                let request = DeleteGroupsRequest::default().with_groups_names(groups);
                get_first(&self.send(request).await?.results)?.error_code
            }
            Request::DeleteOffset { partition, ref group, deletes_group: false } => {
                self.delete_offset(topic, partition, group).await?
            }
            _ => unreachable!("{request:?} is no Kafka request for a setting"),
        };
        check_error(error_code, None, None).map(|()| Response::Done)
    }

    async fn create_partitions(&self, topic: &Topic, partition_count: i32) -> Reply<i16> {
        let entry = CreatePartitionsTopic::default().with_name(to_topic_name(&topic.name));
        let request = CreatePartitionsRequest::default()
            .with_topics(vec![entry.with_count(partition_count).with_assignments(None)])
            .with_timeout_ms(self.get_timeout_ms());
        Ok(get_first(&self.send(request).await?.results)?.error_code)
    }

    async fn replace_configs(&self, topic: &Topic, retention_ms: i64) -> Reply<i16> {
        let config = alter_configs_request::AlterableConfig::default()
            .with_name(to_text(RETENTION_MS))
            .with_value(Some(to_text(&retention_ms.to_string())));
        let resource = alter_configs_request::AlterConfigsResource::default()
            .with_resource_type(TOPIC_RESOURCE_TYPE)
            .with_resource_name(to_text(&topic.name))
            .with_configs(vec![config]);
        let request = AlterConfigsRequest::default().with_resources(vec![resource]);
        Ok(get_first(&self.send(request).await?.responses)?.error_code)
    }

    async fn alter_config(&self, topic: &Topic, retention_ms: i64) -> Reply<i16> {
        let config = incremental_alter_configs_request::AlterableConfig::default()
            .with_name(to_text(RETENTION_MS))
            .with_value(Some(to_text(&retention_ms.to_string())));
        let resource = incremental_alter_configs_request::AlterConfigsResource::default()
            .with_resource_type(TOPIC_RESOURCE_TYPE)
            .with_resource_name(to_text(&topic.name))
            .with_configs(vec![config]);
        let request = IncrementalAlterConfigsRequest::default().with_resources(vec![resource]);
        Ok(get_first(&self.send(request).await?.responses)?.error_code)
    }

    async fn delete_offset(&self, topic: &Topic, partition: i32, group: &str) -> Reply<i16> {
        let partition = OffsetDeleteRequestPartition::default().with_partition_index(partition);
        let entry = OffsetDeleteRequestTopic::default().with_name(to_topic_name(&topic.name));
        let request = OffsetDeleteRequest::default()
            .with_group_id(GroupId(to_text(group)))
            .with_topics(vec![entry.with_partitions(vec![partition])]);
        let response = self.send(request).await?;
        check_error(response.error_code, None, None)?;
        Ok(get_first(&get_first(&response.topics)?.partitions)?.error_code)
    }
}
