//! What satellites have signed about their commands, by satellite, and on a satellite its own chain.

use super::chain::OutcomeChain;
use super::predecessors::RequestedOutcomes;
use super::report::Report;
use super::report_store::{HeldReport, ReportStore};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

/// Names a [`ReportStore`]. Reports under a replaced key are logged, and change nothing else.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct StoreId {
    pub satellite: NodeId,
    pub is_key_replaced: bool,
}

impl StoreId {
    pub fn for_last_key(satellite: NodeId) -> Self {
        Self { satellite, is_key_replaced: false }
    }

    pub fn for_all_keys(satellite: NodeId) -> [Self; 2] {
        [false, true].map(|is_key_replaced| Self { satellite, is_key_replaced })
    }
}

#[derive(Default)]
pub struct OutcomeStore {
    pub reports: BTreeMap<StoreId, ReportStore>,
    /// `None` before the first [`super::Courier::take_report_changes`].
    pub unsaved_satellites: Option<BTreeSet<NodeId>>,
    pub requested: RequestedOutcomes,
    /// Only a satellite has a chain.
    pub chain: Option<OutcomeChain>,
    /// The chain has an unsigned outcome of a command without a time, for which its operator may be waiting.
    pub has_untimed_outcome: bool,
    pub chain_statuses: OnceLock<Vec<ChainStatus>>,
    /// A live peer has returned this satellite's own outcomes since the start.
    pub has_returned_outcomes: bool,
}

impl OutcomeStore {
    pub fn get_store(&self, satellite: NodeId) -> Option<&ReportStore> {
        self.reports.get(&StoreId::for_last_key(satellite))
    }

    pub fn list_stores(&self, satellite: NodeId) -> impl Iterator<Item = &ReportStore> {
        StoreId::for_all_keys(satellite).into_iter().filter_map(|id| self.reports.get(&id))
    }

    pub fn find_report(&self, report: &Report) -> Option<&HeldReport> {
        self.list_stores(report.get_satellite()).find_map(|store| store.find_report(report))
    }

    /// Returns whether `satellite` has signed an outcome of `command` in any boot.
    pub fn has_outcome(&self, satellite: NodeId, command: CommandId) -> bool {
        self.get_store(satellite).is_some_and(|store| store.list_command_reports(command).next().is_some())
    }

    /// See [`ReportStore::find_kind`].
    pub fn find_kind(&self, satellite: NodeId, command: CommandId) -> Option<OutcomeKind> {
        self.get_store(satellite)?.find_kind(command)
    }

    pub fn has_ended(&self, satellite: NodeId, command: CommandId) -> bool {
        self.find_kind(satellite, command).is_some_and(OutcomeKind::is_terminal)
    }

    /// Returns whether `satellite` has signed for `command` in any boot, and has not ended it.
    pub fn is_accepted(&self, satellite: NodeId, command: CommandId) -> bool {
        self.has_outcome(satellite, command) && !self.has_ended(satellite, command)
    }

    /// Like [`Self::find_kind`], but the acceptance of a cancellation or confirmation counts only for the accepted copy.
    pub fn find_copy_kind(&self, command: CommandId, signed: &SignedCommand) -> Option<OutcomeKind> {
        let satellite = signed.order.satellite;
        let kind = self.find_kind(satellite, command)?;
        if kind.is_terminal() {
            return signed.order.is_ended_by(kind).then_some(kind);
        }
        (!signed.order.action.is_control() || self.list_admitted_copies(satellite, command).any(|copy| copy == signed))
            .then_some(kind)
    }

    /// Lists the copies of `command` in the links of `satellite`.
    pub fn list_admitted_copies(&self, satellite: NodeId, command: CommandId) -> impl Iterator<Item = &SignedCommand> {
        let reports = self.get_store(satellite).into_iter().flat_map(move |store| store.list_command_reports(command));
        reports.filter_map(move |held| Some(&held.report.as_ref()?.get_link()?.find_copy(command)?.command))
    }
}
