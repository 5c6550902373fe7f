//! [`crate::archive::ObjectStore`] on an S3-compatible server or in a directory.

use crate::{DirectoryLock, archive::ObjectStore};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::client::{HttpError, HttpErrorKind};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    ClientConfigKey, Error, GetOptions, ObjectStoreExt, PutMode, PutPayload, RetryConfig, UpdateVersion,
};
use parking_lot::Mutex;
use std::collections::HashMap;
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
/// The answer of a server without conditional writes.
const UNSUPPORTED_CODE: &str = "<Code>NotImplemented</Code>";
/// An object whose writes show whether a server enforces conditions.
const PROBE_NAME: &str = "conditional-write-probe";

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
    #[error("the server of {0} does not enforce conditional writes")]
    UnconditionalWrites(String),
}

/// Opens `location`: `s3://BUCKET/PREFIX`, configured by the `AWS_*` environment variables, or an existing directory.
pub fn open_object_store(location: &str) -> Result<Arc<dyn ObjectStore>, OpenError> {
    open_with_retry_policy(location, RetryPolicy::Brief)
}

/// Does what [`open_object_store`] does, with `policy` in place of [`RetryPolicy::Brief`].
pub fn open_with_retry_policy(location: &str, policy: RetryPolicy) -> Result<Arc<dyn ObjectStore>, OpenError> {
    Ok(Arc::new(open_blocking_store(location, policy)?))
}

/// Opens `location` with [`RetryPolicy::Extended`] for a writer that must not undo the writes of another such writer.
///
/// A directory is created and locked. In a bucket, a write fails if another client has changed its object since the first read.
/// A server that cannot ensure that is refused.
pub fn open_exclusive_store(location: &str) -> Result<Arc<dyn ObjectStore>, OpenError> {
    let create_error = |reason| OpenError::Unusable { location: location.into(), reason };
    let lock = (!location.contains("://")).then(|| DirectoryLock::acquire(location.as_ref())).transpose();
    let lock = lock.map_err(|error| create_error(error.to_string()))?;
    let exclusion = lock.map_or(Exclusion::ConditionalWrites(Mutex::default()), |_lock| Exclusion::Lock { _lock });
    let store = BlockingStore { exclusion, ..open_blocking_store(location, RetryPolicy::Extended)? };
    if let Some(bucket) = &store.bucket {
        let probe =
            Upload { store: bucket.clone(), path: PROBE_NAME.into(), payload: PROBE_NAME.into(), policy: store.policy };
        let result = store.run_request(async move { probe.are_conditions_enforced().await });
        if !result.map_err(|error| create_error(error.to_string()))? {
            return Err(OpenError::UnconditionalWrites(location.into()));
        }
    }
    Ok(Arc::new(store))
}

fn open_blocking_store(location: &str, policy: RetryPolicy) -> Result<BlockingStore, OpenError> {
    let Some((scheme, bucket_and_prefix)) = location.split_once("://") else {
        if !std::path::Path::new(location).is_dir() {
            return Err(OpenError::MissingDirectory(location.into()));
        }
        return Ok(BlockingStore::from_directory(location));
    };
    if scheme != "s3" {
        return Err(OpenError::UnsupportedScheme(location.into()));
    }
    let bucket = open_bucket(bucket_and_prefix, policy)
        .map_err(|error| OpenError::Unusable { location: location.into(), reason: error.to_string() })?;
    Ok(BlockingStore { bucket: Some(bucket), policy, ..BlockingStore::from_directory(location) })
}

/// Performs no I/O. Each request fails while the directory `location` does not exist.
pub fn open_directory_store(location: &str) -> Arc<dyn ObjectStore> {
    Arc::new(BlockingStore::from_directory(location))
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
    exclusion: Exclusion,
}

enum Exclusion {
    None,
    Lock {
        _lock: DirectoryLock,
    },
    /// The condition for the next write of each object, by name.
    ConditionalWrites(Mutex<HashMap<String, PutMode>>),
}

