//! The Kafka wire format: v2 record batches ([`records`]), and framing with bounded request
//! decoding ([`wire`]). Message types come from `kafka-protocol`, re-exported as [`protocol`].
//!
//! # Versions without a codec
//!
//! `kafka-protocol` 0.19 follows Kafka 4, which removed the oldest version of several APIs
//! (KIP-896). These versions of Kafka 3.8 can be neither decoded nor encoded:
//!
//! | API | Missing versions |
//! | --- | --- |
//! | Produce | 0 to 2 |
//! | Fetch | 0 to 3 |
//! | OffsetCommit, OffsetForLeaderEpoch, CreateTopics | 0 and 1 |
//! | ListOffsets, OffsetFetch, DeleteTopics, DescribeConfigs | 0 |
//!
//! A server should advertise `Message::VERSIONS.min` as each API's minimum, so that a client that
//! negotiates never picks one of them. Produce is the exception, as in Kafka 4: librdkafka before
//! 2.11.1 compresses only if Produce v0 is advertised, although it sends v3 or later.

pub use kafka_protocol as protocol;
pub use log_epoch::LogEpoch;

mod log_epoch;
pub mod partitioner;
pub mod records;
mod varint;
pub mod wire;
