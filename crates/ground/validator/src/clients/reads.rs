//! Answers a client's requests.
//!
//! An answer that never changes is given at any time. Any other answer needs the epoch's lease, so that a paused or
//! isolated validator does not present an old state as the current one.

use super::{
    batches,
    freshness::{require_complete_log, require_current_head, require_settled_log},
    tree::{describe_storage_failure, get_root_log},
};
use crate::{
    epoch::{Branch, Epoch, FinalityInput},
    node::{Node, run_blocking},
};
use orbital_finality::{CommandHistory, ReadError};
use orbital_merkle::{PrefixProof, hash_leaf};
use orbital_net::ledger::{
    EntryLocation, MAX_LOCATION_COUNT, MAX_WAIT_MS, Refusal, Request, Response, ValidatorStatus,
};
use orbital_protocol::{
    CheckpointCertificate, CommandId, EntryProof, EntryStatus, EpochStatus, ForkEvidence, Hash, LogId, LogView,
    PrincipalId, ToGateway, ValidatorId,
};
use orbital_storage::LogReader;
use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};
use tokio::{sync::oneshot, time::timeout};

/// How long a request waits for an entry that another validator may have certified a moment ago.
const RECEIPT_TIMEOUT: Duration = Duration::from_millis(50);

pub(super) async fn answer_request(node: Arc<Node>, request: Request) -> Result<Response, Refusal> {
    let get_epoch = |log: LogId| {
        node.get_epoch(log).ok_or(if log.center == node.config.center { Refusal::NotReady } else { Refusal::NotFound })
    };
    match request {
        Request::GetStatus => Ok(Response::Status(get_status(&node))),
        Request::GetRevocations => Ok(Response::Revocations(node.list_revocations())),
        Request::GetHead { known_position, known_registry_hash } => {
            let snapshot =
                Some(node.get_snapshot()).filter(|snapshot| snapshot.head.header.get_position() > known_position);
            Ok(Response::Head(snapshot.map(|snapshot| Box::new(snapshot.create_update(Some(known_registry_hash))))))
        }
        Request::FindSubmission { log, client, sequence } => {
            find_submission(&node, get_epoch(log)?, client, sequence).await
        }
        Request::GetEntry { log, index, leaf_hash } => {
            let epoch = get_epoch(log)?;
            confirm_absence(&epoch, || get_entry(&node, epoch.clone(), index, leaf_hash)).await
        }
        Request::GetPrefixProof { log, prefix_size, tree_size } => {
            prove_prefix(get_epoch(log)?, prefix_size, tree_size).await
        }
        Request::ReadEntries { log, start_index, max_count, wait_ms } => {
            let (epoch, wait) =
                (get_epoch(log)?, Duration::from_millis(wait_ms.min(MAX_WAIT_MS).into()).max(RECEIPT_TIMEOUT));
            confirm_absence(&epoch, || batches::read_entries(&node, epoch.clone(), start_index, max_count, wait)).await
        }
        Request::ReadNonFinalEntries { log, start_index, max_count } => {
            batches::read_non_final_entries(get_epoch(log)?, start_index, max_count).await
        }
        Request::FindCommand { command } => find_command(&node, command).await,
        Request::FindGovernance { log, skip_count } => find_governance(get_epoch(log)?, skip_count).await,
        Request::ListControlEntries { log, start_index, max_count } => {
            list_control_entries(&node, get_epoch(log)?, start_index, max_count).await
        }
        Request::GetSubmissionSignature(EntryLocation { log, index }) => {
            let reader = get_epoch(log)?.get_active_branch().reader;
            if index >= reader.get_size() {
                return Err(Refusal::Pending);
            }
            let record = run_blocking(move || reader.read_record(index)).await.map_err(describe_storage_failure)?;
            Ok(Response::SubmissionSignature(record.signed.signature))
        }
        Request::ReportCertificate(certificate) => {
            queue_input(&*get_epoch(certificate.get_checkpoint().log)?, FinalityInput::Certificate(*certificate))?;
            Ok(Response::Done)
        }
        Request::ReportEvidence(evidence) => run_blocking(move || relay_evidence(&node, evidence)).await,
        Request::SignNote { log, size } => {
            let epoch = get_epoch(log)?;
            run_blocking(move || super::note::sign_note(&node, &epoch, size)).await
        }
    }
}

