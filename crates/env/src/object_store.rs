//! The object store interface: whole objects under one prefix.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;

/// The kind of a store's response that asks for fewer requests.
pub const STORE_THROTTLED: io::ErrorKind = io::ErrorKind::ResourceBusy;

#[derive(Clone, Copy, Debug)]
pub struct WriteReceipt {
    /// The store has confirmed the checksum of the content that it received.
    pub is_verified: bool,
}

pub trait ObjectStores: Send + Sync {
    /// Returns a client of `url` that shares no connection or lock with another. It sends no request.
    fn open_store(&self, url: &str) -> io::Result<Arc<dyn ObjectStore>>;
}

/// Keys are relative to the prefix. A missing object is `NotFound`. A write or a deletion that
/// fails, or whose future is dropped, can still take effect at any later time.
#[async_trait]
pub trait ObjectStore: Send + Sync {
    /// Stores the concatenation of `parts`, atomically and durably.
    async fn write_object(&self, key: &str, parts: Vec<Bytes>) -> io::Result<WriteReceipt>;
    /// Like [`Self::write_object`], but fails with `AlreadyExists` if the key has an object.
    async fn create_object(&self, key: &str, content: Bytes) -> io::Result<()>;
    /// Like [`Self::write_object`], but fails with `AlreadyExists` unless the object is `expected`.
    async fn replace_object(&self, key: &str, expected: Bytes, content: Bytes) -> io::Result<()>;
    /// Reads the non-empty `range`, up to the object's end, or else the whole object.
    async fn read_object(&self, key: &str, range: Option<Range<u64>>) -> io::Result<Bytes>;
    async fn read_length(&self, key: &str) -> io::Result<u64>;
    /// A key without an object is no error.
    async fn delete_object(&self, key: &str) -> io::Result<()>;
    /// Yields the last component of each key under `directory` with its object's length, in any order.
    fn list_names(&self, directory: &str) -> BoxStream<'static, io::Result<(String, u64)>>;
    /// Returns the names of the directories that are directly under `directory`.
    async fn list_directories(&self, directory: &str) -> io::Result<Vec<String>>;
}
