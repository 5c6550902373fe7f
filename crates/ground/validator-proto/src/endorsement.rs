//! The stage that runs the [`EndorsementSigner`], which checks signatures and syncs its record.

use crate::{Clocks, NodeConfig, job::Stage};
use orbital_finality::{EndorsementRecord, EndorsementSigner, EndorserEffects, EndorserMessage};
use orbital_protocol::*;
use std::{io, sync::Arc};

const RECORD_FORMAT_VERSION: u8 = 1;

pub(crate) enum EndorsementInput {
    Gateway(NodeId, ToEndorser),
    Claims(NodeId, ResolutionRequest),
    Peer(LogId, ValidatorId, EndorserMessage),
    PeerUp(ValidatorId),
}

pub(crate) struct EndorsementStage {
    config: Arc<NodeConfig>,
    /// `None` until the record has been read.
    machine: Option<EndorsementSigner>,
    /// The newest record, if its write has failed.
    unwritten_record: Option<EndorsementRecord>,
    has_failed: bool,
}

impl EndorsementStage {
    pub fn new(config: Arc<NodeConfig>) -> Self {
        Self { config, machine: None, unwritten_record: None, has_failed: false }
    }

    fn run_machine(
        &mut self,
        now: MissionTime,
        head: Arc<RootSnapshot>,
        inputs: Vec<EndorsementInput>,
    ) -> io::Result<EndorserEffects> {
        let NodeConfig { endorsement_store, verifier, identities, .. } = &*self.config;
        let machine = match &mut self.machine {
            Some(machine) => machine,
            None => {
                let decode_record = |bytes: Vec<u8>| codec::decode_versioned(RECORD_FORMAT_VERSION, &bytes);
                let record =
                    endorsement_store.read_record()?.map(decode_record).transpose().map_err(io::Error::other)?;
                let signers = identities.iter().map(|identity| identity.signer.clone()).collect();
                self.machine.insert(EndorsementSigner::new(
                    verifier.get_context().clone(),
                    signers,
                    head.clone(),
                    record,
                ))
            }
        };
        machine.handle_head(head);
        for input in inputs {
            let mut result = Ok(());
            match input {
                EndorsementInput::Gateway(gateway, message) => {
                    result = machine.handle_gateway_message(now, gateway, message)
                }
                EndorsementInput::Claims(gateway, request) => machine.answer_claims(gateway, &request),
                EndorsementInput::Peer(log, peer, message) => result = machine.handle_peer_message(log, peer, message),
                EndorsementInput::PeerUp(peer) => machine.request_reports(Some(peer)),
            }
            if let Err(error) = result {
                tracing::debug!(%error, "the endorser ignored an invalid input");
            }
        }
        let mut effects = machine.poll_effects();
        self.unwritten_record = effects.record.take().or(self.unwritten_record.take());
        if let Some(record) = &self.unwritten_record {
            if let Err(error) = endorsement_store.write_record(&codec::encode_versioned(RECORD_FORMAT_VERSION, record))
            {
                // A full disk must not keep the ranges from a ruling.
                effects.gateway_messages.retain(|(_, message)| matches!(message, ToGateway::Resolution(_)));
                self.report_failure(&error);
                return Ok(effects);
            }
            self.unwritten_record = None;
        }
        self.has_failed = false;
        Ok(effects)
    }

    fn report_failure(&mut self, error: &io::Error) {
        if !std::mem::replace(&mut self.has_failed, true) {
            tracing::error!(%error, "endorsing nothing until the endorsement record can be read and written");
        }
    }
}

impl Stage for EndorsementStage {
    type Context = Arc<RootSnapshot>;
    type Input = EndorsementInput;
    /// Its record is written, and absent.
    type Output = EndorserEffects;

    fn process_inputs(
        &mut self,
        clocks: Clocks,
        head: Self::Context,
        inputs: Vec<EndorsementInput>,
    ) -> EndorserEffects {
        self.run_machine(clocks.mission_time, head, inputs).unwrap_or_else(|error| {
            self.report_failure(&error);
            EndorserEffects::default()
        })
    }
}
