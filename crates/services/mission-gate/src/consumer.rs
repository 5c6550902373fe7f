//! Writes telemetry to one TCP consumer. A packet counts as delivered once the consumer's host has acknowledged it.

use crate::channel::{CAPACITY_BYTES, PacketReceiver};
use crate::connector::PEER_TIMEOUT;
use crate::tcp_progress::read_tcp_progress;
use bytes::{Buf, Bytes, BytesMut};
use rustix::net::sockopt;
use std::cell::Cell;
use std::collections::VecDeque;
use std::io;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

/// Queued packets are joined into writes of about this size.
const WRITE_BYTES: usize = 64 << 10;
/// How often the acknowledgements are read while some are missing.
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Dropping it counts the packets that the consumer has not acknowledged.
pub(crate) struct Consumer<'a> {
    stream: TcpStream,
    packets: PacketReceiver<Bytes>,
    unwritten: BytesMut,
    /// For each packet that has left `packets`, the acknowledged byte count at which it is delivered.
    end_offsets: VecDeque<u64>,
    last_end_offset: u64,
    delivered_at: Instant,
    undelivered_count: &'a Cell<u64>,
}

impl<'a> Consumer<'a> {
    pub fn new(
        stream: TcpStream,
        packets: PacketReceiver<Bytes>,
        undelivered_count: &'a Cell<u64>,
    ) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        // Linux applies this timeout also to a peer that answers every window probe, so `poll_delivery` replaces it.
        sockopt::set_tcp_user_timeout(&stream, 0)?;
        Ok(Self {
            last_end_offset: read_tcp_progress(&stream)?.acknowledged_bytes,
            stream,
            packets,
            unwritten: BytesMut::new(),
            end_offsets: VecDeque::new(),
            delivered_at: Instant::now(),
            undelivered_count,
        })
    }

    /// Returns when the consumer closes the connection, or has acknowledged every packet after `closing`.
    pub async fn write_packets(mut self, closing: &CancellationToken) -> io::Result<()> {
        let mut ignored_input = [0; 256];
        let mut poll_at = Instant::now();
        loop {
            self.fill_buffer();
            let is_idle = self.end_offsets.is_empty();
            let is_overflowed = self.packets.is_closed();
            if is_idle && is_overflowed {
                return Err(create_overflow_error());
            } else if is_idle && closing.is_cancelled() {
                return Ok(());
            }
            let (mut reader, mut writer) = self.stream.split();
            tokio::select! {
                biased;
                size = reader.read(&mut ignored_input) => if size? == 0 {
                    return Ok(());
                },
                () = sleep_until(poll_at), if !is_idle => {
                    poll_at = Instant::now() + POLL_INTERVAL;
                    self.poll_delivery()?;
                }
                size = writer.write(&self.unwritten), if !self.unwritten.is_empty() => self.unwritten.advance(size?),
                packet = self.packets.receive_message(), if self.unwritten.is_empty() && !is_overflowed => {
                    packet.inspect(|packet| self.append_packet(packet));
                }
                () = closing.cancelled(), if is_idle => {}
            }
        }
    }

    fn fill_buffer(&mut self) {
        while self.unwritten.len() < WRITE_BYTES
            && let Some(packet) = self.packets.try_receive_message()
        {
            self.append_packet(&packet);
        }
    }

    fn append_packet(&mut self, packet: &[u8]) {
        self.unwritten.extend_from_slice(packet);
        self.last_end_offset += packet.len() as u64;
        self.end_offsets.push_back(self.last_end_offset);
    }

    /// Forgets the acknowledged packets. Fails if the consumer is dead, or has overflowed its queue and reads nothing.
    fn poll_delivery(&mut self) -> io::Result<()> {
        let progress = read_tcp_progress(&self.stream)?;
        let delivered_count = self.end_offsets.partition_point(|offset| *offset <= progress.acknowledged_bytes);
        if delivered_count > 0 {
            self.end_offsets.drain(..delivered_count);
            self.delivered_at = Instant::now();
        }
        if progress.silence > PEER_TIMEOUT {
            Err(io::Error::new(io::ErrorKind::TimedOut, format!("the consumer has not answered for {PEER_TIMEOUT:?}")))
        } else if self.packets.is_closed() && self.delivered_at.elapsed() > PEER_TIMEOUT {
            Err(create_overflow_error())
        } else {
            Ok(())
        }
    }
}

impl Drop for Consumer<'_> {
    fn drop(&mut self) {
        let _connection_has_ended = self.poll_delivery();
        self.undelivered_count.update(|count| count + (self.end_offsets.len() + self.packets.count_messages()) as u64);
    }
}

fn create_overflow_error() -> io::Error {
    io::Error::other(format!("the consumer was {CAPACITY_BYTES} bytes behind"))
}
