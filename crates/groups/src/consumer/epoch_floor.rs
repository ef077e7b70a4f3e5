//! The epoch at which a shard's new and restored scopes start. A client keeps its member ID when it
//! joins again, so only the epoch distinguishes the commits of its memberships.

/// The floor wraps here, so that each scope has as many epochs of its own left.
const MODULUS: i32 = 1 << 30;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EpochFloor(pub i32);

impl EpochFloor {
    /// Raises the floor to `epoch`, in serial number arithmetic. The epoch 0 is none.
    pub fn record_epoch(&mut self, epoch: i32) {
        if epoch > 0 && (epoch - self.0).rem_euclid(MODULUS) < MODULUS / 2 {
            self.0 = epoch % MODULUS;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn floor_only_rises_until_it_wraps() {
        let mut floor = EpochFloor(MODULUS - 2);
        let floors = [0, MODULUS - 3, MODULUS - 1, MODULUS + 1, MODULUS - 1, 2].map(|epoch| {
            floor.record_epoch(epoch);
            floor.0
        });
        assert_eq!(floors, [MODULUS - 2, MODULUS - 2, MODULUS - 1, 1, 1, 2]);
    }
}