/// Describes the newest epoch that this process is a validator of, or else the newest one.
fn get_status(node: &Node) -> ValidatorStatus {
    let epoch = node.get_own_epoch();
    let (prover, ledger) = (epoch.get_prover(), *epoch.ledger_status.lock());
    let root_log = get_root_log(&epoch, &prover);
    ValidatorStatus {
        log: epoch.log,
        validator: epoch.own_id.unwrap_or(node.config.number),
        is_ready: epoch.has_lease() && prover.is_acknowledging() && !epoch.is_disk_full.load(Ordering::Relaxed),
        view: ledger.map_or(0, |status| status.view),
        leader: ledger.and_then(|status| status.leader).unwrap_or(ValidatorId(0)),
        size: epoch.get_active_branch().reader.get_size(),
        root_final_size: root_log.get_size(),
        root_height: prover.get_knowledge().snapshot.head.header.height,
        scrub_error_count: node.scrub_error_count.load(Ordering::Relaxed),
        anchored_size: epoch.anchored_size.load(Ordering::Relaxed),
        is_forked: prover.get_knowledge().evidence.is_some() || matches!(root_log.status, EpochStatus::Forked { .. }),
        available_disk_bytes: node.measure_available_disk_bytes(),
        mirrors: node.mirrors.list_statuses(),
    }
}

/// Runs `read`, and reports a missing entry only if no transfer can still bring it.
async fn confirm_absence<Read: Future<Output = Result<Response, Refusal>>>(
    epoch: &Epoch,
    read: impl Fn() -> Read,
) -> Result<Response, Refusal> {
    let is_active = get_root_log(epoch, &epoch.get_prover()).status.is_active();
    match read().await {
        Err(Refusal::NotFound | Refusal::Unavailable) if !is_active => {
            require_settled_log(epoch).await?;
            read().await
        }
        Err(Refusal::NotFound | Refusal::Unavailable) if epoch.own_id.is_none() => Err(Refusal::NotReady),
        result => result,
    }
}

/// Waits until a receipt covers `size` entries, if one can still arrive.
pub(super) async fn wait_for_receipt(epoch: &Epoch, size: u64, wait: Duration) {
    if epoch.get_consensus().is_some() {
        let mut branches = epoch.active_branch.subscribe();
        let _timeout = timeout(wait, branches.wait_for(|branch| branch.get_certified_size() >= size)).await;
    }
}

async fn find_submission(
    node: &Node,
    epoch: Arc<Epoch>,
    client: PrincipalId,
    sequence: Option<u64>,
) -> Result<Response, Refusal> {
    require_complete_log(node, &epoch).await?;
    let reader = epoch.get_active_branch().reader;
    let Some(sequence) = sequence.or(reader.get_next_sequence(client).checked_sub(1)) else {
        return Ok(Response::Location(None));
    };
    let record =
        run_blocking(move || reader.find_submission(client, sequence)).await.map_err(describe_storage_failure)?;
    Ok(Response::Location(record.map(|record| EntryLocation { log: epoch.log, index: record.first_index })))
}

pub(super) async fn get_entry(
    node: &Node,
    epoch: Arc<Epoch>,
    index: u64,
    leaf_hash: Option<Hash>,
) -> Result<Response, Refusal> {
    if index >= get_root_log(&epoch, &epoch.get_prover()).get_size() {
        require_current_head(node, &epoch).await?;
        wait_for_receipt(&epoch, index.saturating_add(1), RECEIPT_TIMEOUT).await;
    }
    let proof = run_blocking(move || prove_entry(&epoch, index, leaf_hash)).await?;
    Ok(Response::Entry(Box::new(proof)))
}

/// Tries the active branch, then the orphaned ones from the newest.
pub(crate) fn prove_entry(epoch: &Epoch, index: u64, leaf_hash: Option<Hash>) -> Result<EntryProof, Refusal> {
    let (prover, active_branch) = (epoch.get_prover(), epoch.get_active_branch());
    // Without the end of the newest anchor, only an older head can prove an entry.
    let lacks_anchor = active_branch.reader.get_size() < get_root_log(epoch, &prover).get_size();
    let older_prover =
        epoch.matching_head.get_prover().filter(|older| lacks_anchor && index < get_root_log(epoch, older).get_size());
    let prover = older_prover.unwrap_or(prover);
    let prove_in_branch = |branch: &Branch, winner: Option<&LogReader>| {
        let certificate = branch.receipt.as_deref().cloned().map(CheckpointCertificate::Receipt);
        let winner = winner.map(|reader| reader as &dyn LogView);
        let proof =
            prover.prove_entry(&branch.reader, certificate.as_ref(), winner, index).map_err(|error| match error {
                ReadError::NotFound { .. } => Refusal::NotFound,
                ReadError::Pending(_) => Refusal::Pending,
                ReadError::Unavailable(_) => Refusal::Unavailable,
                ReadError::Storage(error) => describe_storage_failure(error),
            })?;
        let is_selected = leaf_hash.is_none_or(|leaf_hash| leaf_hash == hash_leaf(&proof.leaf_bytes));
        is_selected.then_some(proof).ok_or(Refusal::NotFound)
    };
    prove_in_branch(&active_branch, None).or_else(|refusal| {
        let orphaned_branches = epoch.orphaned_branches.read().clone();
        let mut proofs =
            orphaned_branches.iter().rev().map(|branch| prove_in_branch(branch, Some(&active_branch.reader)));
        proofs
            .find_map(|proof| proof.ok().filter(|proof| proof.verdict.get_status() != EntryStatus::GroundFinal))
            .ok_or(refusal)
    })
}

