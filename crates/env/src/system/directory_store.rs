//! Bounds the threads that a directory's requests block. A system call on a hung mount cannot be
//! cancelled, so a request keeps its permit until it returns, also after its caller has timed out.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use tokio::sync::Semaphore;

use super::object_store::UPLOAD_POOL;
use crate::{ObjectStore, WriteReceipt};

/// The three clients of a node stay below the pool's 512 blocking threads.
const MAX_CONCURRENT_REQUESTS: usize = 128;

#[derive(Clone)]
pub(super) struct DirectoryStore {
    store: Arc<dyn ObjectStore>,
    permits: Arc<Semaphore>,
}

impl DirectoryStore {
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        Self { store, permits: Arc::new(Semaphore::new(MAX_CONCURRENT_REQUESTS)) }
    }

    async fn run_request<T: Send + 'static>(
        &self,
        key: &str,
        request: impl for<'a> FnOnce(&'a dyn ObjectStore, &'a str) -> BoxFuture<'a, io::Result<T>>
        + Send
        + 'static,
    ) -> io::Result<T> {
        let (store, key) = (self.store.clone(), key.to_owned());
        let permit = self.permits.clone().acquire_owned().await;
        let task = async move {
            let _permit = permit;
            request(&*store, &key).await
        };
        UPLOAD_POOL.spawn(task).await?
    }
}

#[async_trait]
impl ObjectStore for DirectoryStore {
    async fn write_object(&self, key: &str, parts: Vec<Bytes>) -> io::Result<WriteReceipt> {
        self.run_request(key, |store, key| store.write_object(key, parts)).await
    }

    async fn create_object(&self, key: &str, content: Bytes) -> io::Result<()> {
        self.run_request(key, |store, key| store.create_object(key, content)).await
    }

    async fn replace_object(&self, key: &str, expected: Bytes, content: Bytes) -> io::Result<()> {
        self.run_request(key, |store, key| store.replace_object(key, expected, content)).await
    }

    async fn read_object(&self, key: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        self.run_request(key, |store, key| store.read_object(key, range)).await
    }

    async fn read_length(&self, key: &str) -> io::Result<u64> {
        self.run_request(key, |store, key| store.read_length(key)).await
    }

    async fn delete_object(&self, key: &str) -> io::Result<()> {
        self.run_request(key, |store, key| store.delete_object(key)).await
    }

    fn list_names(&self, directory: &str) -> BoxStream<'static, io::Result<(String, u64)>> {
        let (client, directory) = (self.clone(), directory.to_owned());
        let list = async move {
            let names = client.run_request(&directory, |store, directory| {
                Box::pin(store.list_names(directory).try_collect::<Vec<_>>())
            });
            Ok(stream::iter(names.await?).map(Ok))
        };
        list.try_flatten_stream().boxed()
    }

    async fn list_directories(&self, directory: &str) -> io::Result<Vec<String>> {
        self.run_request(directory, |store, directory| store.list_directories(directory)).await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::runtime::Builder;
    use tokio::task::spawn_blocking;
    use tokio::time::timeout;

    use super::super::object_store::SystemObjectStores;
    use crate::ObjectStores;

    #[tokio::test]
    async fn one_of_concurrent_replacements_succeeds() {
        let directory = tempfile::tempdir().unwrap();
        let url = format!("file://{}", directory.path().display());
        let store = SystemObjectStores.open_store(&url).unwrap();
        store.create_object("owner", "first".into()).await.unwrap();
        for round in 0..20 {
            let expected = store.read_object("owner", None).await.unwrap();
            let replace =
                |index| store.replace_object("owner", expected.clone(), vec![round, index].into());
            let results = futures::future::join_all((0..8).map(replace)).await;
            assert_eq!(results.iter().flatten().count(), 1, "{results:?}");
        }
    }

    /// Opening a FIFO blocks until it has a writer, as any call does on a hung mount.
    #[test]
    fn a_hung_read_blocks_no_thread_of_its_caller() {
        let directory = tempfile::tempdir().unwrap();
        let mut command = std::process::Command::new("mkfifo");
        assert!(command.arg(directory.path().join("object")).status().unwrap().success());
        let url = format!("file://{}", directory.path().display());
        let store = SystemObjectStores.open_store(&url).unwrap();
        let runtime = Builder::new_current_thread().enable_time().max_blocking_threads(1).build();
        let runtime = runtime.unwrap();
        let result = runtime.block_on(async {
            let read = timeout(Duration::from_millis(100), store.read_object("object", None));
            assert!(read.await.is_err());
            timeout(Duration::from_secs(10), spawn_blocking(|| ())).await
        });
        runtime.shutdown_background();
        assert!(result.is_ok(), "the caller's only blocking thread is in use");
    }
}
