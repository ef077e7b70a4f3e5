//! The fork lifecycle with the `rdkafka` crate. `test_fork_lifecycle.py` describes the arguments
//! and the output.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, TopicReplication};
use rdkafka::consumer::{CommitMode, Consumer, StreamConsumer};
use rdkafka::producer::{FutureProducer, FutureRecord};
use rdkafka::{ClientConfig, Message};

const TIMEOUT: Duration = Duration::from_secs(30);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [bootstrap_servers, parent, fork, record_count] = &arguments[..] else {
        bail!("expected BOOTSTRAP_SERVERS PARENT FORK RECORD_COUNT");
    };
    let mut config = ClientConfig::new();
    config.set("bootstrap.servers", bootstrap_servers).set("client.id", "agent-rdkafka");

    let (admin, options): (AdminClient<_>, _) = (config.create()?, AdminOptions::new());
    let topic = NewTopic::new(fork, -1, TopicReplication::Fixed(-1)).set("fork.parent", parent);
    admin.create_topics([&topic], &options).await?.remove(0).map_err(|(_, code)| code)?;

    let producer: FutureProducer = config.clone().set("enable.idempotence", "true").create()?;
    let record = FutureRecord::<(), _>::to(fork).partition(0).payload("what-if");
    producer.send(record, TIMEOUT).await.map_err(|(error, _)| error)?;

    let consumer: StreamConsumer =
        config.set("group.id", "billing").set("auto.offset.reset", "earliest").create()?;
    consumer.subscribe(&[fork])?;
    for _ in 0..record_count.parse()? {
        let message = consumer.recv().await?;
        let value = str::from_utf8(message.payload().unwrap_or_default())?;
        println!("{} {} {value}", message.partition(), message.offset());
    }
    consumer.commit_consumer_state(CommitMode::Sync)?;
    let offsets = consumer.committed(TIMEOUT)?;
    let offset = offsets.find_partition(fork, 0).and_then(|entry| entry.offset().to_raw());
    println!("committed {}", offset.context("partition 0 has no offset")?);
    // librdkafka closes a consumer only after its partition lists are freed.
    drop((offsets, consumer));

    admin.delete_topics(&[fork], &options).await?.remove(0).map_err(|(_, code)| code)?;
    Ok(())
}
