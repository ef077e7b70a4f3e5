//! S3 and directories, through the `object_store` crate. `journal/decisions/object-store.md` lists what this
//! relies on.

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    ClientConfigKey, Error, GetOptions, ObjectStoreExt, PutMode, PutPayload, RetryConfig,
    RetryError, UpdateVersion,
};
use tokio::runtime::Handle;

use super::checksum_receipts::{ConfirmedChecksum, ReceiptConnector};
use super::directory_store::DirectoryStore;
use super::runtime::start_pool;
use super::staged_files::{delete_staged_file, list_names_with_staged};
use crate::{ObjectStore, ObjectStores, STORE_THROTTLED, WriteReceipt};

/// The crate's default of 10 retries in 3 minutes would hold a fetch. Callers retry too.
const MAX_RETRY_COUNT: usize = 3;
const RETRY_TIMEOUT: Duration = Duration::from_secs(3);
/// Each caller has a shorter timeout. The crate's default of 30 s would end a large upload before that.
const REQUEST_TIMEOUT: &str = "10m";
/// Too Many Requests, and the status of S3's `SlowDown`.
const THROTTLING_STATUSES: [u16; 2] = [429, 503];

/// A request's signature hashes the whole object without yielding, for tens of milliseconds. It also
/// runs all requests to a directory, so that a hung mount blocks no thread of the node's own disk.
pub(super) static UPLOAD_POOL: LazyLock<Handle> =
    LazyLock::new(|| start_pool("upload", 2, || ()).expect("cannot start the upload threads"));

pub(super) struct SystemObjectStores;

fn open_bucket(bucket: &str) -> io::Result<AmazonS3> {
    // It fails if a provider is installed already.
    #[allow(deprecated, reason = "it lacks only post-quantum key exchange")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let retry = RetryConfig {
        max_retries: MAX_RETRY_COUNT,
        retry_timeout: RETRY_TIMEOUT,
        ..RetryConfig::default()
    };
    let builder = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry);
    // Not every S3 server implements DeleteObjects.
    let builder = builder.with_disable_bulk_delete(true);
    // The signature needs the SHA-256 of the content anyway.
    let builder = builder
        .with_checksum_algorithm(Checksum::SHA256)
        .with_http_connector(ReceiptConnector)
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), REQUEST_TIMEOUT);
    let keys = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
    let is_plaintext = match keys.iter().find_map(|key| builder.get_config_value(key)) {
        Some(endpoint) if endpoint.starts_with("http://") => true,
        Some(endpoint) if !endpoint.starts_with("https://") => {
            let message = format!(
                "AWS_ENDPOINT_URL must start with https:// or http://, but is {endpoint:?}"
            );
            return Err(io::Error::other(message));
        }
        _ => false,
    };
    builder.with_allow_http(is_plaintext).build().map_err(convert_error)
}

impl ObjectStores for SystemObjectStores {
    fn open_store(&self, url: &str) -> io::Result<Arc<dyn ObjectStore>> {
        let parse_prefix = |prefix| Path::parse(prefix).map_err(io::Error::other);
        Ok(match url.split_once("://") {
            Some(("s3", location)) => {
                let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
                let store = open_bucket(bucket)?;
                let store = Arc::new(PrefixStore::new(store, parse_prefix(prefix)?));
                Arc::new(SystemObjectStore(store, None))
            }
            Some(("file", directory)) => {
                let store = LocalFileSystem::new().with_fsync(true);
                let store = Arc::new(PrefixStore::new(store, parse_prefix(directory)?));
                let store = Arc::new(SystemObjectStore(store, Some(directory.into())));
                Arc::new(DirectoryStore::new(store))
            }
            _ => return Err(io::Error::other("expected an s3:// or a file:// URL")),
        })
    }
}

fn convert_error(error: Error) -> io::Error {
    let sources = std::iter::successors(std::error::Error::source(&error), |error| error.source());
    let status = sources.clone().find_map(|source| source.downcast_ref::<RetryError>()?.status());
    let kind = match error {
        _ if status.is_some_and(|status| THROTTLING_STATUSES.contains(&status.as_u16())) => {
            STORE_THROTTLED
        }
        Error::NotFound { .. } => io::ErrorKind::NotFound,
        Error::AlreadyExists { .. } | Error::Precondition { .. } => io::ErrorKind::AlreadyExists,
        Error::PermissionDenied { .. } | Error::Unauthenticated { .. } => {
            io::ErrorKind::PermissionDenied
        }
        _ => io::ErrorKind::Other,
    };
    // The message of a transport error leaves out its cause, such as a refused connection.
    let (message, cause) = (error.to_string(), sources.last().map(ToString::to_string));
    let cause = cause.filter(|cause| !message.contains(cause)).map(|cause| format!(": {cause}"));
    io::Error::new(kind, (message + &cause.unwrap_or_default()).replace('\n', " "))
}