impl BlockingStore {
    fn from_directory(location: &str) -> Self {
        Self {
            location: location.trim_end_matches('/').into(),
            bucket: None,
            policy: RetryPolicy::Brief,
            exclusion: Exclusion::None,
        }
    }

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
        let (condition, bytes) = self.run_request(async move {
            let (object, range) =
                match (store.get_opts(&path, GetOptions::new().with_range(range.clone())).await, range) {
                    (Ok(object), _) => (object, None),
                    (Err(Error::NotFound { .. }), _) => return Ok((PutMode::Create, None)),
                    // Neither a range after the end of a truncated object nor a server that ignores ranges has an error
                    // variant of its own.
                    (Err(_), range @ Some(_)) => (store.get(&path).await?, range),
                    (Err(error), None) => return Err(error),
                };
            let condition = create_condition(object.meta.e_tag.clone());
            let bytes = object.bytes().await?;
            let Some(range) = range else { return Ok((condition, Some(bytes.into()))) };
            let [start, end] = [range.start, range.end].map(|offset| bytes.len().min(offset as usize));
            Ok((condition, Some(bytes[start..end].to_vec())))
        })?;
        if let Exclusion::ConditionalWrites(conditions) = &self.exclusion {
            conditions.lock().entry(name.into()).or_insert(condition);
        }
        Ok(bytes)
    }

    fn write_object(&self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        let upload =
            Upload { store: self.open_store()?, path: name.into(), payload: bytes.into(), policy: self.policy };
        let Exclusion::ConditionalWrites(conditions) = &self.exclusion else {
            return self.run_request(async move { upload.put_object(PutMode::Overwrite).await }).map(drop);
        };
        let condition = conditions.lock().get(name).cloned().unwrap_or_default();
        let e_tag = self.run_request(async move { upload.put_conditionally(condition).await })?;
        conditions.lock().insert(name.into(), create_condition(e_tag));
        Ok(())
    }
}

struct Upload {
    store: Arc<dyn object_store::ObjectStore>,
    path: Path,
    payload: PutPayload,
    policy: RetryPolicy,
}

impl Upload {
    /// Returns the object's new ETag.
    async fn put_object(&self, condition: PutMode) -> Result<Option<String>, Error> {
        let RetryConfig { mut max_retries, retry_timeout, backoff } = create_retry_config(self.policy);
        let started_at = Instant::now();
        loop {
            let result = self.store.put_opts(&self.path, self.payload.clone(), condition.clone().into()).await;
            let is_stalled = result.as_ref().is_err_and(|error| error.to_string().contains(STALLED_UPLOAD_CODE));
            // The library repeats only unconditional writes after a reset or a timeout.
            let is_interrupted = condition != PutMode::Overwrite && result.as_ref().is_err_and(is_interrupted_request);
            if !(is_stalled || is_interrupted) || max_retries == 0 || started_at.elapsed() >= retry_timeout {
                return Ok(result?.e_tag);
            }
            max_retries -= 1;
            if is_interrupted {
                tokio::time::sleep(backoff.init_backoff).await;
            }
        }
    }

    async fn put_conditionally(&self, condition: PutMode) -> Result<Option<String>, Error> {
        match self.put_object(condition).await {
            Err(Error::AlreadyExists { .. } | Error::Precondition { .. }) => {
                // The retry of a write whose answer was lost fails its condition too.
                let object = self.store.get(&self.path).await?;
                let e_tag = object.meta.e_tag.clone();
                if object.bytes().await?.iter().eq(self.payload.iter().flatten()) {
                    return Ok(e_tag);
                }
                Err(Error::Generic { store: "S3", source: "another process is writing to this location".into() })
            }
            result => result,
        }
    }

    /// Creates the object, and returns whether it has an ETag and a false condition of each kind prevents its write.
    async fn are_conditions_enforced(&self) -> Result<bool, Error> {
        self.put_object(PutMode::Overwrite).await?;
        for condition in [PutMode::Create, create_condition(Some(format!("\"{:032}\"", 0)))] {
            match self.put_object(condition).await {
                Err(Error::AlreadyExists { .. } | Error::Precondition { .. }) => {}
                Ok(_) | Err(Error::NotImplemented { .. }) => return Ok(false),
                Err(error) if error.to_string().contains(UNSUPPORTED_CODE) => return Ok(false),
                Err(error) => return Err(error),
            }
        }
        Ok(self.store.get(&self.path).await?.meta.e_tag.is_some())
    }
}

fn is_interrupted_request(error: &Error) -> bool {
    let causes = std::iter::successors(Some(error as &dyn std::error::Error), |cause| cause.source());
    let mut kinds = causes.filter_map(|cause| cause.downcast_ref().map(HttpError::kind));
    kinds.any(|kind| matches!(kind, HttpErrorKind::Interrupted | HttpErrorKind::Timeout))
}

fn create_condition(e_tag: Option<String>) -> PutMode {
    if e_tag.is_some() { PutMode::Update(UpdateVersion { e_tag, version: None }) } else { PutMode::Overwrite }
}
