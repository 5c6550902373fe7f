//! Keeps the server from answering under an outdated root head, which decides tokens, roles and epochs.

use crate::error::{ApiError, ApiResult};
use crate::revocations::PendingRevocations;
use futures::future::{join_all, select_ok};
use orbital_client::{Client, ClientError, StateSaver};
use orbital_protocol::{Hashed, NodeId, Registry};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    path::PathBuf,
    time::{Duration, Instant, SystemTime},
};
use tokio::time::{sleep, timeout};

const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);
/// After this time without an answer from the request's own center, the other centers are asked too.
const FAILOVER_DELAY: Duration = Duration::from_millis(100);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The sampled certificates change with every entry, so they are saved less often than the head.
const POLL_COUNT_PER_SAVE: u32 = 10;
const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// A longer interval between two ticks means that the process or the machine was paused.
const MAX_TICK_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct HeadTracker {
    client: Client,
    pub saver: StateSaver,
    /// Per center, the start and the result of the last refresh. Requests that wait for the lock share the next one.
    refreshes: BTreeMap<NodeId, tokio::sync::Mutex<Option<Refresh>>>,
    /// The start of the last poll of all centers that any of them answered.
    poll_time: Mutex<Option<Instant>>,
    /// The start of the last refresh or poll that succeeded.
    confirmation_time: Mutex<Option<Instant>>,
    ticks: Mutex<Ticks>,
    revocations: Mutex<PendingRevocations>,
}

struct Refresh {
    start_time: Instant,
    result: ApiResult<()>,
}

struct Ticks {
    /// The monotonic clock stops while the machine is suspended, and the system clock can step back.
    last_times: (Instant, SystemTime),
    resume_time: Instant,
}

impl HeadTracker {
    pub fn new(client: Client, centers: &[NodeId], data_directory: PathBuf) -> Self {
        let now = Instant::now();
        let session = client.get_session();
        Self {
            revocations: Mutex::new(PendingRevocations::open_store(
                data_directory.join("revocations"),
                session.get_context().clone(),
                session.get_head(),
            )),
            saver: StateSaver::new(session.clone(), data_directory),
            client,
            refreshes: centers.iter().map(|center| (*center, Default::default())).collect(),
            poll_time: Mutex::default(),
            confirmation_time: Mutex::default(),
            ticks: Mutex::new(Ticks { last_times: (now, SystemTime::now()), resume_time: now }),
        }
    }

    /// Returns when the process started or last resumed from a pause. Whatever it collected earlier is outdated.
    pub fn detect_resume_time(&self) -> Instant {
        let mut ticks = self.ticks.lock();
        let (monotonic_time, system_time) =
            std::mem::replace(&mut ticks.last_times, (Instant::now(), SystemTime::now()));
        if monotonic_time.elapsed().max(system_time.elapsed().unwrap_or_default()) > MAX_TICK_INTERVAL {
            ticks.resume_time = ticks.last_times.0;
        }
        ticks.resume_time
    }

    /// Returns the time since validators last confirmed the head, or `None` if they never have in this process.
    pub fn get_head_age(&self) -> Option<Duration> {
        self.confirmation_time.lock().map(|time| time.elapsed())
    }

    /// Returns the head's registry without the principals whose revocation is ground-final.
    pub fn get_client_registry(&self) -> Hashed<Registry> {
        self.revocations.lock().get_client_registry(self.client.get_session().get_head())
    }

    /// Takes the head that the validators of `center` have now; if they do not answer, that of another center.
    pub async fn catch_up(&self, center: NodeId) -> ApiResult<()> {
        let arrival_time = Instant::now();
        let mut last_refresh = self.refreshes.get(&center).ok_or(ClientError::UnknownCenter(center))?.lock().await;
        if let Some(refresh) = last_refresh.as_ref().filter(|refresh| refresh.start_time > arrival_time) {
            return refresh.result.clone();
        }
        // A center that has lost its gateway has an old head, so no single center suffices after a start or a pause.
        let has_polled = *self.poll_time.lock() >= Some(self.detect_resume_time());
        let start_time = Instant::now();
        let result = if has_polled { self.refresh_with_failover(center).await } else { self.poll_centers().await };
        last_refresh.insert(Refresh { start_time, result }).result.clone()
    }

    /// Polls all centers forever, and saves the state, so that a restart never makes a revoked key valid.
    pub async fn follow_heads(&self) {
        let detect_pauses = async {
            loop {
                self.detect_resume_time();
                sleep(TICK_INTERVAL).await;
            }
        };
        let poll_and_save = async {
            loop {
                for _ in 0..POLL_COUNT_PER_SAVE {
                    if let Err(error) = self.poll_centers().await {
                        tracing::debug!(?error, "cannot refresh the root head");
                    }
                    self.saver.save_changes().await;
                    sleep(POLL_INTERVAL).await;
                }
                self.saver.save_state().await;
            }
        };
        tokio::join!(detect_pauses, poll_and_save);
    }

    async fn poll_centers(&self) -> ApiResult<()> {
        let start_time = Instant::now();
        let results = join_all(self.refreshes.keys().map(|center| self.poll_center(*center))).await;
        results.into_iter().reduce(Result::or).unwrap_or(Ok(()))?;
        advance_time(&self.poll_time, start_time);
        Ok(())
    }

    async fn poll_center(&self, center: NodeId) -> ApiResult<()> {
        self.refresh_head(center).await?;
        let revocations = limit_refresh(self.client.fetch_revocations(center)).await?;
        // The next write omits the revocations that the head has taken.
        self.saver.save_changes().await;
        self.revocations.lock().add_revocations(self.client.get_session().get_head(), &revocations);
        Ok(())
    }

    async fn refresh_with_failover(&self, first_center: NodeId) -> ApiResult<()> {
        let refresh_after_delay = |center| {
            Box::pin(async move {
                if center != first_center {
                    sleep(FAILOVER_DELAY).await;
                }
                self.refresh_head(center).await
            })
        };
        select_ok(self.refreshes.keys().copied().map(refresh_after_delay)).await.map(drop)
    }

    async fn refresh_head(&self, center: NodeId) -> ApiResult<()> {
        let start_time = Instant::now();
        limit_refresh(self.client.refresh_head_from(center)).await?;
        advance_time(&self.confirmation_time, start_time);
        Ok(())
    }
}

async fn limit_refresh<T>(query: impl Future<Output = Result<T, ClientError>>) -> ApiResult<T> {
    let create_error =
        |_| ApiError::from_temporary_failure("no center confirms the root head, so the server cannot check the token");
    Ok(timeout(REFRESH_TIMEOUT, query).await.map_err(create_error)??)
}

fn advance_time(time: &Mutex<Option<Instant>>, new_time: Instant) {
    let mut time = time.lock();
    *time = Some(new_time).max(*time);
}