/// NFS grants an exclusive lock only on a file that is open for writing.
async fn lock_file(path: PathBuf) -> io::Result<std::fs::File> {
    let lock = || {
        let file = std::fs::File::options().write(true).open(path)?;
        file.lock().map(|()| file)
    };
    tokio::task::spawn_blocking(lock).await?
}

/// The path is the directory of a `file://` URL.
struct SystemObjectStore(Arc<dyn object_store::ObjectStore>, Option<PathBuf>);

impl SystemObjectStore {
    async fn put_payload(
        &self,
        key: &str,
        payload: PutPayload,
        mode: PutMode,
    ) -> io::Result<WriteReceipt> {
        let (store, path) = (self.0.clone(), Path::from(key));
        let put = async move { store.put_opts(&path, payload, mode.into()).await };
        let (task, result) = put.remote_handle();
        UPLOAD_POOL.spawn(task);
        let extensions = result.await.map_err(convert_error)?.extensions;
        Ok(WriteReceipt { is_verified: extensions.get::<ConfirmedChecksum>().is_some() })
    }
}

#[async_trait]
impl ObjectStore for SystemObjectStore {
    async fn write_object(&self, key: &str, parts: Vec<Bytes>) -> io::Result<WriteReceipt> {
        self.put_payload(key, parts.into_iter().collect(), PutMode::Overwrite).await
    }

    async fn create_object(&self, key: &str, content: Bytes) -> io::Result<()> {
        self.put_payload(key, content.into(), PutMode::Create).await.map(drop)
    }

    async fn replace_object(&self, key: &str, expected: Bytes, content: Bytes) -> io::Result<()> {
        // A waiter gets the lock of a file that is already replaced, and then fails the comparison.
        let _lock = match &self.1 {
            Some(root) => Some(lock_file(root.join(key)).await?),
            None => None,
        };
        let response = self.0.get(&key.into()).await.map_err(convert_error)?;
        let version = UpdateVersion { e_tag: response.meta.e_tag.clone(), version: None };
        if response.bytes().await.map_err(convert_error)? != expected {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        // `LocalFileSystem` does not implement `PutMode::Update`.
        let mode = if self.1.is_some() { PutMode::Overwrite } else { PutMode::Update(version) };
        self.put_payload(key, content.into(), mode).await.map(drop)
    }

    async fn read_object(&self, key: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        let response = self.0.get_opts(&key.into(), GetOptions::new().with_range(range)).await;
        response.map_err(convert_error)?.bytes().await.map_err(convert_error)
    }

    async fn read_length(&self, key: &str) -> io::Result<u64> {
        Ok(self.0.head(&key.into()).await.map_err(convert_error)?.size)
    }

    async fn delete_object(&self, key: &str) -> io::Result<()> {
        if let Some(root) = &self.1 {
            delete_staged_file(root, key).await?;
        }
        match self.0.delete(&key.into()).await {
            Err(Error::NotFound { .. }) => Ok(()),
            result => result.map_err(convert_error),
        }
    }

    fn list_names(&self, directory: &str) -> BoxStream<'static, io::Result<(String, u64)>> {
        if let Some(root) = &self.1 {
            let names = list_names_with_staged(root.join(directory));
            return names.map_ok(|names| stream::iter(names).map(Ok)).try_flatten_stream().boxed();
        }
        let objects = self.0.list(Some(&directory.into())).map_err(convert_error);
        objects
            .map_ok(|object| {
                (object.location.filename().unwrap_or_default().to_owned(), object.size)
            })
            .boxed()
    }

    async fn list_directories(&self, directory: &str) -> io::Result<Vec<String>> {
        let listing = self.0.list_with_delimiter(Some(&directory.into())).await;
        let paths = listing.map_err(convert_error)?.common_prefixes;
        Ok(paths.iter().filter_map(|path| Some(path.filename()?.to_owned())).collect())
    }
}
