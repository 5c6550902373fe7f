//! Finds the copy of a command on which its target has acted.
//!
//! A gate replaces a pending copy by one with further signatures, and a later outcome does not name its copy. So only
//! an unbroken chain from the outcome back to a link with a copy shows that no other copy lies between them.

use super::chain::LoggedPoint;
use crate::LoggedEntry;
use crate::authorization::LoggedCopy;
use orbital_protocol::*;
use std::collections::BTreeMap;

/// The links and heads of a satellite, by the hash of the chain's last link.
pub(super) struct ChainIndex<'a>(BTreeMap<Hash, Vec<LoggedPoint<'a>>>);

pub(super) struct Admission<'a> {
    /// `None` if the chain has no copy, as for a command that its target has accepted before it kept a chain.
    pub copy: Option<LoggedCopy<'a>>,
    pub evidence: Vec<&'a LoggedEntry>,
}

impl<'a> ChainIndex<'a> {
    pub fn new(points: &[LoggedPoint<'a>]) -> Self {
        let mut index = BTreeMap::<_, Vec<_>>::new();
        for logged in points {
            index.entry(logged.point.hash).or_default().push(*logged);
        }
        Self(index)
    }

    /// Follows the chain back from the link with `hash` until a copy of `command`, the start of the incarnation, or a
    /// statement that was logged before `issued_at`. Of those it prefers one that `is_selected`. Returns `None` if a link on the
    /// way is absent.
    pub fn find_admission(
        &self,
        command: CommandId,
        issued_at: MissionTime,
        mut hash: Hash,
        is_selected: impl Fn(&LoggedEntry) -> bool,
    ) -> Option<Admission<'a>> {
        let mut evidence = Vec::new();
        loop {
            let points = self.0.get(&hash)?;
            let link = points.iter().find(|logged| logged.point.kind != PointKind::Head);
            if let Some(copy) = link.and_then(|link| LoggedCopy::from_entry(link.entry, command)) {
                evidence.push(copy.entry);
                return Some(Admission { copy: Some(copy), evidence });
            }
            let earlier_points = points.iter().filter(|logged| logged.entry.leaf.time < issued_at);
            if let Some(earlier) = earlier_points.max_by_key(|logged| is_selected(logged.entry)) {
                evidence.push(earlier.entry);
                return Some(Admission { copy: None, evidence });
            }
            evidence.push(link?.entry);
            let (link_count, previous_hash) = link?.point.get_predecessor();
            if link_count == 0 {
                return Some(Admission { copy: None, evidence });
            }
            hash = previous_hash;
        }
    }
}
