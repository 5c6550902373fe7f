//! The client's durable submitter, on a runtime of its own.

use crate::{create_value_error, format_json, parse_json};
use orbital_client::{Client, DurableOptions, Outbox, OutboxLimits};
use orbital_config::{ClientProfile, ConfigFile};
use orbital_protocol::NodeId;
use parking_lot::Mutex;
use pyo3::prelude::*;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use tokio::runtime::Runtime;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

pyo3::import_exception!(orbital_ledger.errors, OutboxError);
pyo3::import_exception!(orbital_ledger.errors, OutboxFullError);

const WORKER_THREAD_COUNT: usize = 2;
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

type SharedSubmitter = Arc<orbital_client::DurableSubmitter>;

/// Dropping the runtime ends every task, the last of which syncs and unlocks the outbox.
struct OpenSubmitter {
    submitter: SharedSubmitter,
    client: Client,
    data_directory: PathBuf,
    runtime: Runtime,
}

#[pyclass(frozen)]
pub struct DurableSubmitter(Mutex<Option<OpenSubmitter>>);

#[pymethods]
impl DurableSubmitter {
    #[new]
    fn new(
        python: Python<'_>,
        profile_path: PathBuf,
        outbox_directory: PathBuf,
        center: Option<u16>,
        max_disk_bytes: Option<u64>,
        failover_timeout_s: Option<f64>,
    ) -> PyResult<Self> {
        let mut options = DurableOptions::default();
        if let Some(seconds) = failover_timeout_s {
            options.failover_timeout = convert_seconds("failover_timeout_s", seconds)?;
        }
        if options.failover_timeout.is_zero() {
            return Err(create_value_error("failover_timeout_s is 0, expected a positive number"));
        }
        let mut limits = OutboxLimits::default();
        limits.max_disk_bytes = max_disk_bytes.unwrap_or(limits.max_disk_bytes);
        orbital_config::initialize_logging();
        python.detach(|| {
            let profile = ClientProfile::read_file(&profile_path).map_err(create_value_error)?;
            let center = center.map_or(profile.center, NodeId);
            if !profile.validators.iter().any(|validator| validator.center == center) {
                return Err(create_value_error(format!("the profile has no address for center {center}")));
            }
            let runtime =
                tokio::runtime::Builder::new_multi_thread().worker_threads(WORKER_THREAD_COUNT).enable_all().build()?;
            let context = runtime.enter();
            let client = Client::from_profile(&profile).map_err(create_value_error)?;
            let outbox = Outbox::open_directory(&outbox_directory, limits).map_err(convert_error)?;
            let submitter = Arc::new(client.open_durable_submitter(center, outbox, options));
            drop(context);
            let open = OpenSubmitter { submitter, client, data_directory: profile.data_directory, runtime };
            Ok(Self(Mutex::new(Some(open))))
        })
    }

    fn store_entries(&self, python: Python<'_>, entries_json: &str) -> PyResult<()> {
        let entries = parse_json("entries", entries_json)?;
        let submitter = self.get_submitter()?;
        self.run_operation(python, async move { submitter.store_entries(entries).await })?.map_err(convert_error)
    }

    /// Returns `false` after `timeout_s`.
    fn wait_for_entries(&self, python: Python<'_>, needs_root: bool, timeout_s: Option<f64>) -> PyResult<bool> {
        let submitter = self.get_submitter()?;
        let result = self.run_with_timeout(python, timeout_s, async move {
            match needs_root {
                true => submitter.get_outbox().wait_until_released().await,
                false => submitter.get_outbox().wait_until_acknowledged().await,
            }
        })?;
        Ok(result.transpose().map_err(convert_error)?.is_some())
    }

    fn receive_event(&self, python: Python<'_>, timeout_s: Option<f64>) -> PyResult<Option<String>> {
        let submitter = self.get_submitter()?;
        self.run_with_timeout(python, timeout_s, async move { format_json(&submitter.receive_event().await) })
    }

    fn get_status(&self) -> PyResult<(u64, u64, u64)> {
        let status = self.get_submitter()?.get_outbox().get_status();
        Ok((status.pending_count, status.acknowledged_count, status.disk_bytes))
    }

    fn close_submitter(&self, python: Python<'_>) {
        let Some(open) = self.0.lock().take() else { return };
        python.detach(|| {
            if let Err(error) = open.client.get_session().save_state(&open.data_directory) {
                tracing::warn!(%error, "cannot save the client's state");
            }
            drop(open);
        })
    }
}

impl DurableSubmitter {
    fn get_submitter(&self) -> PyResult<SharedSubmitter> {
        Ok(self.0.lock().as_ref().ok_or_else(create_closed_error)?.submitter.clone())
    }

    /// Returns `None` after `timeout_s`.
    fn run_with_timeout<T: Send + 'static>(
        &self,
        python: Python<'_>,
        timeout_s: Option<f64>,
        operation: impl Future<Output = T> + Send + 'static,
    ) -> PyResult<Option<T>> {
        let duration = timeout_s.map_or(Ok(Duration::MAX), |seconds| convert_seconds("timeout_s", seconds))?;
        self.run_operation(python, async move { timeout(duration, operation).await.ok() })
    }

    /// Blocks the calling thread. Other Python threads and signal handlers run meanwhile, and may close the submitter.
    fn run_operation<T: Send + 'static>(
        &self,
        python: Python<'_>,
        operation: impl Future<Output = T> + Send + 'static,
    ) -> PyResult<T> {
        let (sender, receiver) = mpsc::channel();
        let send_result = async move { sender.send(operation.await) };
        let task = self.0.lock().as_ref().ok_or_else(create_closed_error)?.runtime.spawn(send_result);
        let _task = AbortOnDropHandle::new(task);
        let receiver = Mutex::new(receiver);
        loop {
            match python.detach(|| receiver.lock().recv_timeout(SIGNAL_CHECK_INTERVAL)) {
                Ok(result) => return Ok(result),
                Err(RecvTimeoutError::Timeout) => python.check_signals()?,
                Err(RecvTimeoutError::Disconnected) => return Err(create_closed_error()),
            }
        }
    }
}

fn create_closed_error() -> PyErr {
    create_value_error("the submitter is closed")
}

fn convert_seconds(parameter_name: &str, seconds: f64) -> PyResult<Duration> {
    Duration::try_from_secs_f64(seconds)
        .map_err(|error| create_value_error(format!("invalid {parameter_name}: {error}")))
}

fn convert_error(error: orbital_client::OutboxError) -> PyErr {
    use orbital_client::OutboxError::*;
    match error {
        ControlEntry | EntryTooLarge(_) | BatchTooLarge(_) => create_value_error(error),
        Full => OutboxFullError::new_err(error.to_string()),
        Locked(_) | Storage { .. } => OutboxError::new_err(error.to_string()),
    }
}
