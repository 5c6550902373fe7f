//! Shares a command's forecast between requests. Computing one takes a request to a gateway and 101 simulated trials.

use orbital_client::{CommandStage, EntryLocation};
use orbital_protocol::{CommandId, Hash};
use parking_lot::Mutex;
use std::{collections::HashMap, sync::Arc, time::Duration};
use tokio::{sync::OnceCell, time::Instant};

/// A change of any field makes a forecast obsolete at once.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct ForecastKey {
    pub command: CommandId,
    pub location: EntryLocation,
    pub stage: CommandStage,
    pub plan: Hash,
}

type ForecastCell<Forecast> = Arc<OnceCell<Forecast>>;

pub(crate) struct ForecastCache<Forecast> {
    max_age: Duration,
    /// The forecasts since that instant. All are discarded together, which also bounds their number.
    forecasts: Mutex<(Instant, HashMap<ForecastKey, ForecastCell<Forecast>>)>,
}

impl<Forecast: Copy> ForecastCache<Forecast> {
    pub fn new(max_age: Duration) -> Self {
        Self { max_age, forecasts: Mutex::new((Instant::now(), HashMap::new())) }
    }

    /// Concurrent callers share one `compute_forecast`. A result of `None` is not kept.
    pub async fn get_forecast(
        &self,
        key: ForecastKey,
        compute_forecast: impl Future<Output = Option<Forecast>>,
    ) -> Option<Forecast> {
        self.try_get_forecast(key, async { compute_forecast.await.ok_or(()) }).await.ok()
    }

    /// Does the same for a computation that can fail. An error is not kept.
    pub async fn try_get_forecast<Error>(
        &self,
        key: ForecastKey,
        compute_forecast: impl Future<Output = Result<Forecast, Error>>,
    ) -> Result<Forecast, Error> {
        let cell = {
            let mut forecasts = self.forecasts.lock();
            if forecasts.0.elapsed() >= self.max_age {
                *forecasts = (Instant::now(), HashMap::new());
            }
            Arc::clone(forecasts.1.entry(key).or_default())
        };
        cell.get_or_try_init(|| compute_forecast).await.copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_fixtures::TestFleet;
    use orbital_forecast::{Estimate, Forecast};
    use orbital_protocol::MissionTime;

    fn create_forecast(time_ms: u64) -> Option<Forecast> {
        let estimate = Estimate { expected: Some(MissionTime(time_ms)), late: None };
        Some(Forecast {
            root_final: estimate,
            uplinked: estimate,
            executed: estimate,
            on_time_probability: 1.0,
            warning: None,
            awaited: None,
        })
    }

    #[tokio::test]
    async fn reuse_forecast_until_stage_changes_or_it_expires() {
        let [cache, expiring_cache] = &[Duration::MAX, Duration::ZERO].map(ForecastCache::new);
        let get_forecast = async |cache: &ForecastCache<Forecast>, stage, forecast| {
            let location = EntryLocation { log: TestFleet::LOG, index: 0 };
            let plan = Hash::compute(b"plan");
            cache
                .get_forecast(ForecastKey { command: Default::default(), location, stage, plan }, async move {
                    tokio::task::yield_now().await;
                    forecast
                })
                .await
        };
        let [first, second] = [1, 2].map(create_forecast);
        assert_eq!(get_forecast(cache, CommandStage::AwaitingRoot, None).await, None);
        let concurrent = [first, second].map(|forecast| get_forecast(cache, CommandStage::AwaitingRoot, forecast));
        assert_eq!(futures::future::join_all(concurrent).await, [first; 2]);
        assert_eq!(get_forecast(cache, CommandStage::AwaitingRoot, second).await, first);
        assert_eq!(get_forecast(cache, CommandStage::Uplinked, second).await, second);
        for forecast in [first, second] {
            assert_eq!(get_forecast(expiring_cache, CommandStage::AwaitingRoot, forecast).await, forecast);
        }
    }
}
