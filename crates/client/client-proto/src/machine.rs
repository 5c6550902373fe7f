//! The boundary between a client's operations and its driver: timers, background tasks and effects.

use crate::{Client, Connection, GatewayCall};
use event_listener::Event;
use futures::channel::oneshot;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, select_biased};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

/// Returns the driver's monotonic time. Callers start operations on their own threads, between the driver's calls, so
/// the time cannot be a parameter of those calls.
pub type Clock = Arc<dyn Fn() -> Duration + Send + Sync>;

/// The driver's side of one [`Client`].
pub struct ClientMachine {
    pub(crate) clock: Clock,
    pub(crate) scheduler: Arc<Mutex<Scheduler>>,
    /// The monitor, one task per submitter, and the probes for outages.
    pub(crate) tasks: FuturesUnordered<BoxFuture<'static, ()>>,
}

#[derive(Default)]
#[must_use]
pub struct Effects {
    /// The driver dials each, and then carries its messages.
    pub connections: Vec<Connection>,
    pub gateway_calls: Vec<GatewayCall>,
    pub jobs: Vec<Job>,
    /// Every handle of the client has been dropped, so the driver drops the machine. Connections can outlive it.
    pub is_finished: bool,
}

/// Work that verifies too many signatures to run inside [`ClientMachine::poll_effects`].
pub enum Job {
    /// It alternates between short computations and waits for answers.
    Read(BoxFuture<'static, ()>),
    Computation(Box<dyn FnOnce() + Send>),
}

/// What operations have asked of the machine.
#[derive(Default)]
pub(crate) struct Scheduler {
    pub effects: Effects,
    pub new_tasks: Vec<BoxFuture<'static, ()>>,
    /// The key is the deadline and a serial number.
    timers: BTreeMap<(Duration, u64), Waker>,
    timer_count: u64,
    /// The last result of `get_deadline`. A later timer needs no wake-up of the driver.
    driver_deadline: Option<Duration>,
    driver: Option<Waker>,
}

impl ClientMachine {
    /// Adds an operation that [`Self::poll_effects`] advances, for a caller that has no executor.
    pub fn handle_operation(&mut self, operation: impl Future<Output = ()> + Send + 'static) {
        self.tasks.push(operation.boxed());
    }

    /// Resumes the operations whose timers have expired.
    pub fn handle_timeout(&mut self) {
        let last_key = ((self.clock)(), u64::MAX);
        let expired = Vec::from_iter(self.scheduler.lock().timers.extract_if(..=last_key, |_, _| true));
        expired.into_iter().for_each(|(_, waker)| waker.wake());
    }

    /// Advances the background tasks. The driver calls it again, and then [`Self::get_deadline`], once `waker` is woken.
    pub fn poll_effects(&mut self, waker: &Waker) -> Effects {
        {
            let mut scheduler = self.scheduler.lock();
            scheduler.driver = Some(waker.clone());
            self.tasks.extend(scheduler.new_tasks.drain(..));
        }
        while let Poll::Ready(Some(())) = self.tasks.poll_next_unpin(&mut Context::from_waker(waker)) {}
        std::mem::take(&mut self.scheduler.lock().effects)
    }

    /// Returns when the driver must call [`Self::handle_timeout`].
    pub fn get_deadline(&mut self) -> Option<Duration> {
        let mut scheduler = self.scheduler.lock();
        scheduler.driver_deadline = scheduler.timers.keys().next().map(|(deadline, _)| *deadline);
        scheduler.driver_deadline
    }
}

/// Cancels a timer when its operation is dropped.
struct TimerGuard<'a>(&'a Mutex<Scheduler>, Option<(Duration, u64)>);

impl Drop for TimerGuard<'_> {
    fn drop(&mut self) {
        if let Some(key) = self.1 {
            self.0.lock().timers.remove(&key);
        }
    }
}

impl Scheduler {
    /// Applies `update` and wakes the driver.
    pub fn notify_driver(scheduler: &Mutex<Self>, update: impl FnOnce(&mut Self)) {
        let driver = {
            let mut scheduler = scheduler.lock();
            update(&mut scheduler);
            scheduler.driver.take()
        };
        driver.into_iter().for_each(Waker::wake);
    }

    /// `Duration::MAX` never expires.
    pub async fn sleep_until(scheduler: &Mutex<Self>, clock: &Clock, deadline: Duration) {
        if deadline == Duration::MAX {
            return std::future::pending().await;
        }
        let mut guard = TimerGuard(scheduler, None);
        poll_fn(|context| {
            if clock() >= deadline {
                return Poll::Ready(());
            }
            let mut state = scheduler.lock();
            state.timer_count += 1;
            let key = *guard.1.get_or_insert((deadline, state.timer_count));
            state.timers.insert(key, context.waker().clone());
            if state.driver_deadline.is_none_or(|driver_deadline| deadline < driver_deadline) {
                drop(state);
                Self::notify_driver(scheduler, |_| ());
            }
            Poll::Pending
        })
        .await
    }
}

impl Client {
    pub(crate) fn get_time(&self) -> Duration {
        (self.get_session().0.clock)()
    }

    /// Waits on the driver's clock.
    pub fn sleep_for(&self, delay: Duration) -> impl Future<Output = ()> {
        self.sleep_until(self.get_time().saturating_add(delay))
    }

    pub(crate) fn sleep_until(&self, deadline: Duration) -> impl Future<Output = ()> {
        Scheduler::sleep_until(&self.0.scheduler, &self.get_session().0.clock, deadline)
    }

    /// Returns `None` if `operation` has not finished within `timeout`.
    pub(crate) async fn limit_time<T>(&self, timeout: Duration, operation: impl Future<Output = T>) -> Option<T> {
        select_biased! {
            result = operation.fuse() => Some(result),
            () = self.sleep_for(timeout).fuse() => None,
        }
    }

    pub(crate) fn start_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        Scheduler::notify_driver(&self.0.scheduler, |scheduler| scheduler.new_tasks.push(task.boxed()));
    }

    pub(crate) fn add_effect(&self, add: impl FnOnce(&mut Effects)) {
        Scheduler::notify_driver(&self.0.scheduler, |scheduler| add(&mut scheduler.effects));
    }

    pub(crate) async fn run_computation<T: Send + 'static>(&self, compute: impl FnOnce() -> T + Send + 'static) -> T {
        let (sender, result) = oneshot::channel();
        self.add_effect(|effects| effects.jobs.push(Job::Computation(Box::new(|| drop(sender.send(compute()))))));
        match result.await {
            Ok(value) => value,
            // A driver drops a job only while it stops, and then it drops this operation too.
            Err(_) => std::future::pending().await,
        }
    }
}

/// Waits until `condition` holds. Whoever changes it notifies `change`.
pub(crate) async fn wait_until(change: &Event, condition: impl Fn() -> bool) {
    loop {
        let listener = change.listen();
        if condition() {
            return;
        }
        listener.await;
    }
}
