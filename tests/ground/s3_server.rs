//! An S3 server in memory, without `DeleteObjects`, whose reads a test can delay.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Mutex;
use std::{io, sync::Arc, time::Duration};

#[derive(Default)]
pub struct S3Server {
    endpoint: String,
    /// By path.
    pub objects: Mutex<BTreeMap<String, Vec<u8>>>,
    /// Applies to the reads of records and shards.
    pub read_delay: Mutex<Duration>,
}

impl S3Server {
    pub fn start() -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let server =
            Arc::new(Self { endpoint: format!("http://{}", listener.local_addr().unwrap()), ..Self::default() });
        let shared = Arc::downgrade(&server);
        std::thread::spawn(move || {
            while let (Ok((stream, _)), Some(server)) = (listener.accept(), shared.upgrade()) {
                std::thread::spawn(move || server.serve_connection(stream));
            }
        });
        server
    }

    pub fn list_environment(&self) -> [(&str, &str); 4] {
        [
            ("AWS_ENDPOINT", &self.endpoint),
            ("AWS_ALLOW_HTTP", "true"),
            ("AWS_ACCESS_KEY_ID", "test"),
            ("AWS_SECRET_ACCESS_KEY", "test"),
        ]
    }

    fn serve_connection(&self, mut stream: TcpStream) -> io::Result<()> {
        stream.set_nodelay(true)?;
        let mut reader = BufReader::new(stream.try_clone()?);
        loop {
            let lines = Vec::from_iter((&mut reader).lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
            let [method, path, ..] = Vec::from_iter(lines.first().into_iter().flat_map(|line| line.split(' ')))[..]
            else {
                return Ok(());
            };
            let find_header = |prefix: &str| lines.iter().find_map(|line| line.strip_prefix(prefix));
            let mut body = vec![0; find_header("content-length: ").map_or(0, |length| length.parse().unwrap())];
            reader.read_exact(&mut body)?;
            match method {
                "PUT" => drop(self.objects.lock().unwrap().insert(path.into(), body)),
                "DELETE" => drop(self.objects.lock().unwrap().remove(path)),
                _ => {}
            }
            let (status, headers, body) = match method {
                "GET" => self.read_object(path, find_header("range: bytes=")),
                "PUT" | "DELETE" => (200, String::new(), Vec::new()),
                _ => (501, String::new(), Vec::new()),
            };
            let head = format!(
                "HTTP/1.1 {status} \r\nContent-Length: {}\r\nETag: \"0\"\r\n\
                 Last-Modified: Thu, 01 Jan 2026 00:00:00 GMT\r\n{headers}\r\n",
                body.len()
            );
            stream.write_all(&[head.as_bytes(), &body].concat())?;
        }
    }

    fn read_object(&self, path: &str, range: Option<&str>) -> (u16, String, Vec<u8>) {
        if path.contains("/records-") || path.contains("/shard-") {
            let delay = *self.read_delay.lock().unwrap();
            std::thread::sleep(delay);
        }
        let objects = self.objects.lock().unwrap();
        let Some(object) = objects.get(path) else { return (404, String::new(), Vec::new()) };
        let Some((start, last)) = range.and_then(|range| range.split_once('-')) else {
            return (200, String::new(), object.clone());
        };
        let (start, last) = (start.parse::<usize>().unwrap(), last.parse::<usize>().unwrap().min(object.len() - 1));
        if start > last {
            return (416, String::new(), Vec::new());
        }
        (206, format!("Content-Range: bytes {start}-{last}/{}\r\n", object.len()), object[start..=last].to_vec())
    }
}
