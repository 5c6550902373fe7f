//! Decides whether the absent last epoch of a retired center is a loss.
//!
//! A retirement ends with an epoch that is never open. Release 59c83e23 wrote no object for it, and a removed center cannot
//! repeat its backup.

use super::{center_copy::CenterCopy, store::create_verifier};
use orbital_protocol::{Genesis, RegistryHistory, RootSnapshot};

#[derive(clap::Args, Clone, Copy, Default)]
pub struct AbsentEpochArguments {
    /// Accept a backup by release 59c83e23 that lacks a retired center's last epoch, if you know that it was never open.
    #[arg(long)]
    allow_absent_last_epoch: bool,
}

impl CenterCopy {
    /// Turns `absent_last_log` into an omission if it can have had entries. `head` is the result of [`Self::audit_logs`].
    pub fn audit_absent_epoch(
        &mut self,
        genesis: &Genesis,
        head: &RootSnapshot,
        arguments: AbsentEpochArguments,
    ) -> anyhow::Result<()> {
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
        } else if !arguments.allow_absent_last_epoch {
            self.omissions.push(format!(
                "{omission}; pass --keys-from with a copy that has the governance operations, or \
                 --allow-absent-last-epoch if the center was retired by one operation that opened and closed that epoch"
            ));
        }
        Ok(())
    }
}
