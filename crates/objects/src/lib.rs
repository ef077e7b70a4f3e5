//! A node's use of the object store: keys, the ownership of the prefix, verified writes, and reads
//! with read-ahead and with the replicas as a fallback. `docs/operations/object-store.md` describes it.

mod check;
mod chunk;
mod client;
mod fallback;
mod hedging;
mod manifest;
mod marker;
mod metrics;
mod ownership;
mod peer_chunk;
mod range_buffer;
mod read_ahead;
mod read_failures;
mod read_window;
mod reader;
mod service;
mod streams;

pub use self::check::check_store;
pub use self::chunk::{ObjectBuilder, ObjectChunk, check_index, describe_chunk, get_chunk_key};
pub use self::client::StoreClient;
pub use self::fallback::FallbackChunk;
pub use self::ownership::Ownership;
pub use self::peer_chunk::{PeerChunk, PeerReader};
pub use self::read_ahead::{ChunkLocator, get_extent};
pub use self::read_failures::{ReadFailures, ReadPurpose};
pub use self::reader::ObjectReader;
pub use self::service::{MISSING_URL_MESSAGE, ObjectService};
