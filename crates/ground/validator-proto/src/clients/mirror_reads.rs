//! Answers a `ClientMessage::MirrorRequest` from whatever copy of the log this validator has.

use super::{reads::list_locations, *};
use crate::ControlStore;
use orbital_protocol::ledger::MAX_LOCATION_COUNT;

impl<Reader: BranchReader> ReadPlanner<'_, Reader> {
    pub(super) fn plan_mirror_read(&mut self, log: LogId, request: &Request) -> Plan {
        if matches!(request, Request::GetHead { .. } | Request::GetWitnessedAnchors { .. }) {
            return self.plan_read(request);
        }
        if !self.view.copies.contains_key(&log) {
            self.view.control_stores.get(&log).ok_or(Refusal::NotFound)?;
            self.require_lease(self.view.get_own_epoch())?;
            let view = self.view.clone();
            let request = request.clone();
            return answer_in_job(move || read_control_copy(&view, log, request));
        }
        // The log's own center may have what the mirror lacks.
        let weaken_refusal = |refusal| match refusal {
            Refusal::NotFound | Refusal::Pending => Refusal::Unavailable,
            refusal => refusal,
        };
        self.read_full_copy(log, request).map_err(|interruption| match interruption {
            Interruption::Refusal(refusal) => weaken_refusal(refusal).into(),
            Interruption::Job(job) => Interruption::Job(ReadJob(Box::new(move || job.0().map_err(weaken_refusal)))),
            interruption => interruption,
        })
    }

    fn read_full_copy(&mut self, newest_log: LogId, request: &Request) -> Plan {
        let copies = &self.view.copies;
        let get_epoch = |log| copies.get(&log).cloned().ok_or(Refusal::NotReady);
        match *request {
            Request::GetEntry { log, index, leaf_hash } => self.get_entry(get_epoch(log)?, index, leaf_hash),
            Request::ReadEntries { log, start_index, max_count, .. } => {
                self.read_entries(get_epoch(log)?, start_index, max_count, Duration::ZERO)
            }
            Request::FindCommand { command } => {
                list_logs(newest_log).try_for_each(|log| get_epoch(log).map(drop))?;
                self.locate_entries(list_logs(newest_log), IndexQuery::Command(command))
            }
            Request::FindOverlappingOrders(query) => {
                list_logs(newest_log).try_for_each(|log| get_epoch(log).map(drop))?;
                self.locate_entries(list_logs(newest_log), IndexQuery::Overlaps(query))
            }
            Request::ListControlEntries { log, start_index, max_count } => {
                let epoch = get_epoch(log)?;
                let indexes = start_index..epoch.get_matching_size().max(epoch.active_branch.get_certified_size());
                answer_in_job(move || {
                    reads::locate_control_entries(&epoch, indexes, max_count).map(Response::Locations)
                })
            }
            _ => self.read_any_copy(request, get_epoch),
        }
    }
}

/// Lists the logs of the center of `newest_log`, up to it.
fn list_logs(newest_log: LogId) -> impl Iterator<Item = LogId> {
    (0..=newest_log.epoch).map(move |epoch| LogId { epoch, ..newest_log })
}

fn read_control_copy<Reader>(
    view: &NodeView<Reader>,
    newest_log: LogId,
    request: Request,
) -> Result<Response, Refusal> {
    let get_copy = |log| view.control_stores.get(&log).ok_or(Refusal::NotReady);
    let search_copies = |read_indexes: &dyn Fn(&dyn ControlStore) -> std::io::Result<Vec<u64>>| {
        let mut locations = Vec::new();
        for log in list_logs(newest_log) {
            let indexes = read_indexes(&**get_copy(log)?).map_err(describe_storage_failure)?;
            locations.extend(list_locations(log, &indexes));
        }
        locations.truncate(MAX_LOCATION_COUNT as usize);
        Ok(Response::Locations(locations))
    };
    let (log, indexes) = match request {
        Request::GetEntry { log, index, leaf_hash } => {
            let proof = get_copy(log)?.read_proof(index).map_err(describe_storage_failure)?;
            let has_leaf_hash = |bytes: &[u8]| leaf_hash.is_none_or(|hash| hash == orbital_merkle::hash_leaf(bytes));
            return proof
                .filter(|proof| has_leaf_hash(&proof.leaf_bytes))
                .map(|proof| Response::Entry(Box::new(proof.omit_handovers(view.snapshot.state.registry.get_format()))))
                .ok_or(Refusal::NotFound);
        }
        // The client needs it to update a stored proof to its newer root head.
        Request::GetPrefixProof { .. } => return Err(Refusal::Unavailable),
        Request::FindCommand { command } => {
            return search_copies(&|copy| Ok(copy.read_history(&command)?.unwrap_or_default().list_indexes()));
        }
        Request::FindOverlappingOrders(query) => return search_copies(&|copy| copy.read_overlapping_indexes(query)),
        Request::ListControlEntries { log, start_index, max_count } => {
            (log, get_copy(log)?.read_control_indexes(start_index, max_count.min(MAX_LOCATION_COUNT) as usize))
        }
        Request::FindGovernance { log, skip_count } => {
            (log, get_copy(log)?.read_governance_indexes(skip_count as usize, MAX_LOCATION_COUNT as usize))
        }
        _ => return Err(Refusal::NotFound),
    };
    Ok(Response::Locations(list_locations(log, &indexes.map_err(describe_storage_failure)?).collect()))
}
