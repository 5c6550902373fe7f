//! Framing: a 4-byte little-endian length, then that many bytes of one borsh message.

use crate::NetError;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes, BytesMut};
use std::os::fd::AsFd;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

/// The largest frame that any service accepts, except for an upload to a gateway.
pub const MAX_FRAME_BYTES: usize = 32 << 20;
const PREFIX_BYTES: usize = 4;
/// One TLS record.
const MIN_READ_BYTES: usize = 16 << 10;
/// The read buffer grows by at most this much ahead of the received bytes, whatever length a peer announces.
const MAX_READ_BYTES: usize = 1 << 20;
/// Smaller frames are copied together, so that they share TLS records and system calls.
const COALESCE_BYTES: usize = 64 << 10;
const SOCKET_BUFFER_BYTES: usize = 64 << 10;

/// rustls reads 4 KiB at a time. Without a buffer below it, each read is a system call.
pub(crate) type BufferedSocket = BufReader<TcpStream>;

pub(crate) fn prepare_socket(socket: TcpStream) -> std::io::Result<BufferedSocket> {
    socket.set_nodelay(true)?;
    Ok(BufReader::with_capacity(SOCKET_BUFFER_BYTES, socket))
}

/// An encoded message with its length prefix. Cloning is cheap, so a broadcast encodes once.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame(Bytes);

impl Frame {
    pub fn encode_message<T: BorshSerialize + ?Sized>(message: &T) -> Self {
        let message_bytes = borsh::object_length(message).expect("a message is serializable");
        let length = u32::try_from(message_bytes).expect("a message is smaller than 4 GiB");
        let mut buffer = Vec::with_capacity(PREFIX_BYTES + message_bytes);
        buffer.extend_from_slice(&length.to_le_bytes());
        message.serialize(&mut buffer).expect("writing to a vector cannot fail");
        Self(buffer.into())
    }

    /// Returns the encoded message without the length prefix, as [`FrameReader::read_frame`] returns it.
    pub fn get_payload(&self) -> Bytes {
        self.0.slice(PREFIX_BYTES..)
    }

    /// Returns the length on the wire, including the prefix.
    pub fn get_byte_count(&self) -> usize {
        self.0.len()
    }
}

/// Decodes the payload of one frame. Trailing bytes are an error.
pub fn decode_message<T: BorshDeserialize>(payload: &[u8]) -> Result<T, NetError> {
    borsh::from_slice(payload).map_err(NetError::InvalidMessage)
}

/// The receiving half of a connection.
pub struct FrameReader {
    stream: ReadHalf<TlsStream<BufferedSocket>>,
    buffer: BytesMut,
    max_frame_bytes: usize,
}

impl FrameReader {
    pub(crate) fn new(stream: ReadHalf<TlsStream<BufferedSocket>>, max_frame_bytes: usize) -> Self {
        Self { stream, buffer: BytesMut::new(), max_frame_bytes }
    }

    /// Replaces the service's default limit on the payload length of a received frame.
    pub fn set_max_frame_bytes(&mut self, max_frame_bytes: usize) {
        self.max_frame_bytes = max_frame_bytes;
    }

    /// Returns the payload of the next frame, or [`NetError::Closed`] at the end of the stream. Cancellation safe.
    pub async fn read_frame(&mut self) -> Result<Bytes, NetError> {
        loop {
            if let Some(payload) = self.take_buffered_frame()? {
                return Ok(payload);
            }
            let missing_bytes = self.get_frame_length().map_or(0, |length| PREFIX_BYTES + length - self.buffer.len());
            self.buffer.reserve(missing_bytes.clamp(MIN_READ_BYTES, MAX_READ_BYTES));
            match self.stream.read_buf(&mut self.buffer).await {
                Ok(0) => return Err(NetError::Closed),
                Ok(_) => {}
                // Frames are self-delimiting, so a missing TLS close_notify cannot truncate a message.
                Err(error) if error.kind() == std::io::ErrorKind::UnexpectedEof => return Err(NetError::Closed),
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Reads and decodes the next frame. Cancellation safe.
    pub async fn read_message<T: BorshDeserialize>(&mut self) -> Result<T, NetError> {
        decode_message(&self.read_frame().await?)
    }

    /// Returns the next frame's payload if it has been received completely, without reading from the socket.
    pub fn take_buffered_frame(&mut self) -> Result<Option<Bytes>, NetError> {
        let Some(frame_bytes) = self.get_frame_length() else { return Ok(None) };
        if frame_bytes > self.max_frame_bytes {
            return Err(NetError::FrameTooLarge { frame_bytes, max_frame_bytes: self.max_frame_bytes });
        }
        if self.buffer.len() < PREFIX_BYTES + frame_bytes {
            return Ok(None);
        }
        self.buffer.advance(PREFIX_BYTES);
        Ok(Some(self.buffer.split_to(frame_bytes).freeze()))
    }

    fn get_frame_length(&self) -> Option<usize> {
        self.buffer.first_chunk().map(|prefix| u32::from_le_bytes(*prefix) as usize)
    }
}

/// Registers the socket of both halves with the current runtime's I/O driver, through a duplicate descriptor.
pub(crate) fn register_socket(reader: FrameReader, writer: FrameWriter) -> std::io::Result<(FrameReader, FrameWriter)> {
    let mut stream = reader.stream.unsplit(writer.stream);
    let socket = stream.get_mut().0.get_mut();
    *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    let (read_half, write_half) = tokio::io::split(stream);
    Ok((FrameReader { stream: read_half, ..reader }, FrameWriter::new(write_half)))
}

/// The sending half of a connection. Its methods are not cancellation safe; [`crate::FrameSender`] is.
pub struct FrameWriter {
    stream: WriteHalf<TlsStream<BufferedSocket>>,
    buffer: Vec<u8>,
}

impl FrameWriter {
    pub(crate) fn new(stream: WriteHalf<TlsStream<BufferedSocket>>) -> Self {
        Self { stream, buffer: Vec::new() }
    }

    /// Encodes, writes and flushes one message.
    pub async fn write_message<T: BorshSerialize + ?Sized>(&mut self, message: &T) -> Result<(), NetError> {
        self.write_frames([&Frame::encode_message(message)]).await
    }

    /// Writes and flushes `frames` with as few TLS records and system calls as possible.
    pub async fn write_frames<'a>(&mut self, frames: impl IntoIterator<Item = &'a Frame>) -> Result<(), NetError> {
        for Frame(bytes) in frames {
            if self.buffer.len() + bytes.len() > COALESCE_BYTES {
                self.write_buffer().await?;
            }
            if bytes.len() > COALESCE_BYTES {
                self.stream.write_all(bytes).await?;
            } else {
                self.buffer.extend_from_slice(bytes);
            }
        }
        self.write_buffer().await?;
        Ok(self.stream.flush().await?)
    }

    async fn write_buffer(&mut self) -> std::io::Result<()> {
        self.stream.write_all(&self.buffer).await?;
        self.buffer.clear();
        Ok(())
    }

    pub(crate) async fn close_stream(&mut self) -> Result<(), NetError> {
        Ok(self.stream.shutdown().await?)
    }
}
