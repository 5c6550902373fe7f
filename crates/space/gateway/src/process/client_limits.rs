//! Bounds the client connections that a gateway serves, and those that wait for their turn.

use anyhow::Context;
use orbital_protocol::PrincipalId;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Each may buffer one upload.
const MAX_SERVED_COUNT: usize = 64;
const MAX_SERVED_COUNT_PER_PRINCIPAL: usize = MAX_SERVED_COUNT / 2;
/// Served and waiting connections. Each holds a file descriptor, also after its client has closed it.
const MAX_OPEN_COUNT_PER_PRINCIPAL: usize = 256;

#[derive(Clone)]
struct PrincipalPermits {
    open: Arc<Semaphore>,
    served: Arc<Semaphore>,
}

pub struct ClientLimits {
    wait_timeout: Duration,
    served: Arc<Semaphore>,
    principals: Mutex<BTreeMap<PrincipalId, PrincipalPermits>>,
}

impl ClientLimits {
    pub fn new(wait_timeout: Duration) -> Self {
        Self { wait_timeout, served: Arc::new(Semaphore::new(MAX_SERVED_COUNT)), principals: Mutex::default() }
    }

    /// Returns the permits to hold while a connection of `principal` is served. Fails at once if the principal has too
    /// many connections, and otherwise after `wait_timeout`.
    pub async fn acquire_permits(&self, principal: PrincipalId) -> anyhow::Result<[OwnedSemaphorePermit; 3]> {
        let create_permits = || PrincipalPermits {
            open: Arc::new(Semaphore::new(MAX_OPEN_COUNT_PER_PRINCIPAL)),
            served: Arc::new(Semaphore::new(MAX_SERVED_COUNT_PER_PRINCIPAL)),
        };
        let PrincipalPermits { open, served } =
            self.principals.lock().entry(principal).or_insert_with(create_permits).clone();
        let open_permit = open
            .try_acquire_owned()
            .with_context(|| format!("principal {principal} has {MAX_OPEN_COUNT_PER_PRINCIPAL} connections"))?;
        let acquire_served_permits =
            async { Ok([open_permit, served.acquire_owned().await?, self.served.clone().acquire_owned().await?]) };
        tokio::time::timeout(self.wait_timeout, acquire_served_permits)
            .await
            .with_context(|| format!("principal {principal} got no permit within {:?}", self.wait_timeout))?
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    const PRINCIPAL: PrincipalId = PrincipalId(1);

    async fn acquire_served_share(limits: &ClientLimits) -> Vec<[OwnedSemaphorePermit; 3]> {
        let requests = (0..MAX_SERVED_COUNT_PER_PRINCIPAL).map(|_| limits.acquire_permits(PRINCIPAL));
        futures::future::try_join_all(requests).await.unwrap()
    }

    #[tokio::test]
    async fn refuse_connection_beyond_open_limit_at_once() {
        let limits = ClientLimits::new(Duration::from_secs(3_600));
        let mut served = acquire_served_share(&limits).await;
        let mut waiting = Vec::from_iter(
            (served.len()..MAX_OPEN_COUNT_PER_PRINCIPAL).map(|_| Box::pin(limits.acquire_permits(PRINCIPAL))),
        );
        assert!(waiting.iter_mut().all(|request| request.now_or_never().is_none()));

        let error = limits.acquire_permits(PRINCIPAL).now_or_never().expect("the connection waits").unwrap_err();
        assert!(error.to_string().contains("has 256 connections"), "{error}");
        assert!(limits.acquire_permits(PrincipalId(2)).await.is_ok());
        served.pop();
        assert!(waiting.remove(0).await.is_ok());
    }

    #[tokio::test]
    async fn end_waiting_connection_after_timeout() {
        let limits = ClientLimits::new(Duration::from_millis(10));
        let _served = acquire_served_share(&limits).await;
        let error = limits.acquire_permits(PRINCIPAL).await.unwrap_err();
        assert!(error.to_string().contains("got no permit"), "{error}");
    }
}
