//! Keeps an archive that hangs from holding the threads that call it.

use crate::archive::ObjectStore;
use parking_lot::{Condvar, Mutex, MutexGuard};
use std::io;
use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

/// The most unfinished requests of a store with a timeout, and so the most threads that wait for its answers.
pub const MAX_REQUEST_COUNT: usize = 48;
/// A further request is refused once none of those has succeeded for this part of the timeout.
const PERMIT_TIMEOUT_DIVISOR: u32 = 6;
/// Once no request has succeeded for a whole timeout, each caller waits only this part of it.
const OUTAGE_TIMEOUT_DIVISOR: u32 = 12;

/// Runs each request on a thread of its own. A request goes on after its caller has given up, and its success ends an outage.
pub struct BoundedStore {
    objects: Arc<dyn ObjectStore>,
    timeout: Option<Duration>,
    shared: Arc<SharedState>,
}

#[derive(Default)]
struct SharedState {
    state: Mutex<RequestState>,
    change_signal: Condvar,
}

#[derive(Default)]
struct RequestState {
    request_count: usize,
    /// Since when requests have been unfinished or have failed, with none that succeeded.
    unanswered_since: Option<Instant>,
    is_closed: bool,
}

impl BoundedStore {
    /// Without a `timeout`, any number of callers wait until [`Self::close_store`].
    pub fn new(objects: Arc<dyn ObjectStore>, timeout: Option<Duration>) -> Self {
        Self { objects, timeout, shared: Arc::default() }
    }

    /// Fails every waiting and every later call.
    pub fn close_store(&self) {
        self.shared.state.lock().is_closed = true;
        self.shared.change_signal.notify_all();
    }

    fn run_request<T: Send + 'static>(
        &self,
        timeout_start: Instant,
        request: impl FnOnce(&dyn ObjectStore) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let started_at = Instant::now();
        let mut state = self.shared.state.lock();
        while let Some(timeout) = self.timeout.filter(|_| state.request_count >= MAX_REQUEST_COUNT) {
            let deadline = state.unanswered_since.unwrap_or(started_at) + timeout / PERMIT_TIMEOUT_DIVISOR;
            self.wait_for_change(&mut state, Some(deadline.min(started_at + timeout)))?;
        }
        state.check_open()?;
        let (sender, results) = mpsc::sync_channel(1);
        let objects = self.objects.clone();
        let shared = self.shared.clone();
        std::thread::Builder::new().name("archive-request".into()).spawn(move || {
            let result = request(&*objects);
            let mut state = shared.state.lock();
            state.request_count -= 1;
            if result.is_ok() {
                state.unanswered_since = (state.request_count > 0).then(Instant::now);
            }
            let _abandoned = sender.send(result);
            shared.change_signal.notify_all();
        })?;
        state.request_count += 1;
        state.unanswered_since.get_or_insert_with(Instant::now);
        loop {
            if let Ok(result) = results.try_recv() {
                return result;
            }
            let waiting_since = state.unanswered_since.map_or(timeout_start, |time| time.min(timeout_start));
            let compute_deadline =
                |timeout: Duration| (waiting_since + timeout).max(started_at + timeout / OUTAGE_TIMEOUT_DIVISOR);
            self.wait_for_change(&mut state, self.timeout.map(compute_deadline))?;
        }
    }

    fn wait_for_change(&self, state: &mut MutexGuard<RequestState>, deadline: Option<Instant>) -> io::Result<()> {
        state.check_open()?;
        match deadline {
            Some(deadline) if deadline <= Instant::now() => {
                let message = format!("the archive does not answer; request_count is {}", state.request_count);
                return Err(io::Error::new(io::ErrorKind::TimedOut, message));
            }
            Some(deadline) => drop(self.shared.change_signal.wait_until(state, deadline)),
            None => self.shared.change_signal.wait(state),
        }
        Ok(())
    }
}

impl RequestState {
    fn check_open(&self) -> io::Result<()> {
        if self.is_closed { Err(io::Error::other("the process is stopping")) } else { Ok(()) }
    }
}

impl ObjectStore for BoundedStore {
    fn get_location(&self) -> &str {
        self.objects.get_location()
    }

    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Option<Vec<u8>>> {
        let name = name.to_owned();
        self.run_request(Instant::now(), move |objects| objects.read_object(&name, range))
    }

    fn read_object_since(&self, name: &str, range: Range<u64>, started_at: Instant) -> io::Result<Option<Vec<u8>>> {
        let name = name.to_owned();
        self.run_request(started_at, move |objects| objects.read_object(&name, Some(range)))
    }

    fn write_object(&self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        let name = name.to_owned();
        self.run_request(Instant::now(), move |objects| objects.write_object(&name, bytes))
    }

    fn delete_object(&self, name: &str) -> io::Result<()> {
        let name = name.to_owned();
        self.run_request(Instant::now(), move |objects| objects.delete_object(&name))
    }
}
