//! Lets the durable submitters of one client alternate at a center.
//!
//! They compete for the key's sequence numbers, and one that always has submissions in flight would win every time.

use orbital_protocol::NodeId;
use std::collections::BTreeMap;
use std::sync::Arc;
use tokio::sync::{Mutex, OwnedMutexGuard};

/// Clones share the locks.
#[derive(Clone, Default)]
pub(crate) struct SequenceLocks(Arc<parking_lot::Mutex<BTreeMap<NodeId, Arc<Mutex<()>>>>>);

impl SequenceLocks {
    /// Callers get the lock in the order of their calls. Hold it from a submission to `center` until its receipt.
    pub fn lock_center(&self, center: NodeId) -> impl Future<Output = OwnedMutexGuard<()>> + use<> {
        self.0.lock().entry(center).or_default().clone().lock_owned()
    }
}
