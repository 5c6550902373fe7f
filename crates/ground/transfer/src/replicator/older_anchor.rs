//! Fetches the witnessed anchor that proves a part of a log whose newest anchor is lost.

use super::{Replicator, fetch::FetchGoal, holds_checkpoint};
use crate::{LogRequest, LogResponse, SourceFault, SourceId, SourceReply};
use orbital_protocol::LogView;
use std::time::Duration;

impl Replicator {
    /// Follows the reply to a poll. A summary does not show whether its source has such an anchor.
    pub(super) fn request_older_anchor(&mut self, now: Duration, view: &dyn LogView, id: SourceId) {
        let source_size = self.sources.find_source(id).expect("the source had a request").get_size();
        if self.is_following()
            && !self.holds_anchor()
            && !self.is_offered(&FetchGoal::Anchor, &self.get_anchor())
            && source_size.min(view.get_size()) > self.matching_size.max(self.older_anchor_size)
            && self.sources.is_idle(id)
        {
            self.send_request(now, id, LogRequest::MatchingAnchor);
        }
    }

    pub(super) fn handle_older_anchor(
        &mut self,
        view: &dyn LogView,
        reply: Option<SourceReply>,
    ) -> Result<(), SourceFault> {
        let anchor = match reply.map(|reply| reply.response) {
            Some(LogResponse::MatchingAnchor(anchor)) if anchor.get_checkpoint().log == self.config.log => *anchor,
            Some(_) => return Err(SourceFault::UnexpectedResponse),
            // The source has none.
            None => return Ok(()),
        };
        if anchor.get_size() > self.matching_size.max(self.older_anchor_size)
            && holds_checkpoint(view, anchor.get_checkpoint()) == Ok(true)
        {
            anchor.verify(&self.config.verifier, &self.head.state.registry)?;
            self.older_anchor_size = anchor.get_size();
            self.effects.matching_anchor = Some(anchor);
        }
        Ok(())
    }
}
