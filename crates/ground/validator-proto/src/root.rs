//! Verifies root heads, witnessed anchors and pending revocations, from any source, for all logs of a validator.

use crate::{Clocks, job::Stage};
use orbital_finality::{FinalityError, PendingOperations};
use orbital_protocol::*;
use std::sync::Arc;

pub(crate) enum RootInput {
    Update(Box<RootUpdate>),
    Chunks(ValidatorId, Vec<StateChunk>),
    Snapshot(Arc<RootSnapshot>),
    WitnessedAnchors(Vec<RootAnchor>),
    Revocation(SignedGovernance),
}

/// The fields of [`crate::NodeView`] with the same names.
pub(crate) struct RootOutput {
    pub snapshot: Arc<RootSnapshot>,
    pub witnessed_anchors: Arc<WitnessedAnchors>,
    pub client_registry: Hashed<Registry>,
    pub revocations: Arc<[SignedGovernance]>,
}

pub(crate) struct RootStage {
    verifier: RootVerifier,
    snapshot: Arc<RootSnapshot>,
    witnessed_anchors: Arc<WitnessedAnchors>,
    chunk_store: ChunkStore<ValidatorId>,
    /// A revocation outlives the epoch in which it was learned.
    revocations: PendingOperations,
}

impl RootStage {
    pub fn new(verifier: RootVerifier, snapshot: Arc<RootSnapshot>) -> Self {
        Self {
            revocations: PendingOperations::new(verifier.get_context().clone(), snapshot.clone()),
            verifier,
            snapshot,
            witnessed_anchors: Arc::default(),
            chunk_store: ChunkStore::default(),
        }
    }

    pub fn get_output(&self) -> RootOutput {
        RootOutput {
            snapshot: self.snapshot.clone(),
            witnessed_anchors: self.witnessed_anchors.clone(),
            client_registry: self.revocations.get_client_registry().clone(),
            revocations: self.revocations.list_revocations().cloned().collect(),
        }
    }

    fn handle_input(&mut self, input: RootInput) -> Result<(), FinalityError> {
        let snapshot = match input {
            // Several gateways deliver each head, and only the first copy needs verification.
            RootInput::Update(update)
                if update.head.header.get_position() <= self.snapshot.head.header.get_position() =>
            {
                return Ok(());
            }
            RootInput::Update(update) => match self.chunk_store.assemble_update(&update, &self.snapshot) {
                Ok(update) => Arc::new(update.into_snapshot(&self.snapshot)),
                Err(error) => {
                    tracing::debug!(%error, "cannot assemble a root head; its sender will repeat it");
                    return Ok(());
                }
            },
            RootInput::Chunks(peer, chunks) => {
                chunks.iter().for_each(|chunk| _ = self.chunk_store.insert_chunk(peer, chunk));
                return Ok(());
            }
            RootInput::Snapshot(snapshot) => snapshot,
            RootInput::WitnessedAnchors(anchors) => {
                return anchors.into_iter().try_for_each(|anchor| self.add_witnessed_anchor(anchor));
            }
            RootInput::Revocation(signed) => {
                let is_new = self.revocations.insert_operation(&signed)?;
                if is_new {
                    tracing::info!(operation = %signed.operation.compute_id().hash, "adopted a pending revocation");
                }
                return Ok(());
            }
        };
        if snapshot.is_newer_than(&self.snapshot) {
            self.verifier.verify_snapshot(&snapshot)?;
            self.revocations.set_head(snapshot.clone());
            Arc::make_mut(&mut self.witnessed_anchors).prune_anchors(&snapshot);
            self.snapshot = snapshot;
            self.chunk_store = ChunkStore::default();
        }
        Ok(())
    }

    fn add_witnessed_anchor(&mut self, anchor: RootAnchor) -> Result<(), FinalityError> {
        // The node compares pointers, so a known anchor must not cause a copy.
        if self.witnessed_anchors.is_new_anchor(&self.snapshot, &anchor) {
            Arc::make_mut(&mut self.witnessed_anchors).insert_anchor(&self.verifier, &self.snapshot, anchor)?;
        }
        Ok(())
    }
}

impl Stage for RootStage {
    type Context = ();
    type Input = RootInput;
    type Output = RootOutput;

    fn process_inputs(&mut self, _: Clocks, (): (), inputs: Vec<RootInput>) -> RootOutput {
        for input in inputs {
            if let Err(error) = self.handle_input(input) {
                tracing::debug!(%error, "rejected a root head, a witnessed anchor or a revocation");
            }
        }
        self.get_output()
    }
}
