//! Runs work that blocks its thread.

/// Unlike `block_in_place`, it lets no task continue after its runtime has stopped, when a timer would panic.
pub(crate) async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    join_task(tokio::task::spawn_blocking(work)).await
}

/// Waits for a task that only the stop of the runtime cancels. That stop ends the caller too.
pub(crate) async fn join_task<T>(task: impl Future<Output = Result<T, tokio::task::JoinError>>) -> T {
    match task.await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        Err(_) => std::future::pending().await,
    }
}
