//! How a producer divides its records for one broker into requests.

use std::collections::VecDeque;

use crate::wire::RecordHeader;

const MAX_IN_FLIGHT_COUNT: usize = 5;
const LINGER_US: u64 = 1000;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum RequestPattern {
    /// A request has the waiting records of all partitions
    Java,
    /// A request has the waiting records of one partition
    Librdkafka,
}

#[derive(Default)]
pub struct ProduceQueue {
    /// Each unsent request's first record and payload, oldest first.
    requests: VecDeque<(RecordHeader, Vec<u8>)>,
    in_flight_count: usize,
}

impl ProduceQueue {
    pub fn add_record(&mut self, header: RecordHeader, body: &[u8], pattern: RequestPattern) {
        let index = self.requests.iter().position(|(first, _)| {
            pattern == RequestPattern::Java || first.partition == header.partition
        });
        let index = index.unwrap_or_else(|| {
            self.requests.push_back((header, Vec::new()));
            self.requests.len() - 1
        });
        let (_, payload) = &mut self.requests[index];
        header.encode(payload);
        payload.extend(body);
    }

    /// Returns the oldest request, if its linger time has passed and the window has room.
    pub fn take_request(&mut self, now_us: u64) -> Option<Vec<u8>> {
        let has_room = self.in_flight_count < MAX_IN_FLIGHT_COUNT;
        let (_, payload) = self
            .requests
            .pop_front_if(|(first, _)| has_room && first.scheduled_us + LINGER_US <= now_us)?;
        self.in_flight_count += 1;
        Some(payload)
    }

    pub fn complete_request(&mut self) {
        self.in_flight_count -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the partitions of each request that can be sent at `now_us`.
    fn take_requests(queue: &mut ProduceQueue, now_us: u64) -> Vec<Vec<usize>> {
        let list_partitions = |payload: Vec<u8>| {
            payload
                .chunks(RecordHeader::SIZE)
                .map(|record| RecordHeader::decode(record).partition)
                .collect()
        };
        std::iter::from_fn(|| queue.take_request(now_us)).map(list_partitions).collect()
    }

    fn create_queue(pattern: RequestPattern) -> ProduceQueue {
        let mut queue = ProduceQueue::default();
        for partition in [0, 1, 0, 2, 3, 4, 5, 6] {
            let header = RecordHeader { partition, producer_id: 0, sequence: 0, scheduled_us: 0 };
            queue.add_record(header, &[], pattern);
        }
        queue
    }

    #[test]
    fn java_sends_all_partitions_after_the_linger_time() {
        let mut queue = create_queue(RequestPattern::Java);
        assert!(take_requests(&mut queue, LINGER_US - 1).is_empty());
        assert_eq!(take_requests(&mut queue, LINGER_US), [[0, 1, 0, 2, 3, 4, 5, 6]]);
    }

    #[test]
    fn librdkafka_has_five_requests_of_one_partition_in_flight() {
        let mut queue = create_queue(RequestPattern::Librdkafka);
        assert_eq!(take_requests(&mut queue, LINGER_US), [&[0, 0][..], &[1], &[2], &[3], &[4]]);
        queue.complete_request();
        assert_eq!(take_requests(&mut queue, LINGER_US), [[5]]);
    }
}
