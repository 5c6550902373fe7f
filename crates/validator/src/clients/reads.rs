//! Answers a client's requests.
//!
//! An answer that never changes is given at any time. Any other answer needs the epoch's lease, so that a paused or
//! isolated validator does not present an old state as the current one.

use super::tree::{describe_storage_failure, get_root_log, get_tree};
use crate::{
    epoch::{Branch, Epoch, FinalityInput},
    node::{Node, run_blocking},
};
use orbital_finality::ReadError;
use orbital_merkle::{PrefixProof, RangeProof, hash_leaf};
use orbital_net::ledger::{
    EntryBatch, EntryLocation, MAX_BATCH_BYTES, MAX_BATCH_ENTRY_COUNT, MAX_LOCATION_COUNT, MAX_WAIT_MS, Refusal,
    Request, Response, ValidatorStatus,
};
use orbital_protocol::{
    CheckpointCertificate, CommandId, EntryProof, EntryStatus, EpochStatus, ForkEvidence, Hash, LogId, LogView,
    PrincipalId, ToGateway, ValidatorId, codec,
};
use orbital_storage::LogReader;
use std::{
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};
use tokio::{sync::oneshot, time::timeout};

/// How long a request waits for a lease that has run out.
const LEASE_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a request waits for an entry that another validator may have certified a moment ago.
const RECEIPT_TIMEOUT: Duration = Duration::from_millis(50);

