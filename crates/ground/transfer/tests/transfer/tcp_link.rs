//! Responses on TCP connections that share one link. Each connection starts slowly after an idle period.

use orbital_transfer::{SourceId, SourceReply};
use std::{collections::BTreeMap, time::Duration};

/// Ten segments (RFC 6928).
const INITIAL_WINDOW_BYTES: f64 = 14_480.0;

/// The index of the requester, and the source.
pub type ConnectionId = (usize, SourceId);

struct Transfer {
    connection: ConnectionId,
    start_time: Duration,
    remaining_bytes: f64,
    window_bytes: f64,
    reply: SourceReply,
}

pub struct TcpLink {
    round_trip: Duration,
    /// A connection keeps its congestion window for this long after it has needed it.
    idle_timeout: Duration,
    transfers: Vec<Transfer>,
    /// Each with the time of its last use.
    windows: BTreeMap<ConnectionId, (f64, Duration)>,
}

impl TcpLink {
    pub fn new(round_trip: Duration, idle_timeout: Duration) -> Self {
        Self { round_trip, idle_timeout, transfers: Vec::new(), windows: BTreeMap::new() }
    }

    /// Takes the answer to a request that is sent at `now`.
    pub fn start_transfer(&mut self, now: Duration, connection: ConnectionId, byte_count: usize, reply: SourceReply) {
        let start_time = now + self.round_trip / 2;
        let window_bytes = match self.windows.get(&connection) {
            Some((window_bytes, used_at)) if start_time < *used_at + self.idle_timeout => *window_bytes,
            _ => INITIAL_WINDOW_BYTES,
        };
        self.transfers.push(Transfer {
            connection,
            start_time,
            remaining_bytes: byte_count as f64,
            window_bytes,
            reply,
        });
    }

    /// Sends for `step`, and returns the finished replies with their arrival times. An overloaded link is divided in
    /// proportion to the connections' windows.
    pub fn send_bytes(
        &mut self,
        now: Duration,
        step: Duration,
        mbit_s: f64,
    ) -> Vec<(Duration, ConnectionId, SourceReply)> {
        let round_trip_bytes = mbit_s / 8e-6 * self.round_trip.as_secs_f64();
        let active: Vec<_> = self.transfers.iter_mut().filter(|transfer| transfer.start_time <= now).collect();
        let total_window_bytes: f64 = active.iter().map(|transfer| transfer.window_bytes).sum();
        let share = step.div_duration_f64(self.round_trip) * (round_trip_bytes / total_window_bytes).min(1.0);
        for transfer in active {
            let byte_count = transfer.window_bytes * share;
            transfer.remaining_bytes -= byte_count;
            // The window doubles per round trip.
            let grown_bytes = transfer.window_bytes + byte_count * std::f64::consts::LN_2;
            transfer.window_bytes = grown_bytes.min(round_trip_bytes).max(INITIAL_WINDOW_BYTES);
            if transfer.remaining_bytes > INITIAL_WINDOW_BYTES {
                self.windows.insert(transfer.connection, (transfer.window_bytes, now));
            }
        }
        let finished = self.transfers.extract_if(.., |transfer| transfer.remaining_bytes <= 0.0);
        finished.map(|transfer| (now + self.round_trip / 2, transfer.connection, transfer.reply)).collect()
    }
}
