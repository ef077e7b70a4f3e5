//! The timestamps of a deleted batch show whether its producer's new epoch can repeat it.

use std::time::Duration;

use forklog_client::protocol::messages::ProduceRequest;
use forklog_client::protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use forklog_client::{ProducerIdentity, ResponseError};
use forklog_simulator::ClusterSettings;
use futures::future::try_join_all;
use tokio::time::sleep;

use crate::scenario::*;

const LATER_ID: i64 = 1000;

fn check_new_epoch(timestamp_type: &str, is_archived: bool) {
    let mut settings = ClusterSettings::default();
    (settings.node_config.memory_limit_mb, settings.node_config.initial_shard_count) =
        (32, Some(24));
    run_scenario_with(&settings, async |scenario| {
        let change = ("message.timestamp.type".into(), Some(timestamp_type.into()));
        scenario.client.alter_configs(TOPIC, &[change]).await?;
        let partition = &get_partition(TOPIC);
        let producer = scenario.client.init_producer_id().await?;
        // The timestamp of each record is its ID.
        let batch = create_batch(producer, 0, 0..5);
        scenario.append_batch(partition, &batch).await?;
        if is_archived {
            try_join_all((5..500).map(|id| scenario.append_records(TOPIC, id..id + 1))).await?;
            sleep(Duration::from_secs(15)).await;
        }
        scenario.client.delete_records(partition, 5).await?;
        scenario.restart_cluster().await?;

        let connect_leader = async || scenario.connect(scenario.get_roles().await?.0).await;
        let create_record = |producer_epoch, id| {
            create_batch(ProducerIdentity { producer_epoch, ..producer }, 0, id..id + 1)
        };
        let resend = connect_leader().await?.produce(partition, create_record(1, 2)).await;
        assert_eq!(resend.unwrap_err().get_code(), Some(ResponseError::InvalidRecord));
        if is_archived {
            let data = PartitionProduceData::default().with_records(Some(batch));
            let topic = TopicProduceData::default().with_name(create_topic_name(TOPIC));
            let topics = vec![topic.with_partition_data(vec![data])];
            let request = ProduceRequest::default().with_acks(-1).with_topic_data(topics);
            let response = connect_leader().await?.send_with_version(&request, 9, TIMEOUT).await?;
            let retry = &response.responses[0].partition_responses[0];
            assert_eq!((retry.base_offset, retry.log_append_time_ms), (0, -1));
        }
        connect_leader().await?.produce(partition, create_record(2, LATER_ID)).await?;
        Ok(())
    });
}

#[test]
fn new_epoch_follows_a_deleted_batch_with_log_append_time() {
    check_new_epoch("LogAppendTime", false);
}

#[test]
fn new_epoch_follows_a_deleted_batch_of_an_archived_producer() {
    check_new_epoch("CreateTime", true);
    check_new_epoch("LogAppendTime", true);
}
