//! A parent between the entries that delete what its split has moved.

use forklog_core::fork::Prefix;
use forklog_core::shard::{
    AppendItem, Log, LogSource, ShardCommand, SplitCommand, encode_with_batches,
};
use forklog_core::{LogId, ShardSplit, encode};
use forklog_kafka::records::ProducerStamp;

use crate::cluster::build_batch;
use crate::replica::Replica;

#[test]
fn retention_skips_a_partly_deleted_log() {
    let mut replica = Replica::new(0);
    // One entry deletes at most 1,024 chunks.
    for partition in [0].into_iter().chain([1; 1100]) {
        let (log_id, batch) =
            (LogId { owner_id: 1, partition }, build_batch(&[0], ProducerStamp::NONE));
        let source = LogSource { log_id, root_id: 1, prefix: Prefix::default(), first_offset: 0 };
        let items =
            [AppendItem::new(&source, 0, &batch, &Default::default())].into_iter().collect();
        let command = ShardCommand::Append { append_time_ms: 10, items };
        replica.apply(&encode_with_batches(&command, &[batch]));
        replica.take_checkpoint();
    }
    let split =
        ShardSplit { child_id: 1, first_partition: 1, last_root_id: 1, ..ShardSplit::default() };
    for command in [SplitCommand::Freeze(split), SplitCommand::Release(split)] {
        replica.apply(&encode(&ShardCommand::Split(command)));
    }
    let shard = &replica.shard;
    let find_start = |&(partition, ref log): &(u32, Log)| {
        (partition, shard.find_start_by_time(LogId { owner_id: 1, partition }, log, 0).start_offset)
    };
    assert!(find_start(&shard.get_logs(1)[1]).1 > 0, "the release has deleted no chunk");
    assert_eq!(Vec::from_iter(shard.iter_unmoved_logs(1).map(find_start)), [(0, 0)]);
}
