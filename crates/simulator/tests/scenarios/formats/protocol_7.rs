//! State that protocol version 7 has added, which the archives have from release 0.5.

use anyhow::{Result, ensure};
use forklog_client::{ForkOptions, TopicPartition};

use super::content::DataSet;
use crate::scenario::*;
use crate::transactions::{Generation, Producer};

impl DataSet<'_> {
    pub async fn write_protocol_7_content(&self) -> Result<()> {
        let topic = self.create_topic("transfers", 2).await?;
        self.write_refused_batch(&topic).await?;
        self.write_forks_beside_transaction(&topic).await?;
        // Its descriptor has the time up to which the topic has deleted records.
        self.create_fork("after-trim", self.get_fork_options("trimmed"), 60..62).await
    }

    /// The coordinator records the refusal. The producer's successor aborts the transaction.
    async fn write_refused_batch(&self, topic: &str) -> Result<()> {
        let limit = [("max.message.bytes".into(), Some("4096".into()))];
        self.scenario.client.alter_configs(topic, &limit).await?;
        let producer = Producer::start(self.scenario, topic, Generation::Classic).await?;
        let partition = get_partition(topic);
        producer.write_records(&partition, 0..2).await?;
        producer.write_records(&partition, 100..200).await.expect_err("the batch is too large");
        producer.end_transaction(true).await.expect_err("the transaction has lost a batch");
        Ok(())
    }

    /// One descriptor has a cut producer, and the other an excluded transaction.
    async fn write_forks_beside_transaction(&self, topic: &str) -> Result<()> {
        let producer = Producer::start(self.scenario, topic, Generation::Classic).await?;
        for index in 0..2 {
            producer.write_records(&TopicPartition::new(topic, index), 10..12).await?;
        }
        self.append_records("transfers", 20..22).await?;
        self.create_fork("cut", self.get_fork_options("transfers"), 30..32).await?;
        let options =
            ForkOptions { partitions: Some(vec![1]), ..self.get_fork_options("transfers") };
        self.create_fork("narrow", options, 40..42).await?;
        producer.end_transaction(true).await
    }

    pub async fn check_protocol_7_content(&self) -> Result<()> {
        let expected_logs: [(_, &[_]); 3] =
            [("transfers", &[10, 11, 20, 21]), ("cut", &[20, 21, 30, 31]), ("narrow", &[40, 41])];
        for (name, record_ids) in expected_logs {
            self.scenario.check_committed(&self.get_name(name), record_ids.to_vec()).await?;
        }
        self.scenario.check_records(&self.get_name("after-trim"), 60..62).await
    }

    /// Checks the stored time of the deleted records.
    pub async fn check_later_protocol_7_requests(&self) -> Result<()> {
        let options = ForkOptions { timestamp: Some(20), ..self.get_fork_options("after-trim") };
        let creation = self.create_fork("among-deleted", options, 0..0).await;
        let error = creation.expect_err("the timestamp lies among deleted records");
        ensure!(error.to_string().contains("deleted"), "{error}");
        Ok(())
    }
}
