//! An entry that merges appends has the effect of applying them one by one.

use bytes::Bytes;
use forklog_core::encode;
use forklog_core::shard::{
    AppendItem, BatchEvidence, SessionId, ShardCommand, ShardOutput, encode_with_batches,
    merge_append_entries,
};
use forklog_kafka::records::{ProducerStamp, validate_produced_batch};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::cluster::{Cluster, build_batch};
use crate::replica::Replica;

/// Few producers, epochs and sequences give appends, retries and refusals within one entry.
fn generate_entry(cluster: &Cluster, topic_id: u64, random: &mut StdRng) -> Bytes {
    if random.random_ratio(1, 100) {
        return encode(&ShardCommand::AllocateProducerId {
            time_ms: 1,
            needs_tag: false,
            is_fork_work: false,
        });
    }
    let (mut items, mut evidence, mut batches) = (Vec::new(), Vec::new(), Vec::new());
    for _ in 0..random.random_range(1..4) {
        let stamp = match random.random_range(0..20) {
            0 => ProducerStamp::NONE,
            producer_id => ProducerStamp {
                producer_id,
                producer_epoch: random.random_ratio(1, 50).into(),
                base_sequence: random.random_range(0..6),
            },
        };
        let batch = build_batch(&[1], stamp);
        let source = cluster.get_target(topic_id).get_source(random.random_range(0..2));
        items.push(AppendItem::new(&source, 0, &batch, cluster.catalog.get_map()));
        let session_id = SessionId([random.random_range(0..2); 4]);
        evidence.push(validate_produced_batch(batch.clone()).unwrap().2.map(|content| {
            BatchEvidence { content, session_id, may_skip_sequences: false, stored_digest: None }
        }));
        batches.push(batch);
    }
    let (items, evidence) = (items.into(), evidence.into());
    let command = ShardCommand::ProduceKeepingFirstRecord { append_time_ms: 1, items, evidence };
    encode_with_batches(&command, &batches)
}

#[test]
fn merged_entries_give_the_same_results_and_state() {
    let (cluster, topic_id) = Cluster::with_chunks(0);
    for seed in 0..20 {
        let random = &mut StdRng::seed_from_u64(seed);
        let entries = Vec::from_iter((0..400).map(|_| generate_entry(&cluster, topic_id, random)));
        let (mut separate, mut merged) = (Replica::new(0), Replica::new(0));
        let expected = Vec::from_iter(entries.iter().map(|entry| separate.apply(entry)));
        let (mut outputs, mut entry_count) = (Vec::<ShardOutput>::new(), 0);
        while let remaining @ [first_entry, ..] = &entries[outputs.len()..] {
            entry_count += 1;
            let Some((entry, item_counts)) = merge_append_entries(remaining.iter()) else {
                outputs.push(merged.apply(first_entry));
                continue;
            };
            assert!(entry.len() <= 14 << 10, "a merged entry has {} bytes", entry.len());
            let (output, mut end) = (merged.apply(&entry), 0);
            for item_count in item_counts {
                end += item_count;
                outputs.push(output.select_results(end - item_count..end));
            }
        }
        assert!(entry_count < 40, "seed {seed} has {entry_count} entries");
        assert_eq!(format!("{outputs:?}"), format!("{expected:?}"), "seed {seed}");
        separate.take_checkpoint();
        merged.take_checkpoint();
        assert!(merged.entries == separate.entries, "seed {seed} has different checkpoints");
        assert!(merged.chunks == separate.chunks, "seed {seed} has different segments");
    }
}
