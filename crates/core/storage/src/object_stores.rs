//! [`crate::archive::ObjectStore`] on an S3-compatible server or in a directory.

use crate::archive::ObjectStore;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, Error, GetOptions, ObjectStoreExt, PutPayload, RetryConfig};
use std::io;
use std::ops::Range;
use std::sync::{Arc, LazyLock, mpsc};
use std::time::{Duration, Instant};
use tokio::runtime::{Builder, Runtime};

/// A part of 4 MiB fits at 7 kB/s.
const REQUEST_TIMEOUT: &str = "600s";
const INTERACTIVE_TIMEOUT: Duration = Duration::from_secs(10);
/// S3 answers a stalled upload with status 400 and this code, and the library retries no status 400.
const STALLED_UPLOAD_CODE: &str = "<Code>RequestTimeout</Code>";

/// How long requests to an S3 server are retried.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RetryPolicy {
    /// Like `Brief`, and all attempts end after 10 s, for a validator's reads: its client can ask another validator.
    Interactive,
    /// Twice, for a validator's archiver, which retries by itself.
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
    let Some((scheme, bucket_and_prefix)) = location.split_once("://") else {
        if !std::path::Path::new(location).is_dir() {
            return Err(OpenError::MissingDirectory(location.into()));
        }
        return Ok(open_directory_store(location));
    };
    if scheme != "s3" {
        return Err(OpenError::UnsupportedScheme(location.into()));
    }
    let bucket = open_bucket(bucket_and_prefix, policy)
        .map_err(|error| OpenError::Unusable { location: location.into(), reason: error.to_string() })?;
    Ok(Arc::new(BlockingStore { location: location.trim_end_matches('/').into(), bucket: Some(bucket), policy }))
}

/// Performs no I/O. Each request fails while the directory `location` does not exist.
pub fn open_directory_store(location: &str) -> Arc<dyn ObjectStore> {
    Arc::new(BlockingStore {
        location: location.trim_end_matches('/').into(),
        bucket: None,
        policy: RetryPolicy::Brief,
    })
}

fn open_bucket(bucket_and_prefix: &str, policy: RetryPolicy) -> Result<Arc<dyn object_store::ObjectStore>, Error> {
    let (bucket, prefix) = bucket_and_prefix.split_once('/').unwrap_or((bucket_and_prefix, ""));
    // Without explicit credentials the library would query the cloud's instance metadata service.
    let credential_variables = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"];
    if credential_variables.iter().any(|name| std::env::var_os(name).is_none()) {
        return Err(Error::Generic { store: "S3", source: "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY".into() });
    }
    // Object Lock refuses an upload without a checksum.
    let mut builder = AmazonS3Builder::from_env().with_checksum_algorithm(Checksum::SHA256);
    if std::env::var_os("AWS_TIMEOUT").is_none() {
        builder = builder.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), REQUEST_TIMEOUT);
    }
    let store = builder.with_bucket_name(bucket).with_retry(create_retry_config(policy)).build()?;
    Ok(Arc::new(PrefixStore::new(store, Path::parse(prefix)?)))
}

fn create_retry_config(policy: RetryPolicy) -> RetryConfig {
    let mut retry = RetryConfig::default();
    match policy {
        RetryPolicy::Interactive | RetryPolicy::Brief => {
            (retry.max_retries, retry.retry_timeout) = (2, Duration::from_secs(10))
        }
        RetryPolicy::Extended => retry.backoff.init_backoff = Duration::from_secs(1),
    }
    retry
}

struct BlockingStore {
    location: String,
    /// `None` for a directory.
    bucket: Option<Arc<dyn object_store::ObjectStore>>,
    policy: RetryPolicy,
}

impl BlockingStore {
    /// A directory is looked up for each request, because the library would create it again: a missing mount must not
    /// turn into an archive on the local disk.
    fn open_store(&self) -> io::Result<Arc<dyn object_store::ObjectStore>> {
        match &self.bucket {
            Some(bucket) => Ok(bucket.clone()),
            None => Ok(Arc::new(
                LocalFileSystem::new_with_prefix(&self.location).map_err(io::Error::other)?.with_fsync(true),
            )),
        }
    }

    fn run_request<T: Send + 'static>(
        &self,
        request: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> io::Result<T> {
        let timeout = if self.policy == RetryPolicy::Interactive { INTERACTIVE_TIMEOUT } else { Duration::MAX };
        let (sender, receiver) = mpsc::sync_channel(1);
        RUNTIME.spawn(async move { drop(sender.send(tokio::time::timeout(timeout, request).await)) });
        receiver.recv().map_err(io::Error::other)??.map_err(|error| match error {
            // Without `s3:ListBucket`, S3 refuses the read of an absent object.
            Error::PermissionDenied { .. } if self.bucket.is_some() => {
                io::Error::other(format!("{error}; the credentials need s3:GetObject, s3:PutObject and s3:ListBucket"))
            }
            error => io::Error::other(error),
        })
    }
}

impl ObjectStore for BlockingStore {
    fn get_location(&self) -> &str {
        &self.location
    }

    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Option<Vec<u8>>> {
        let store = self.open_store()?;
        let path = Path::from(name);
        self.run_request(async move {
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
        let store = self.open_store()?;
        let path = Path::from(name);
        let payload = PutPayload::from(bytes);
        let RetryConfig { max_retries, retry_timeout, .. } = create_retry_config(self.policy);
        self.run_request(async move {
            let started_at = Instant::now();
            for _ in 0..max_retries {
                match store.put(&path, payload.clone()).await {
                    Err(error)
                        if error.to_string().contains(STALLED_UPLOAD_CODE) && started_at.elapsed() < retry_timeout => {}
                    result => return result.map(drop),
                }
            }
            store.put(&path, payload).await.map(drop)
        })
    }
}