pub(super) async fn prove_prefix(epoch: Arc<Epoch>, prefix_size: u64, tree_size: u64) -> Result<Response, Refusal> {
    if prefix_size >= tree_size {
        return Err(Refusal::Invalid(format!("prefix_size {prefix_size} is not below tree_size {tree_size}")));
    }
    let reader = epoch.get_active_branch().reader;
    if reader.get_size() < tree_size {
        wait_for_receipt(&epoch, tree_size, RECEIPT_TIMEOUT).await;
    }
    if reader.get_size() < tree_size {
        return Err(Refusal::NotFound);
    }
    let proof = run_blocking(move || PrefixProof::read(&reader, prefix_size, tree_size)).await;
    Ok(Response::PrefixProof(proof.map_err(describe_storage_failure)?))
}

/// An epoch that is still being fetched delays the answer, unless a later one holds the command itself.
async fn find_command(node: &Node, command: CommandId) -> Result<Response, Refusal> {
    require_complete_log(node, &node.get_newest_epoch()).await?;
    let (mut locations, mut has_command) = (Vec::new(), false);
    for epoch in node.list_epochs().iter().rev() {
        let is_fetched = epoch.own_id.is_none() || !get_root_log(epoch, &epoch.get_prover()).status.is_active();
        if is_fetched && !has_command {
            require_settled_log(epoch).await?;
        }
        let history = read_command_history(epoch, command).await?;
        has_command |= !history.command_indexes.is_empty();
        locations.splice(0..0, history.list_indexes().into_iter().map(|index| EntryLocation { log: epoch.log, index }));
    }
    locations.truncate(MAX_LOCATION_COUNT as usize);
    Ok(Response::Locations(locations))
}

pub(super) async fn read_command_history(epoch: &Epoch, command: CommandId) -> Result<CommandHistory, Refusal> {
    let (sender, receiver) = oneshot::channel();
    queue_input(epoch, FinalityInput::FindCommand(command, sender))?;
    receiver.await.map_err(|_| Refusal::NotReady)?.map_err(describe_storage_failure)
}

pub(super) async fn find_governance(epoch: Arc<Epoch>, skip_count: u32) -> Result<Response, Refusal> {
    let (reply, receiver) = oneshot::channel();
    let (skip_count, max_count) = (skip_count as usize, MAX_LOCATION_COUNT as usize);
    queue_input(&epoch, FinalityInput::FindGovernance { skip_count, max_count, reply })?;
    let indexes = receiver.await.map_err(|_| Refusal::NotReady)?.map_err(describe_storage_failure)?;
    Ok(Response::Locations(indexes.into_iter().map(|index| EntryLocation { log: epoch.log, index }).collect()))
}

async fn list_control_entries(
    node: &Node,
    epoch: Arc<Epoch>,
    start_index: u64,
    max_count: u32,
) -> Result<Response, Refusal> {
    match require_complete_log(node, &epoch).await {
        Ok(()) => Ok(Response::Locations(locate_control_entries(&epoch, start_index..u64::MAX, max_count).await?)),
        // The end of the log is lost. An empty list would state that it had no further control entry.
        Err(Refusal::Unavailable) => {
            let locations =
                locate_control_entries(&epoch, start_index..epoch.matching_head.get_size(), max_count).await?;
            if locations.is_empty() { Err(Refusal::Unavailable) } else { Ok(Response::Locations(locations)) }
        }
        Err(refusal) => Err(refusal),
    }
}

pub(super) async fn locate_control_entries(
    epoch: &Epoch,
    range: Range<u64>,
    max_count: u32,
) -> Result<Vec<EntryLocation>, Refusal> {
    let (reader, max_count) = (epoch.get_active_branch().reader, max_count.min(MAX_LOCATION_COUNT) as usize);
    let indexes = run_blocking(move || reader.read_control_indexes(range.start, max_count)).await;
    let indexes = indexes.map_err(describe_storage_failure)?.into_iter().filter(|index| *index < range.end);
    Ok(indexes.map(|index| EntryLocation { log: epoch.log, index }).collect())
}

fn queue_input(epoch: &Epoch, input: FinalityInput) -> Result<(), Refusal> {
    epoch.finality.try_send_input(input).then_some(()).ok_or(Refusal::Overloaded)
}

fn relay_evidence(node: &Node, evidence: Box<ForkEvidence>) -> Result<Response, Refusal> {
    let snapshot = node.get_snapshot();
    let validators = snapshot.state.registry.get_validators(evidence.get_log()).ok_or(Refusal::NotFound)?;
    evidence.verify(node.get_context(), validators).map_err(|error| Refusal::Invalid(error.to_string()))?;
    match node.get_epoch(evidence.get_log()) {
        Some(epoch) => epoch.finality.send_input(FinalityInput::Evidence(evidence)),
        None => node.gateways.send_message(None, &ToGateway::Evidence(evidence)),
    }
    Ok(Response::Done)
}
