//! Values at the limits of their types.

use std::time::Duration;

use forklog_api::{PromotionRequest, PromotionStatus};
use forklog_client::{FetchOptions, Producer, ProducerConfig, ProducerRecord};

use crate::scenario::*;

#[test]
fn producer_and_promotion_split_timestamps_whose_delta_overflows() {
    const TIMESTAMPS: [i64; 4] = [-1, i64::MAX, i64::MIN, 5];
    run_scenario(async |scenario| {
        scenario.enable_promotion(TOPIC).await?;
        scenario.create_fork(FORK, TOPIC).await?;
        let config = ProducerConfig { linger: Duration::from_secs(1), ..ProducerConfig::default() };
        let producer = Producer::new(&scenario.client, config);
        for timestamp in TIMESTAMPS {
            producer.send(ProducerRecord::new(FORK, b"value").with_timestamp(timestamp)).await?;
        }
        producer.flush().await?;
        let request = PromotionRequest { name: FORK.into(), ..PromotionRequest::default() };
        assert_eq!(scenario.client.promote_fork(&request).await?.status, PromotionStatus::Promoted);

        let mut timestamps = Vec::new();
        let connection = scenario.connect(scenario.get_roles().await?.0).await?;
        let records = connection.fetch(&get_partition(TOPIC), 0, FetchOptions::default()).await?;
        for batch in records.batches {
            let decoded = batch.decode()?;
            for record in decoded.iter() {
                let timestamp = record?.timestamp;
                assert!(timestamp.checked_sub(decoded.header.base_timestamp).is_some());
                timestamps.push(timestamp);
            }
        }
        assert_eq!(timestamps, TIMESTAMPS);
        Ok(())
    });
}
