//! Appends with an expected offset.

use forklog_core::TopicId;
use forklog_core::shard::AppendError;
use forklog_kafka::records::ProducerStamp;

use crate::cluster::{Cluster, build_batch};

/// Appends two records, and returns the base offset.
fn append_at(cluster: &mut Cluster, id: TopicId, expected_offset: i64) -> Result<i64, AppendError> {
    let (target, batch) = (cluster.get_target(id), build_batch(&[7, 8], ProducerStamp::NONE));
    let result = cluster.append_at(&target, 0, batch, Some(expected_offset)).unwrap();
    result.map(|appended| appended.base_offset)
}

#[test]
fn appends_only_at_the_end_of_a_topic_or_fork() {
    let (mut cluster, topic_id) = Cluster::with_chunks(1);
    let empty_id = cluster.create_topic("empty", 1);
    let fork_id = cluster.create_fork("fork", topic_id, 0..4);
    for (id, end_offset) in [(topic_id, 10), (empty_id, 0), (fork_id, 4)] {
        for expected_offset in [end_offset - 1, end_offset + 1] {
            let error = AppendError::UnexpectedOffset { expected_offset, end_offset };
            assert_eq!(append_at(&mut cluster, id, expected_offset), Err(error));
        }
        assert_eq!(append_at(&mut cluster, id, end_offset), Ok(end_offset));
        cluster.restart();
        let (expected_offset, end_offset) = (end_offset, end_offset + 2);
        let error = AppendError::UnexpectedOffset { expected_offset, end_offset };
        assert_eq!(append_at(&mut cluster, id, expected_offset), Err(error), "a retry is refused");
        assert_eq!(cluster.read_timestamps(id).len() as i64, end_offset);
    }
}