pub(super) async fn answer_request(node: Arc<Node>, request: Request) -> Result<Response, Refusal> {
    let get_epoch = |log: LogId| {
        node.get_epoch(log).ok_or(if log.center == node.config.center { Refusal::NotReady } else { Refusal::NotFound })
    };
    match request {
        Request::GetStatus => Ok(Response::Status(get_status(&node))),
        Request::GetHead { known_position, known_registry_hash } => {
            let snapshot =
                Some(node.get_snapshot()).filter(|snapshot| snapshot.head.header.get_position() > known_position);
            Ok(Response::Head(snapshot.map(|snapshot| Box::new(snapshot.create_update(Some(known_registry_hash))))))
        }
        Request::FindSubmission { log, client, sequence } => find_submission(get_epoch(log)?, client, sequence).await,
        Request::GetEntry { log, index, leaf_hash } => get_entry(get_epoch(log)?, index, leaf_hash).await,
        Request::GetPrefixProof { log, prefix_size, tree_size } => {
            prove_prefix(get_epoch(log)?, prefix_size, tree_size).await
        }
        Request::ReadEntries { log, start_index, max_count, wait_ms } => {
            let wait = Duration::from_millis(wait_ms.min(MAX_WAIT_MS).into()).max(RECEIPT_TIMEOUT);
            read_entries(get_epoch(log)?, start_index, max_count.clamp(1, MAX_BATCH_ENTRY_COUNT), wait).await
        }
        Request::FindCommand { command } => find_command(&node, command).await,
        Request::FindGovernance { log, skip_count } => find_governance(get_epoch(log)?, skip_count).await,
        Request::ListControlEntries { log, start_index, max_count } => {
            list_control_entries(get_epoch(log)?, start_index, max_count.min(MAX_LOCATION_COUNT)).await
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
    let own_epoch = node.list_epochs().into_iter().rfind(|epoch| epoch.own_id.is_some());
    let epoch = own_epoch.unwrap_or_else(|| node.get_newest_epoch());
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
        available_disk_bytes: rustix::fs::statvfs(node.directory.get_path())
            .ok()
            .map(|disk| disk.f_bavail * disk.f_frsize),
    }
}

/// Succeeds if the epoch's state is current: it has a lease, or the root has closed it and its last anchor is here, or a
/// known fork has frozen it. The validators of a forked log may never agree again.
async fn require_current(epoch: &Epoch) -> Result<(), Refusal> {
    let prover = epoch.get_prover();
    let root_log = get_root_log(epoch, &prover);
    if !root_log.status.is_active() {
        return if epoch.get_active_branch().reader.get_size() >= root_log.get_size() {
            Ok(())
        } else {
            Err(Refusal::Unavailable)
        };
    }
    if !prover.is_acknowledging() {
        return Ok(());
    }
    let mut lease_ends = epoch.lease_end.subscribe();
    let has_lease = lease_ends.wait_for(|lease_end| lease_end.is_some_and(|lease_end| lease_end > Instant::now()));
    timeout(LEASE_TIMEOUT, has_lease).await.map(drop).map_err(|_| Refusal::NotReady)
}

/// Waits until a receipt covers `size` entries, if one can still arrive.
async fn wait_for_receipt(epoch: &Epoch, size: u64, wait: Duration) {
    if epoch.get_consensus().is_some() {
        let mut branches = epoch.active_branch.subscribe();
        let _timeout = timeout(wait, branches.wait_for(|branch| branch.get_certified_size() >= size)).await;
    }
}

async fn find_submission(epoch: Arc<Epoch>, client: PrincipalId, sequence: Option<u64>) -> Result<Response, Refusal> {
    require_current(&epoch).await?;
    let reader = epoch.get_active_branch().reader;
    let Some(sequence) = sequence.or(reader.get_next_sequence(client).checked_sub(1)) else {
        return Ok(Response::Location(None));
    };
    let record =
        run_blocking(move || reader.find_submission(client, sequence)).await.map_err(describe_storage_failure)?;
    Ok(Response::Location(record.map(|record| EntryLocation { log: epoch.log, index: record.first_index })))
}

async fn get_entry(epoch: Arc<Epoch>, index: u64, leaf_hash: Option<Hash>) -> Result<Response, Refusal> {
    if index >= get_root_log(&epoch, &epoch.get_prover()).get_size() {
        if get_root_log(&epoch, &epoch.get_prover()).status.is_active() {
            require_current(&epoch).await?;
        }
        wait_for_receipt(&epoch, index.saturating_add(1), RECEIPT_TIMEOUT).await;
    }
    let proof = run_blocking(move || prove_entry(&epoch, index, leaf_hash)).await?;
    Ok(Response::Entry(Box::new(proof)))
}

/// Tries the active branch, then the orphaned ones from the newest.
fn prove_entry(epoch: &Epoch, index: u64, leaf_hash: Option<Hash>) -> Result<EntryProof, Refusal> {
    let (prover, active_branch) = (epoch.get_prover(), epoch.get_active_branch());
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

async fn prove_prefix(epoch: Arc<Epoch>, prefix_size: u64, tree_size: u64) -> Result<Response, Refusal> {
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

async fn read_entries(
    epoch: Arc<Epoch>,
    start_index: u64,
    max_count: u32,
    wait: Duration,
) -> Result<Response, Refusal> {
    wait_for_receipt(&epoch, start_index.saturating_add(1), wait).await;
    require_current(&epoch).await?;
    run_blocking(move || {
        // A validator that has signed an entry's checkpoint must not deny the entry.
        let is_pending =
            start_index < epoch.get_active_branch().reader.get_size() && epoch.get_prover().is_acknowledging();
        let tree = get_tree(&epoch)?.filter(|tree| start_index < tree.get_checkpoint().size);
        let tree = tree.ok_or(if is_pending { Refusal::Pending } else { Refusal::NotFound })?;
        let tree_size = tree.get_checkpoint().size;
        let end_index = tree_size.min(start_index + u64::from(max_count));
        // Records are about as large as their leaves, and 64 bytes cover a telemetry entry.
        let record_bytes = MAX_BATCH_BYTES.min(64 * max_count as usize);
        let records = tree.reader.read_records(start_index, record_bytes).map_err(describe_storage_failure)?;
        let all_leaves = records.iter().flat_map(|record| {
            let indexes = record.get_indexes();
            (indexes.start.max(start_index)..indexes.end.min(end_index)).filter_map(|index| record.create_leaf(index))
        });
        let mut byte_count = 0;
        let has_room = |leaf: &Vec<u8>| {
            byte_count += leaf.len();
            byte_count - leaf.len() <= MAX_BATCH_BYTES
        };
        let leaves: Vec<_> = all_leaves.map(|leaf| codec::encode(&leaf)).take_while(has_room).collect();
        let proof = RangeProof::read(&tree.reader, start_index..start_index + leaves.len() as u64, tree_size);
        let (proof, tree) = (proof.map_err(describe_storage_failure)?, tree.certified.clone());
        Ok(Response::Entries(Box::new(EntryBatch { leaves, proof, tree })))
    })
    .await
}

async fn find_command(node: &Node, command: CommandId) -> Result<Response, Refusal> {
    require_current(&node.get_newest_epoch()).await?;
    let mut locations = Vec::new();
    for epoch in node.list_epochs() {
        let (sender, receiver) = oneshot::channel();
        queue_input(&epoch, FinalityInput::FindCommand(command, sender))?;
        let history = receiver.await.map_err(|_| Refusal::NotReady)?;
        locations.extend(history.list_indexes().into_iter().map(|index| EntryLocation { log: epoch.log, index }));
    }
    locations.truncate(MAX_LOCATION_COUNT as usize);
    Ok(Response::Locations(locations))
}

async fn find_governance(epoch: Arc<Epoch>, skip_count: u32) -> Result<Response, Refusal> {
    let (reply, receiver) = oneshot::channel();
    let (skip_count, max_count) = (skip_count as usize, MAX_LOCATION_COUNT as usize);
    queue_input(&epoch, FinalityInput::FindGovernance { skip_count, max_count, reply })?;
    let indexes = receiver.await.map_err(|_| Refusal::NotReady)?;
    Ok(Response::Locations(indexes.into_iter().map(|index| EntryLocation { log: epoch.log, index }).collect()))
}

async fn list_control_entries(epoch: Arc<Epoch>, start_index: u64, max_count: u32) -> Result<Response, Refusal> {
    require_current(&epoch).await?;
    let (log, reader) = (epoch.log, epoch.get_active_branch().reader);
    let leaves = run_blocking(move || reader.read_control_leaves(start_index, max_count as usize)).await;
    let indexes = leaves.map_err(describe_storage_failure)?.into_iter().map(|(index, _)| index);
    let locations = indexes.map(|index| EntryLocation { log, index });
    Ok(Response::Locations(locations.collect()))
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
