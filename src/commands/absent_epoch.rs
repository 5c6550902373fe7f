//! Decides whether the absent last epoch of a retired center is a loss.
//!
//! A retirement ends with an epoch that is never open. Release 59c83e23 wrote no object for it, and a removed center cannot
//! repeat its backup.

use super::{center_copy::CenterCopy, store::create_verifier};
use orbital_protocol::{EpochStatus, Genesis, LogId, RegistryHistory, RootSnapshot};

impl CenterCopy {
    /// Turns `absent_last_log` into an omission if it can have had entries. `head` is the result of [`Self::audit_logs`].
    pub fn audit_absent_epoch(&mut self, genesis: &Genesis, head: &RootSnapshot) -> anyhow::Result<()> {
        let Some(log) = self.absent_last_log.take() else { return Ok(()) };
        let verifier = create_verifier(genesis);
        let history = RegistryHistory::reconstruct(
            verifier.get_context(),
            genesis,
            &head.state.registry,
            self.list_operations()?,
        );
        let omission = format!("epoch-{} is absent, and may have had entries", log.epoch);
        if history.is_complete() {
            if !history.was_never_open(log) {
                self.omissions.push(omission);
            }
        } else if !matches_orderly_retirement(&self.heads, log) {
            self.omissions
                .push(format!("{omission}; --keys-from can supply the governance operations that rule that out"));
        }
        Ok(())
    }
}

/// Returns whether none of `heads` shows `log` as open, and one shows the previous epoch being closed by its validators.
fn matches_orderly_retirement(heads: &[RootSnapshot], log: LogId) -> bool {
    let list_states = |epoch| heads.iter().filter_map(move |head| head.state.chain.logs.get(&LogId { epoch, ..log }));
    list_states(log.epoch).all(|state| !state.status.is_active())
        && list_states(log.epoch - 1).any(|state| {
            let has_closing_entry = state.certificate.as_ref().is_some_and(|anchor| anchor.statement.is_closing);
            has_closing_entry || state.status == EpochStatus::Closing
        })
}
