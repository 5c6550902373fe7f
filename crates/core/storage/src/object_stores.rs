//! [`crate::archive::ObjectStore`] on an S3-compatible server or in a directory.

use crate::archive::ObjectStore;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, Error, GetOptions, ObjectStoreExt, RetryConfig};
use std::io;
use std::ops::Range;
use std::sync::{Arc, LazyLock, mpsc};
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};

/// A part of 4 MiB fits at 7 kB/s.
const REQUEST_TIMEOUT: &str = "600s";

/// How long requests to an S3 server are retried.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RetryPolicy {
    /// Twice, for a validator: it retries uploads by itself, and a client that reads can ask another validator.
    Brief,
    /// Ten times within 3 minutes, for a tool that fails otherwise.
    Extended,
}

/// Requests run on a runtime of their own, so that a caller may block on any thread.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(1).thread_name("archive").enable_all().build().expect("a runtime with one thread starts")
});

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("archive location {0} is neither a directory path nor s3://BUCKET/PREFIX")]
    UnsupportedScheme(String),
    #[error("{0} is not an existing directory")]
    MissingDirectory(String),
    #[error("cannot open the archive {location}: {reason}")]
    Unusable { location: String, reason: String },
}

/// Opens `location`: `s3://BUCKET/PREFIX`, configured by the `AWS_*` environment variables, or an existing directory.
pub fn open_object_store(location: &str) -> Result<Arc<dyn ObjectStore>, OpenError> {
    open_with_retry_policy(location, RetryPolicy::Brief)
}

/// Does what [`open_object_store`] does, with `policy` in place of [`RetryPolicy::Brief`].
pub fn open_with_retry_policy(location: &str, policy: RetryPolicy) -> Result<Arc<dyn ObjectStore>, OpenError> {
    let result = match location.split_once("://") {
        Some(("s3", bucket_and_prefix)) => open_bucket(bucket_and_prefix, policy),
        Some(_) => return Err(OpenError::UnsupportedScheme(location.into())),
        // The directory is not created: a missing mount must not turn into an archive on the local disk.
        None if !std::path::Path::new(location).is_dir() => return Err(OpenError::MissingDirectory(location.into())),
        None => LocalFileSystem::new_with_prefix(location).map(|store| Arc::new(store.with_fsync(true)) as _),
    };
    let store = result.map_err(|error| OpenError::Unusable { location: location.into(), reason: error.to_string() })?;
    Ok(Arc::new(BlockingStore { location: location.trim_end_matches('/').into(), store }))
}

fn open_bucket(bucket_and_prefix: &str, policy: RetryPolicy) -> Result<Arc<dyn object_store::ObjectStore>, Error> {
    let (bucket, prefix) = bucket_and_prefix.split_once('/').unwrap_or((bucket_and_prefix, ""));
    // Without explicit credentials the library would query the cloud's instance metadata service.
    let credential_variables = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"];
    if credential_variables.iter().any(|name| std::env::var_os(name).is_none()) {
        return Err(Error::Generic { store: "S3", source: "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY".into() });
    }
    let mut retry = RetryConfig::default();
    match policy {
        RetryPolicy::Brief => (retry.max_retries, retry.retry_timeout) = (2, Duration::from_secs(10)),
        RetryPolicy::Extended => retry.backoff.init_backoff = Duration::from_secs(1),
    }
    // Object Lock refuses an upload without a checksum.
    let mut builder = AmazonS3Builder::from_env().with_checksum_algorithm(Checksum::SHA256);
    if std::env::var_os("AWS_TIMEOUT").is_none() {
        builder = builder.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), REQUEST_TIMEOUT);
    }
    let store = builder.with_bucket_name(bucket).with_retry(retry).build()?;
    Ok(Arc::new(PrefixStore::new(store, Path::parse(prefix)?)))
}

struct BlockingStore {
    location: String,
    store: Arc<dyn object_store::ObjectStore>,
}

impl ObjectStore for BlockingStore {
    fn get_location(&self) -> &str {
        &self.location
    }

    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Option<Vec<u8>>> {
        let store = self.store.clone();
        let path = Path::from(name);
        run_request(async move {
            match (store.get_opts(&path, GetOptions::new().with_range(range.clone())).await, range) {
                (Ok(object), _) => Ok(Some(object.bytes().await?.into())),
                (Err(Error::NotFound { .. }), _) => Ok(None),
                // Neither a range after the end of a truncated object nor a server that ignores ranges has an error
                // variant of its own.
                (Err(_), Some(range)) => {
                    let bytes = store.get(&path).await?.bytes().await?;
                    let [start, end] = [range.start, range.end].map(|offset| bytes.len().min(offset as usize));
                    Ok(Some(bytes[start..end].to_vec()))
                }
                (Err(error), None) => Err(error),
            }
        })
    }

    fn write_object(&self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        let store = self.store.clone();
        let path = Path::from(name);
        run_request(async move { store.put(&path, bytes.into()).await.map(drop) })
    }
}

fn run_request<T: Send + 'static>(request: impl Future<Output = Result<T, Error>> + Send + 'static) -> io::Result<T> {
    let (sender, receiver) = mpsc::sync_channel(1);
    RUNTIME.spawn(async move { drop(sender.send(request.await)) });
    receiver.recv().map_err(io::Error::other)?.map_err(io::Error::other)
}
