//! Keeps another archive of a group that does not answer from stopping a tool. One that is merely slow is awaited.

use crate::archive::ObjectStore;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

/// A read that takes this long is followed by one of a single byte, which must not take as long.
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
const SKIP_DURATION: Duration = Duration::from_secs(600);

/// When each location last failed a probe. A tool opens a group once per epoch.
static FAILURE_TIMES: Mutex<BTreeMap<String, Instant>> = Mutex::new(BTreeMap::new());

pub(crate) struct GroupMember {
    pub objects: Arc<dyn ObjectStore>,
}

impl GroupMember {
    fn start_read(&self, name: &str, range: Option<Range<u64>>) -> mpsc::Receiver<io::Result<Option<Vec<u8>>>> {
        let (objects, name) = (self.objects.clone(), name.to_owned());
        let (sender, result) = mpsc::sync_channel(1);
        std::thread::spawn(move || sender.send(objects.read_object(&name, range)));
        result
    }

    fn is_skipped(&self) -> bool {
        FAILURE_TIMES.lock().get(self.get_location()).is_some_and(|time| time.elapsed() < SKIP_DURATION)
    }
}

impl ObjectStore for GroupMember {
    fn get_location(&self) -> &str {
        self.objects.get_location()
    }

    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Option<Vec<u8>>> {
        let mut read = None;
        while !self.is_skipped() {
            let read = read.get_or_insert_with(|| self.start_read(name, range.clone()));
            if let Ok(result) = read.recv_timeout(PROBE_TIMEOUT) {
                return result;
            }
            if self.start_read(name, Some(0..1)).recv_timeout(PROBE_TIMEOUT).is_err()
                && FAILURE_TIMES.lock().insert(self.get_location().into(), Instant::now()).is_none()
            {
                eprintln!(
                    "warning: the archive {} does not answer; using the others of its group",
                    self.get_location()
                );
            }
        }
        Err(io::Error::new(io::ErrorKind::TimedOut, "the archive does not answer"))
    }

    fn write_object(&self, _name: &str, _bytes: Vec<u8>) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn delete_object(&self, _name: &str) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }
}
