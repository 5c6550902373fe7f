//! [`crate::archive::ObjectStore`] on an S3-compatible server or in a directory.

use crate::archive::{LogArchive, ObjectStore};
use crate::group_member::GroupMember;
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
/// The answers of a server that does not support a condition, or its syntax.
const UNSUPPORTED_STATUSES: [&str; 3] = ["<Code>NotImplemented</Code>", "501 Not Implemented", "400 Bad Request"];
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
    #[error(
        "location {0} is neither a directory path nor s3://BUCKET/PREFIX; a directory of that name needs ./ before it"
    )]
    UnsupportedScheme(String),
    #[error("{0} is not an existing directory")]
    MissingDirectory(String),
    #[error("cannot create {location}: {} is not an existing directory; is its file system mounted?", parent.display())]
    MissingParent { location: String, parent: std::path::PathBuf },
    #[error("{location} is on the file system of {}, which is not mounted", mount_point.display())]
    Unmounted { location: String, mount_point: std::path::PathBuf },
    #[error(
        "{location} is in {}, and no file system is mounted there: mount it, or use the local disk after \
         `orbital store init {location}`",
        directory.display()
    )]
    NoManualMount { location: String, directory: std::path::PathBuf },
    #[error(
        "{location} is on the same file system as {}: mount its own, or use that one after `orbital store init {location}`",
        directory.display()
    )]
    LocalFileSystem { location: String, directory: std::path::PathBuf },
    #[error(
        "{} is on a local disk, and may be an unmounted mount point: mount it, or run `orbital store init {location}`",
        directory.display()
    )]
    PossibleMountPoint { location: String, directory: std::path::PathBuf },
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

/// Opens the bucket `location` with [`RetryPolicy::Extended`] for a writer that must not undo the writes of another such writer.
///
/// A write fails if another client has changed its object since the first read. A server that cannot ensure that is refused.
pub fn open_exclusive_bucket(location: &str) -> Result<Arc<dyn ObjectStore>, OpenError> {
    let store = open_blocking_store(location, RetryPolicy::Extended)?;
    let bucket = store.bucket.clone().ok_or_else(|| OpenError::UnsupportedScheme(location.into()))?;
    let probe = Upload { store: bucket, path: PROBE_NAME.into(), payload: PROBE_NAME.into(), policy: store.policy };
    let e_tag_format = store
        .run_request(async move { probe.find_e_tag_format().await })
        .map_err(|error| OpenError::Unusable { location: location.into(), reason: error.to_string() })?
        .ok_or_else(|| OpenError::UnconditionalWrites(location.into()))?;
    let conditions = Some(WriteConditions { e_tag_format, by_name: Mutex::default() });
    Ok(Arc::new(BlockingStore { conditions, ..store }))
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

/// Performs no I/O, and accepts a directory that does not exist.
pub fn open_group_member(location: &str, policy: RetryPolicy) -> Result<Arc<dyn ObjectStore>, OpenError> {
    if location.contains("://") { open_with_retry_policy(location, policy) } else { Ok(open_directory_store(location)) }
}

/// Returns the objects of `epoch` for a tool, which finds the shards of old entries through the archive itself.
pub fn open_log_archive(objects: Arc<dyn ObjectStore>, epoch: u32) -> LogArchive {
    open_log_archive_in_group(objects, epoch, Vec::new())
}

/// Like [`open_log_archive`]. `locations`, if there are any, are the current ones of the archive's group, in their order.
pub fn open_log_archive_in_group(objects: Arc<dyn ObjectStore>, epoch: u32, locations: Vec<String>) -> LogArchive {
    LogArchive::new(objects, epoch).with_stored_group(open_optional_archive, locations)
}

/// Opens an archive for the reads of a tool that can do without it. They fail if it does not answer.
pub fn open_optional_archive(location: &str) -> io::Result<Arc<dyn ObjectStore>> {
    let objects = open_group_member(location, RetryPolicy::Brief).map_err(io::Error::other)?;
    Ok(Arc::new(GroupMember { objects }))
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
    // The library would delete a single object through `DeleteObjects`, which some servers lack.
    builder = builder.with_disable_bulk_delete(true);
    if std::env::var_os("AWS_TIMEOUT").is_none() {
        builder = builder.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), REQUEST_TIMEOUT);
    }
    let store =
        bypass_proxy_for_cleartext(builder).with_bucket_name(bucket).with_retry(create_retry_config(policy)).build()?;
    Ok(Arc::new(PrefixStore::new(store, Path::parse(prefix)?)))
}

