//! Divides the blocking threads, so that no kind of read waits behind another.
//!
//! A read first runs without the archive. Only if it needs that, it runs again on a thread for archive reads.

use crate::node::run_blocking;
use orbital_protocol::PrincipalId;
use orbital_storage::bounded_store::MAX_REQUEST_COUNT;
use orbital_storage::local_reads::run_without_archive;
use parking_lot::Mutex;
use std::{collections::HashMap, sync::Arc, time::Duration};
use tokio::sync::Semaphore;

const CLIENT_DISK_THREAD_COUNT: usize = 16;
const CLIENT_ARCHIVE_THREAD_COUNT: usize = 32;
/// Leaves the rest to other principals.
const PRINCIPAL_ARCHIVE_THREAD_COUNT: usize = 24;
const PEER_DISK_THREAD_COUNT: usize = 2;
const PEER_ARCHIVE_THREAD_COUNT: usize = 4;
/// For syncs, and for decoding and verifying the answers of peers.
const OTHER_THREAD_COUNT: usize = 8;
pub(crate) const BLOCKING_THREAD_COUNT: usize = CLIENT_DISK_THREAD_COUNT
    + CLIENT_ARCHIVE_THREAD_COUNT
    + PEER_DISK_THREAD_COUNT
    + PEER_ARCHIVE_THREAD_COUNT
    + OTHER_THREAD_COUNT;
const _: () = assert!(CLIENT_ARCHIVE_THREAD_COUNT + PEER_ARCHIVE_THREAD_COUNT < MAX_REQUEST_COUNT);
/// Below the delay after which a client also asks another validator, so that a queue cannot multiply its own load.
const ARCHIVE_QUEUE_TIMEOUT: Duration = Duration::from_millis(40);

/// The threads for one kind of requester.
pub(crate) struct ReadPool {
    disk_permits: Semaphore,
    archive_permits: Semaphore,
}

pub(crate) struct ReadPools {
    pub clients: ReadPool,
    pub peers: ReadPool,
    principal_permits: Mutex<HashMap<PrincipalId, Arc<Semaphore>>>,
}

impl ReadPool {
    fn new(disk_thread_count: usize, archive_thread_count: usize) -> Self {
        Self { disk_permits: Semaphore::new(disk_thread_count), archive_permits: Semaphore::new(archive_thread_count) }
    }

    /// Returns `None` if `read` needs the archive.
    pub async fn run_local_read<T: Send + 'static>(&self, read: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        let _permit = self.disk_permits.acquire().await.expect("no semaphore is closed");
        run_blocking(|| run_without_archive(read)).await
    }

    /// For a requester that has one read under way, and so may wait for a thread without a timeout.
    pub async fn run_read<T: Send + 'static>(&self, read: impl FnOnce() -> T + Clone + Send + 'static) -> T {
        if let Some(result) = self.run_local_read(read.clone()).await {
            return result;
        }
        let _permit = self.archive_permits.acquire().await.expect("no semaphore is closed");
        run_blocking(read).await
    }
}

impl ReadPools {
    pub fn new() -> Self {
        Self {
            clients: ReadPool::new(CLIENT_DISK_THREAD_COUNT, CLIENT_ARCHIVE_THREAD_COUNT),
            peers: ReadPool::new(PEER_DISK_THREAD_COUNT, PEER_ARCHIVE_THREAD_COUNT),
            principal_permits: Mutex::default(),
        }
    }

    /// Returns `None` if `client` gets no thread within [`ARCHIVE_QUEUE_TIMEOUT`].
    pub async fn run_archive_read<T: Send + 'static>(
        &self,
        client: PrincipalId,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let create_permits = || Arc::new(Semaphore::new(PRINCIPAL_ARCHIVE_THREAD_COUNT));
        let principal_permits = self.principal_permits.lock().entry(client).or_insert_with(create_permits).clone();
        let acquire_permits =
            async { (principal_permits.acquire().await, self.clients.archive_permits.acquire().await) };
        let _permits = tokio::time::timeout(ARCHIVE_QUEUE_TIMEOUT, acquire_permits).await.ok()?;
        Some(run_blocking(read).await)
    }
}
