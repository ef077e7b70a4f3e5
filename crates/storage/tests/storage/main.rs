//! Seeded tests of the public API on a simulated disk.

mod blob;
mod checkpoint;
mod chunk_cache;
mod segment;
mod segment_faults;
mod summary_file;
mod support;
mod system_disk;
mod wal;
