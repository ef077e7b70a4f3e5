//! Delays the return of leaderships to a peer that was silent. TCP doubles its retransmission
//! timeout, so a client's request to that peer can stay pending for as long again as the silence.
//! Most clients send it no other request until then: see `journal/decisions/client-failover.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::NodeId;

/// Above the interval of an idle link's frames.
const MIN_SILENCE: Duration = Duration::from_secs(3);
/// Stock clients time a request out after at most twice this.
const MAX_HANDOVER_DELAY: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct PeerSilences {
    /// A peer that closed its connection has none, since it closed those of its clients too.
    last_frame_times: BTreeMap<NodeId, Instant>,
    earliest_handover_times: BTreeMap<NodeId, Instant>,
}

impl PeerSilences {
    pub fn record_frame(&mut self, peer: NodeId, now: Instant) {
        let last_frame_time = self.last_frame_times.insert(peer, now);
        self.end_silence(peer, last_frame_time, now);
    }

    pub fn record_disconnection(&mut self, peer: NodeId, now: Instant) {
        let last_frame_time = self.last_frame_times.remove(&peer);
        self.end_silence(peer, last_frame_time, now);
    }

    fn end_silence(&mut self, peer: NodeId, start_time: Option<Instant>, now: Instant) {
        let silence = now - start_time.unwrap_or(now);
        if silence >= MIN_SILENCE {
            let handover_time = self.earliest_handover_times.entry(peer).or_insert(now);
            *handover_time = (now + silence.min(MAX_HANDOVER_DELAY)).max(*handover_time);
        }
    }

    pub(super) fn allows_handover(&self, peer: NodeId, now: Instant) -> bool {
        self.earliest_handover_times.get(&peer).is_none_or(|&time| time <= now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_silence_on_an_open_connection_delays_the_handover() {
        let start_time = Instant::now();
        let get_time = |elapsed_s| start_time + Duration::from_secs(elapsed_s);
        for (disconnection_s, next_frame_s, expected_handover_s) in
            [(None, 1, 1), (None, 8, 16), (None, 60, 80), (Some(0), 8, 8), (Some(8), 9, 16)]
        {
            let mut silences = PeerSilences::default();
            silences.record_frame(2, start_time);
            if let Some(elapsed_s) = disconnection_s {
                silences.record_disconnection(2, get_time(elapsed_s));
            }
            silences.record_frame(2, get_time(next_frame_s));
            let is_allowed = |&elapsed_s: &u64| silences.allows_handover(2, get_time(elapsed_s));
            assert_eq!((next_frame_s..).find(is_allowed), Some(expected_handover_s));
            assert!(silences.allows_handover(3, get_time(next_frame_s)));
        }
    }
}
