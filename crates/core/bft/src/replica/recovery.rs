//! Recovery after a start: the replica signs nothing that could conflict with a vote that it has forgotten.
//!
//! A replica votes in a view only after a quorum has entered it durably, and at most `pipeline_depth` above a block
//! that a quorum has locked durably. Fresh reports from any quorum therefore bound the view and the height of every
//! vote of an earlier run. A replica that really lost state counts as faulty until it has passed that bound.

use super::{Mode, Replica};
use crate::Payload;

#[derive(Clone, Copy, Debug, Hash)]
enum Stage {
    /// Collecting fresh reports. `known_height` is the highest verified height so far.
    Collecting {
        known_height: u64,
    },
    /// An earlier run can have voted in views up to `view`, at heights up to `height`.
    Restricted {
        view: u64,
        height: u64,
    },
    Complete,
}

#[derive(Clone, Debug, Hash)]
pub(super) struct Recovery {
    stage: Stage,
    /// The highest committed height that the first quorum of reports showed.
    catch_up_height: u64,
}

impl Default for Recovery {
    fn default() -> Self {
        Self { stage: Stage::Collecting { known_height: 0 }, catch_up_height: 0 }
    }
}

impl Recovery {
    /// Notes the height of a verified certificate, or of a record of the write-ahead log.
    pub fn observe_height(&mut self, height: u64) {
        if let Stage::Collecting { known_height } = &mut self.stage {
            *known_height = height.max(*known_height);
        }
    }

    pub fn is_collecting(&self) -> bool {
        matches!(self.stage, Stage::Collecting { .. })
    }

    /// Returns whether the replica's lock may be lower than one that it has forgotten.
    pub fn is_incomplete(&self) -> bool {
        !matches!(self.stage, Stage::Complete)
    }

    /// Ends recovery. The replica has adopted the locks of a quorum in a view in which it is not barred.
    pub fn complete_recovery(&mut self) {
        self.stage = Stage::Complete;
    }
}

impl<P: Payload> Replica<P> {
    pub(super) fn finish_recovery(&mut self) -> bool {
        match self.recovery.stage {
            Stage::Collecting { known_height }
                if self.syncs.is_replay_durable() && self.has_quorum(|peer| peer.has_echoed_nonce) =>
            {
                let height = known_height.saturating_add(self.config.pipeline_depth);
                self.recovery.stage = Stage::Restricted { view: self.get_view(), height };
                self.recovery.catch_up_height = self.store.get_highest_commit().vote.block.height;
                true
            }
            // Every forgotten vote is for a height that is decided now.
            Stage::Restricted { height, .. } if self.store.get_committed_height() >= height => {
                self.recovery.complete_recovery();
                true
            }
            _ => false,
        }
    }

    /// Returns whether the replica can have cast relevant votes in the current view before its start.
    pub(super) fn may_have_voted_in_view(&self) -> bool {
        matches!(self.recovery.stage, Stage::Restricted { view, .. } if self.get_view() <= view)
    }

    pub(super) fn get_mode(&self) -> Mode {
        if self.recovery.is_collecting() {
            Mode::Recovering
        } else if self.store.get_committed_height() < self.recovery.catch_up_height {
            Mode::CatchingUp
        } else if self.view_state.is_active {
            Mode::Voting
        } else {
            Mode::Observing
        }
    }
}
