//! Catching up over any number of committee changes, also from a peer whose key the registry does not know yet.

use super::{Replica, Verdict};
use crate::{BlockError, Message, Summary};
use orbital_protocol::*;
use std::{cmp::Ordering, sync::Arc};

impl Replica {
    /// Returns the only message for an unauthenticated peer: a summary that says no more than which head this node has.
    pub fn create_head_request(&self) -> Message {
        let progress = self.get_progress();
        let handover_count = self.count_handovers();
        Message::Summary(Arc::new(Summary { progress, handover_count, ..Summary::default() }))
    }

    /// Takes a final head or a committee change from any source, since both verify from genesis, and nothing else.
    pub fn handle_unauthenticated_message(&mut self, now: MissionTime, message: &Message) {
        self.set_time(now);
        let Some(message) = self.join_parts(None, message.clone()) else { return };
        let outcome = match &message {
            Message::Handover(handover) => self.receive_handover(handover),
            Message::Jump(update) => self.receive_jump(None, update),
            Message::Chunk(chunk) => self.receive_chunk(None, chunk),
            _ => return,
        };
        if let Err(error) = outcome {
            tracing::debug!(node = %self.config.node, %error, "rejected the head of an unauthenticated peer");
        }
        self.advance_state();
    }

    pub(super) fn count_handovers(&self) -> u32 {
        self.early_handovers.last().map_or(0, Handover::get_next_epoch).max(self.get_epoch())
    }

    pub(super) fn receive_handover(&mut self, handover: &Handover) -> Result<Verdict, BlockError> {
        let known_count = self.count_handovers();
        let final_epoch = self.get_epoch();
        match handover.get_next_epoch().cmp(&(known_count + 1)) {
            Ordering::Less => return Ok(Verdict::Ignored),
            Ordering::Greater => return Ok(Verdict::Deferred),
            Ordering::Equal => {}
        }
        if self.verifier.get_committee(known_count).is_err() {
            self.verifier.verify_handovers(&self.get_snapshot().handovers)?;
        }
        self.verifier.verify_handover(handover, known_count + 1)?;
        self.early_handovers.retain(|handover| handover.get_next_epoch() > final_epoch);
        self.early_handovers.push(handover.clone());
        Ok(Verdict::Accepted)
    }
}
