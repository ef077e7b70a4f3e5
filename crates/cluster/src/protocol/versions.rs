//! The protocol versions that introduced requests and entry types.

/// The version that introduced every entry type and peer request that release 0.1 lacks.
pub const RELEASE_0_2_VERSION: u32 = 4;

/// The version that introduced every entry type and peer request that release 0.2 lacks.
pub const RELEASE_0_3_VERSION: u32 = 5;
