//! The common clients' mappings from keys to partitions.

/// Returns the partition that Kafka's default partitioner selects for `key`.
///
/// # Panics
/// If `partition_count` is 0.
pub fn select_partition(key: &[u8], partition_count: usize) -> i32 {
    ((hash_murmur2(key) & 0x7fff_ffff) as usize % partition_count) as i32
}

/// Returns the partition that librdkafka's default partitioner selects for a non-empty `key`.
/// librdkafka spreads empty keys over all partitions, and this selects partition 0.
///
/// # Panics
/// If `partition_count` is 0.
pub fn select_crc32_partition(key: &[u8], partition_count: usize) -> i32 {
    (crc_fast::crc32_iso_hdlc(key) as usize % partition_count) as i32
}

/// Returns the partition that sarama's default partitioner selects for `key`.
///
/// # Panics
/// If `partition_count` is 0.
pub fn select_fnv1a_partition(key: &[u8], partition_count: usize) -> i32 {
    const OFFSET_BASIS: u32 = 0x811c_9dc5;
    const PRIME: u32 = 0x0100_0193;
    let hash =
        key.iter().fold(OFFSET_BASIS, |hash, &byte| (hash ^ u32::from(byte)).wrapping_mul(PRIME));
    ((hash as i32).unsigned_abs() as usize % partition_count) as i32
}

/// Stands for `key` between nodes, so its definition is part of the peer protocol.
pub fn compute_key_hash(key: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(key)
}

fn hash_murmur2(key: &[u8]) -> u32 {
    const SEED: u32 = 0x9747_b28c;
    const MULTIPLIER: u32 = 0x5bd1_e995;
    let mut hash = SEED ^ key.len() as u32;
    let (words, remainder) = key.as_chunks::<4>();
    for word in words {
        let word = u32::from_le_bytes(*word).wrapping_mul(MULTIPLIER);
        hash = hash.wrapping_mul(MULTIPLIER) ^ (word ^ word >> 24).wrapping_mul(MULTIPLIER);
    }
    if !remainder.is_empty() {
        let word = remainder.iter().rfold(0, |word, byte| word << 8 | u32::from(*byte));
        hash = (hash ^ word).wrapping_mul(MULTIPLIER);
    }
    hash = (hash ^ hash >> 13).wrapping_mul(MULTIPLIER);
    hash ^ hash >> 15
}

#[cfg(test)]
mod tests {
    use super::{hash_murmur2, select_fnv1a_partition};

    /// What sarama's default partitioner returns for 7 and for 2,000 partitions.
    #[test]
    fn matches_sarama() {
        for (key, expected) in [
            (&b""[..], [2, 1035]),
            (&b"abc"[..], [5, 331]),
            (&b"truck-7"[..], [3, 1112]),
            (&b"truck-49"[..], [3, 1080]),
            (&b"\xff\x00\x80"[..], [2, 802]),
            (&b"a-little-bit-longer-string"[..], [4, 313]),
        ] {
            assert_eq!([7, 2000].map(|count| select_fnv1a_partition(key, count)), expected);
        }
    }

    /// The vectors of Kafka's `UtilsTest.testMurmur2`.
    #[test]
    fn matches_java_client() {
        for (key, expected) in [
            ("21", -973932308),
            ("foobar", -790332482),
            ("a-little-bit-long-string", -985981536),
            ("a-little-bit-longer-string", -1486304829),
            ("lkjh234lh9fiuh90y23oiuhsafujhadof229phr9h19h89h8", -58897971),
            ("abc", 479470107),
        ] {
            assert_eq!(hash_murmur2(key.as_bytes()) as i32, expected, "key {key}");
        }
    }
}
