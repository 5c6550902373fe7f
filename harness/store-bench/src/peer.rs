//! Serves a log over a loopback TCP connection and counts the bytes.

use borsh::BorshDeserialize;
use orbital_fixtures::LogPeer;
use orbital_protocol::codec;
use orbital_storage::LogReader;
use orbital_transfer::{LogRequest, LogResponse, serve_tree_request};
use std::io::{self, BufReader, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::thread;

pub struct LoopbackPeer {
    stream: BufReader<TcpStream>,
    /// In both directions, with length prefixes.
    pub exchanged_bytes: u64,
    pub request_count: u64,
}

impl LoopbackPeer {
    /// The serving thread ends when the returned peer is dropped.
    pub fn serve_log(reader: LogReader) -> io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let client = TcpStream::connect(listener.local_addr()?)?;
        let mut server = BufReader::new(listener.accept()?.0);
        client.set_nodelay(true)?;
        server.get_ref().set_nodelay(true)?;
        thread::spawn(move || -> io::Result<()> {
            loop {
                let request = LogRequest::try_from_slice(&Vec::<u8>::deserialize_reader(&mut server)?)?;
                server.get_mut().write_all(&codec::encode(&codec::encode(&serve_tree_request(&reader, &request))))?;
            }
        });
        Ok(Self { stream: BufReader::new(client), exchanged_bytes: 0, request_count: 0 })
    }

    fn exchange_frames(&mut self, request: &LogRequest) -> io::Result<LogResponse> {
        let frame = codec::encode(&codec::encode(request));
        self.stream.get_mut().write_all(&frame)?;
        let response = Vec::<u8>::deserialize_reader(&mut self.stream)?;
        self.exchanged_bytes += (frame.len() + codec::get_encoded_size(&response)) as u64;
        self.request_count += 1;
        LogResponse::try_from_slice(&response)
    }
}

impl LogPeer for LoopbackPeer {
    fn send_request(&mut self, request: &LogRequest) -> LogResponse {
        self.exchange_frames(request).unwrap_or(LogResponse::Unavailable)
    }
}
