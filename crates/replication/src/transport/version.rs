//! Negotiation of the peer protocol's version, which lets nodes of two releases form one cluster.

use std::io;

use serde::{Deserialize, Serialize};

/// The protocol versions from `min` to `max`, inclusive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRange {
    pub min: u32,
    pub max: u32,
}

impl VersionRange {
    /// Returns the highest version in both ranges.
    pub(super) fn negotiate(self, peer: Self) -> io::Result<u32> {
        let version = self.max.min(peer.max);
        if version < self.min.max(peer.min) {
            return Err(io::Error::other(format!(
                "the protocol versions {} to {} and {} to {} have none in common; upgrade the \
                 older node",
                self.min, self.max, peer.min, peer.max
            )));
        }
        Ok(version)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_sides_choose_the_highest_common_version() {
        let cases = [
            ((2, 3), (2, 3), Some(3)),
            ((2, 3), (3, 5), Some(3)),
            ((2, 9), (4, 5), Some(5)),
            ((2, 3), (4, 5), None),
            ((2, 3), (3, 2), None),
        ];
        for (first, second, expected) in cases {
            let [first, second] = [first, second].map(|(min, max)| VersionRange { min, max });
            assert_eq!(first.negotiate(second).ok(), expected, "{first:?} and {second:?}");
            assert_eq!(second.negotiate(first).ok(), expected, "{second:?} and {first:?}");
        }
    }
}