/// Keeps the signed requests and the session token of a plain HTTP endpoint from `http_proxy`. `AWS_PROXY_URL` still applies.
fn bypass_proxy_for_cleartext(builder: AmazonS3Builder) -> AmazonS3Builder {
    let endpoint = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint]
        .iter()
        .find_map(|key| builder.get_config_value(key));
    let has_explicit_proxy = builder.get_config_value(&AmazonS3ConfigKey::Client(ClientConfigKey::ProxyUrl)).is_some();
    match endpoint {
        // The library ignores the proxy variables only if it has a proxy, so it gets one that excludes every host.
        Some(endpoint) if endpoint.to_lowercase().starts_with("http://") && !has_explicit_proxy => {
            builder.with_proxy_url(endpoint).with_proxy_excludes("*,0.0.0.0/0,::/0")
        }
        _ => builder,
    }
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
    /// `None` if writes are unconditional.
    conditions: Option<WriteConditions>,
}

struct WriteConditions {
    e_tag_format: ETagFormat,
    /// The condition for the next write of each object.
    by_name: Mutex<HashMap<String, PutMode>>,
}

/// How a server expects an ETag in `If-Match`. RFC 9110 requires quotes, but Ceph and DigitalOcean Spaces can refuse them.
#[derive(Clone, Copy)]
enum ETagFormat {
    Quoted,
    Unquoted,
}

impl ETagFormat {
    /// A compressing proxy marks the ETag of a read as weak, or appends the encoding.
    fn create_condition(self, e_tag: Option<&str>) -> PutMode {
        let Some(e_tag) = e_tag else { return PutMode::Overwrite };
        let value = e_tag.trim_start_matches("W/").trim_matches('"').trim_end_matches("-gzip");
        let e_tag = match self {
            Self::Quoted => format!("\"{value}\""),
            Self::Unquoted => value.into(),
        };
        PutMode::Update(UpdateVersion { e_tag: Some(e_tag), version: None })
    }
}

