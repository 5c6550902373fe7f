//! Writes an output stream from a thread of its own, so that a reader that stops reading does not stop the process.

use std::collections::VecDeque;
use std::io::Write;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

const MAX_QUEUED_COUNT: usize = 65_536;
/// How long the caller waits for a write. While that write is unfinished, it waits for no later one.
const WRITE_TIMEOUT: Duration = Duration::from_millis(100);

enum QueuedOutput {
    Text(Vec<u8>),
    Gap { line_count: u64 },
}

/// Each write must consist of whole lines. Clones share the queue.
#[derive(Clone, Default)]
pub struct OutputQueue {
    /// The first item stays until it is written.
    items: Arc<Mutex<VecDeque<QueuedOutput>>>,
    changed: Arc<Condvar>,
}

impl OutputQueue {
    /// `format_gap` returns the line that replaces a number of lines for which the queue had no capacity.
    pub fn start_writer(
        mut output: impl Write + Send + 'static,
        format_gap: impl Fn(u64) -> String + Send + 'static,
    ) -> Self {
        let queue = Self::default();
        let reader = queue.clone();
        std::thread::spawn(move || {
            loop {
                let text = match reader.take_first_item() {
                    QueuedOutput::Text(text) => text,
                    QueuedOutput::Gap { line_count } => format!("{}\n", format_gap(line_count)).into(),
                };
                let _output_is_closed = output.write_all(&text).and_then(|()| output.flush());
                reader.lock_items().pop_front();
                reader.changed.notify_all();
            }
        });
        queue
    }

    pub fn push_text(&self, text: Vec<u8>) {
        let mut items = self.lock_items();
        let queued_count = items.len();
        match items.back_mut() {
            _ if queued_count < MAX_QUEUED_COUNT => items.push_back(QueuedOutput::Text(text)),
            Some(QueuedOutput::Gap { line_count }) => *line_count += 1,
            _ => items.push_back(QueuedOutput::Gap { line_count: 1 }),
        }
        drop(items);
        if queued_count == 0 {
            self.changed.notify_all();
            self.wait_until_written(WRITE_TIMEOUT);
        }
    }

    /// Returns whether everything was written within `timeout`.
    pub fn wait_until_written(&self, timeout: Duration) -> bool {
        let result = self.changed.wait_timeout_while(self.lock_items(), timeout, |items| !items.is_empty());
        result.is_ok_and(|(items, _)| items.is_empty())
    }

    fn take_first_item(&self) -> QueuedOutput {
        let items = self.changed.wait_while(self.lock_items(), |items| items.is_empty());
        std::mem::replace(&mut items.expect("no holder of the lock panics")[0], QueuedOutput::Text(Vec::new()))
    }

    fn lock_items(&self) -> MutexGuard<'_, VecDeque<QueuedOutput>> {
        self.items.lock().expect("no holder of the lock panics")
    }
}

impl Write for OutputQueue {
    fn write(&mut self, text: &[u8]) -> std::io::Result<usize> {
        self.push_text(text.to_vec());
        Ok(text.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::{BufRead, BufReader};

    #[test]
    fn count_lines_that_exceed_the_queue_of_a_blocked_output() {
        let (reader, writer) = std::io::pipe().unwrap();
        let queue = OutputQueue::start_writer(writer, |line_count| format!("gap {line_count}"));
        // The first line exceeds the capacity of the pipe.
        queue.push_text(format!("{}\n", "x".repeat(2 << 20)).into());
        (1..MAX_QUEUED_COUNT + 3).for_each(|index| queue.push_text(format!("{index}\n").into()));
        let lines = BufReader::new(reader).lines().skip(1).take(MAX_QUEUED_COUNT).map(Result::unwrap);
        assert!(lines.eq((1..MAX_QUEUED_COUNT).map(|index| index.to_string()).chain(["gap 3".into()])));
    }
}
