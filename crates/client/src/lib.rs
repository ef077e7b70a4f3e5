//! A Kafka client on [`forklog_env::Environment`], so that the simulator can run it. Apart from
//! [`Client::execute_admin`], it uses only the public Kafka protocol.
//!
//! | Layer | Use |
//! | --- | --- |
//! | [`Connection`] | Pipelined requests to one node, one attempt each. |
//! | [`Client`] | Metadata, shared connections, and administration with retries. |
//! | [`Producer`] | Batched, idempotent appends. |
//! | [`Consumer`] | Reads of assigned partitions. |
//! | [`GroupConsumer`] | Reads as a member of a consumer group. |
//!
//! ```no_run
//! use forklog_client::*;
//!
//! # async fn run() -> Result<(), Box<dyn std::error::Error>> {
//! let environment = forklog_env::system::create_client_environment();
//! let client = Client::new(environment, ClientConfig::new("127.0.0.1:9092", "agent-1"));
//! client.create_fork("what-if", &ForkOptions::new("shipments")).await?;
//!
//! let producer = Producer::new(&client, ProducerConfig::default());
//! let delivery = producer.send(ProducerRecord::new("what-if", b"rerouted").with_partition(0)).await?;
//! let offset = delivery.await?;
//!
//! let assignment = Assignment::new(TopicPartition::new("what-if", 0), StartOffset::Earliest);
//! let assignments = vec![assignment.with_end_offset(offset + 1)];
//! let mut consumer = Consumer::new(&client, ConsumerConfig::default(), assignments);
//! while let Some(records) = consumer.receive().await {
//!     records?.for_each_record(|record| println!("{}: {:?}", record.offset, record.value))?;
//! }
//! # Ok(())
//! # }
//! ```
//!
//! It has no transactions, and does not notice partitions added to a topic.

mod client;
mod config;
mod connection;
mod consumer;
mod credentials;
mod error;
mod group;
mod producer;
mod topic_partition;

pub use client::{
    Client, ClusterMetadata, ConfigEntry, ForkOptions, GroupDescription, GroupListing, GroupMember,
    OffsetSnapshot, PartitionMetadata, TopicMetadata,
};
pub use config::ClientConfig;
pub use connection::{
    Connection, FetchOptions, FetchedRecords, ListedOffset, OffsetQuery, ProducerIdentity,
};
pub use consumer::{Assignment, Consumer, ConsumerConfig, ConsumerError, StartOffset};
pub use credentials::{
    CA_FILE_VARIABLE, CredentialArguments, Credentials, TOKEN_FILE_VARIABLE, TOKEN_VARIABLE,
};
pub use error::{ClientError, Result, check_error_code};
pub use forklog_kafka::protocol::{self, ResponseError};
pub use forklog_kafka::records::{
    BatchBuilder, Compression, ProducerStamp, Record, RecordHeader, StoredBatch,
};
pub use forklog_security::sasl::{ClientLogin, Mechanism};
pub use forklog_security::{ClientTls, generate_password};
pub use group::{GroupConfig, GroupConsumer};
pub use producer::{
    BatchReport, Delivery, DeliveryCallback, Producer, ProducerConfig, ProducerRecord,
    select_partition,
};
pub use topic_partition::TopicPartition;
