//! Turns committed submissions into proofs, and finds the first result of a repeated one.

use super::tree::{describe_storage_failure, get_root_log, get_tree};
use crate::{
    epoch::Epoch,
    node::{Node, run_blocking},
};
use orbital_ledger::{Placement, SharedSubmission};
use orbital_merkle::RangeProof;
use orbital_net::{
    Frame,
    ledger::{CommittedRun, Refusal, ServerMessage},
};
use orbital_protocol::{Checkpoint, LogId, MissionTime, PrincipalId, SignedSubmission};
use std::ops::Range;

/// One committed submission, or consecutive ones of a client whose leaves are adjacent and have one time.
pub(super) struct Run {
    log: LogId,
    client: PrincipalId,
    sequences: Range<u64>,
    indexes: Range<u64>,
    time: MissionTime,
}

impl Run {
    pub fn new(SignedSubmission { submission, .. }: &SignedSubmission, placement: Placement) -> Self {
        let Placement { first_index, time } = placement;
        let indexes = first_index..first_index + submission.entries.len() as u64;
        Self {
            log: submission.log,
            client: submission.client,
            sequences: submission.sequence..submission.sequence + 1,
            indexes,
            time,
        }
    }

    /// Appends the proof, after its tree unless that is `sent_tree`, or else a refusal for each submission.
    pub fn write_frames(&self, node: &Node, sent_tree: &mut Option<Checkpoint>, frames: &mut Vec<Frame>) {
        if let Err(refusal) = self.write_proof(node, sent_tree, frames) {
            let refuse = |sequence| ServerMessage::Refused { log: self.log, sequence, refusal: refusal.clone() };
            frames.extend(self.sequences.clone().map(|sequence| Frame::encode_message(&refuse(sequence))));
        }
    }

    fn write_proof(
        &self,
        node: &Node,
        sent_tree: &mut Option<Checkpoint>,
        frames: &mut Vec<Frame>,
    ) -> Result<(), Refusal> {
        let epoch = node.get_epoch(self.log).ok_or(Refusal::NotReady)?;
        let tree = get_tree(&epoch)?.filter(|tree| tree.get_checkpoint().size >= self.indexes.end);
        let tree = tree.ok_or(Refusal::NotReady)?;
        let checkpoint = *tree.get_checkpoint();
        let proof = RangeProof::read(&tree.reader, self.indexes.clone(), checkpoint.size);
        let run = CommittedRun {
            first_sequence: self.sequences.start,
            submission_count: (self.sequences.end - self.sequences.start) as u32,
            time: self.time,
            proof: proof.map_err(describe_storage_failure)?,
        };
        if sent_tree.replace(checkpoint) != Some(checkpoint) {
            frames.push(tree.frame.clone());
        }
        frames.push(Frame::encode_message(&ServerMessage::Committed(run)));
        Ok(())
    }
}

/// Appends `next` to the last run if it continues it, and as a new run otherwise.
pub(super) fn extend_runs(runs: &mut Vec<Run>, next: Run) {
    match runs.last_mut() {
        Some(last)
            if (last.log, last.client, last.time, last.sequences.end, last.indexes.end)
                == (next.log, next.client, next.time, next.sequences.start, next.indexes.start) =>
        {
            (last.sequences.end, last.indexes.end) = (next.sequences.end, next.indexes.end);
        }
        _ => runs.push(next),
    }
}

/// Looks for the submission's sequence number in the stored log.
pub(super) async fn find_commit(node: &Node, signed: &SharedSubmission) -> Result<Run, Refusal> {
    let (epoch, signed) = (node.get_epoch(signed.submission.log).ok_or(Refusal::NotReady)?, signed.clone());
    run_blocking(move || look_up_submission(&epoch, &signed)).await
}

/// [`Refusal::EpochClosed`] lets the client submit the entries again in the next log, so it is given only if they can
/// never be final in this one: they are absent from a log with its closing entry, or from the root's last anchor.
fn look_up_submission(epoch: &Epoch, signed: &SignedSubmission) -> Result<Run, Refusal> {
    // Both are read before the lookup, so that a miss in a complete log is final.
    let (prover, tree) = (epoch.get_prover(), get_tree(epoch)?);
    let reader = tree.as_ref().map_or_else(|| epoch.get_active_branch().reader, |tree| tree.reader.clone());
    let has_closing_entry = reader.get_next_sequence(PrincipalId::LEDGER) > 0;
    let final_size = tree.map_or(0, |tree| tree.get_checkpoint().size);
    let record = reader.find_submission(signed.submission.client, signed.submission.sequence);
    let record = record.map_err(describe_storage_failure)?;
    let root_log = get_root_log(epoch, &prover);
    let is_never_final = match &record {
        Some(record) if record.get_indexes().end <= final_size => {
            let placement = Placement { first_index: record.first_index, time: record.time };
            let is_same = record.signed == *signed;
            return is_same.then(|| Run::new(signed, placement)).ok_or(Refusal::SequenceConflict);
        }
        Some(record) if !root_log.status.is_active() && record.first_index < final_size => {
            let (first_index, log) = (record.first_index, epoch.log);
            return Err(Refusal::Invalid(format!(
                "a fork closed {log} inside this submission: only its entries {first_index}..{final_size} are final"
            )));
        }
        _ if root_log.status.is_active() => record.is_none() && has_closing_entry && prover.is_acknowledging(),
        _ => final_size == root_log.get_size(),
    };
    let current_log = prover.get_knowledge().snapshot.state.registry.get_current_log(epoch.log.center);
    Err(match current_log.filter(|current_log| *current_log != epoch.log) {
        Some(current_log) if is_never_final => Refusal::EpochClosed { current_log },
        None if !prover.is_acknowledging() => Refusal::Forked,
        _ => Refusal::NotReady,
    })
}