impl BlockingStore {
    fn from_directory(location: &str) -> Self {
        Self {
            location: location.trim_end_matches('/').into(),
            bucket: None,
            policy: RetryPolicy::Brief,
            conditions: None,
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
        let object = self.run_request(async move {
            let (object, range) =
                match (store.get_opts(&path, GetOptions::new().with_range(range.clone())).await, range) {
                    (Ok(object), _) => (object, None),
                    (Err(Error::NotFound { .. }), _) => return Ok(None),
                    // Neither a range after the end of a truncated object nor a server that ignores ranges has an error
                    // variant of its own.
                    (Err(_), range @ Some(_)) => (store.get(&path).await?, range),
                    (Err(error), None) => return Err(error),
                };
            let e_tag = object.meta.e_tag.clone();
            let bytes = object.bytes().await?;
            let Some(range) = range else { return Ok(Some((e_tag, bytes.into()))) };
            let [start, end] = [range.start, range.end].map(|offset| bytes.len().min(offset as usize));
            Ok(Some((e_tag, bytes[start..end].to_vec())))
        })?;
        if let Some(WriteConditions { e_tag_format, by_name }) = &self.conditions {
            let condition =
                object.as_ref().map_or(PutMode::Create, |(e_tag, _)| e_tag_format.create_condition(e_tag.as_deref()));
            by_name.lock().entry(name.into()).or_insert(condition);
        }
        Ok(object.map(|(_, bytes)| bytes))
    }

    fn write_object(&self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        let upload =
            Upload { store: self.open_store()?, path: name.into(), payload: bytes.into(), policy: self.policy };
        let Some(&WriteConditions { e_tag_format, ref by_name }) = self.conditions.as_ref() else {
            return self.run_request(async move { upload.put_object(PutMode::Overwrite).await }).map(drop);
        };
        let condition = by_name.lock().get(name).cloned().unwrap_or_default();
        let e_tag = self.run_request(async move { upload.put_conditionally(condition, e_tag_format).await })?;
        by_name.lock().insert(name.into(), e_tag_format.create_condition(e_tag.as_deref()));
        Ok(())
    }

    fn delete_object(&self, name: &str) -> io::Result<()> {
        let store = self.open_store()?;
        let path = Path::from(name);
        self.run_request(async move {
            match store.delete(&path).await {
                Err(Error::NotFound { .. }) => Ok(()),
                Err(error @ Error::PermissionDenied { .. }) => {
                    let source = format!("{error}; a member of an archive group needs s3:DeleteObject").into();
                    Err(Error::Generic { store: "S3", source })
                }
                result => result,
            }
        })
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

    async fn put_conditionally(&self, condition: PutMode, format: ETagFormat) -> Result<Option<String>, Error> {
        let result = self.put_object(condition.clone()).await;
        if !matches!(result, Err(Error::AlreadyExists { .. } | Error::Precondition { .. })) {
            return result;
        }
        let true_condition = match self.store.get(&self.path).await {
            Err(Error::NotFound { .. }) => PutMode::Create,
            result => {
                let object = result?;
                let e_tag = object.meta.e_tag.clone();
                // The retry of a write whose answer was lost fails its condition too.
                if object.bytes().await?.iter().eq(self.payload.iter().flatten()) {
                    return Ok(e_tag);
                }
                format.create_condition(e_tag.as_deref())
            }
        };
        let reason = if condition == true_condition {
            "the server refuses a write whose condition holds; pass --allow-unconditional-writes if no two backups can overlap"
        } else {
            "another process is writing to this location"
        };
        Err(Error::Generic { store: "S3", source: reason.into() })
    }

    /// Creates the object, and returns a format in which the server refuses each false condition and accepts the ETag of
    /// both a read and a write.
    async fn find_e_tag_format(&self) -> Result<Option<ETagFormat>, Error> {
        let Some(mut written_e_tag) = self.put_object(PutMode::Overwrite).await? else { return Ok(None) };
        if self.probe_condition(PutMode::Create).await? != ProbeResult::Refused {
            return Ok(None);
        }
        for format in [ETagFormat::Quoted, ETagFormat::Unquoted] {
            let probe_e_tag = |e_tag: &str| self.probe_condition(format.create_condition(Some(e_tag)));
            if probe_e_tag(&written_e_tag).await? != ProbeResult::Written {
                continue;
            }
            let Some(read_e_tag) = self.store.get(&self.path).await?.meta.e_tag else { return Ok(None) };
            if probe_e_tag(&read_e_tag).await? == ProbeResult::Written
                && probe_e_tag(&"0".repeat(32)).await? == ProbeResult::Refused
            {
                return Ok(Some(format));
            }
            written_e_tag = self.put_object(PutMode::Overwrite).await?.unwrap_or_default();
        }
        Ok(None)
    }

    async fn probe_condition(&self, condition: PutMode) -> Result<ProbeResult, Error> {
        match self.put_object(condition).await {
            Ok(_) => Ok(ProbeResult::Written),
            Err(Error::AlreadyExists { .. } | Error::Precondition { .. }) => Ok(ProbeResult::Refused),
            Err(Error::NotImplemented { .. }) => Ok(ProbeResult::Unsupported),
            Err(error) if UNSUPPORTED_STATUSES.iter().any(|status| error.to_string().contains(status)) => {
                Ok(ProbeResult::Unsupported)
            }
            Err(error) => Err(error),
        }
    }
}

#[derive(PartialEq, Eq)]
enum ProbeResult {
    Written,
    Refused,
    Unsupported,
}

fn is_interrupted_request(error: &Error) -> bool {
    let causes = std::iter::successors(Some(error as &dyn std::error::Error), |cause| cause.source());
    let mut kinds = causes.filter_map(|cause| cause.downcast_ref().map(HttpError::kind));
    kinds.any(|kind| matches!(kind, HttpErrorKind::Interrupted | HttpErrorKind::Timeout))
}
