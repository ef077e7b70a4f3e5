//! A deterministic implementation of [`forklog_env`]: many hosts on one thread, in virtual time,
//! with every random choice drawn from one seed.
//!
//! ```
//! use std::path::Path;
//!
//! use forklog_env::{read_file, replace_file};
//!
//! forklog_simenv::run_test(7, async |simulation| {
//!     let host = simulation.add_host("node-1");
//!     let disk = host.start_process().disk;
//!     disk.create_directory(Path::new("/data")).await.unwrap();
//!     replace_file(&*disk, Path::new("/data/state"), "synced".into()).await.unwrap();
//!
//!     host.cut_power();
//!
//!     let disk = host.start_process().disk;
//!     assert_eq!(read_file(&*disk, Path::new("/data/state")).await.unwrap().unwrap(), "synced");
//! });
//! ```

mod context;
mod disk;
mod host;
mod network;
mod object_store;
mod process;
mod simulation;

pub use context::Latency;
pub use disk::{DEFAULT_CAPACITY_BYTES, DiskImage, INJECTED_SYNC_ERROR, SimulatedDisk};
pub use host::Host;
pub use network::{FrameFaults, NetworkProfile, SimulatedNetwork};
pub use object_store::{ObjectStoreCounts, ObjectStoreFaults, SimulatedObjectStore};
pub use process::SchedulingProfile;
pub use simulation::{Simulation, SimulationPanic, run_simulation, run_test};
