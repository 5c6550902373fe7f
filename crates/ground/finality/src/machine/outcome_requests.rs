//! Gives a gateway the logged outcomes that it has dropped.

use super::Finality;
use orbital_merkle::{MerkleError, SourceError, prove_inclusion};
use orbital_protocol::*;

impl Finality {
    /// Answers [`FromGateway::FindOutcomes`]. The gateway asks again for an outcome that cannot be read.
    pub fn prove_terminal_outcomes(&self, view: &dyn LogView, commands: &[(NodeId, CommandId)]) -> Vec<ToGateway> {
        let results = commands.iter().map(|&(satellite, command)| {
            let result = self.prove_terminal_outcome(view, satellite, command);
            result.inspect_err(|error| tracing::warn!(log = %self.log, %command, %error, "cannot read an outcome"))
        });
        results.filter_map(Result::ok).flatten().collect()
    }

    /// Returns the answer to [`FromGateway::FindOutcomes`] for one `command` of `satellite`, if this log has one.
    pub fn prove_terminal_outcome(
        &self,
        view: &dyn LogView,
        satellite: NodeId,
        command: CommandId,
    ) -> Result<Option<ToGateway>, MerkleError> {
        let Some(record) = &self.prover.knowledge.matching_record else { return Ok(None) };
        let final_size = record.record.checkpoint.size;
        let index = (self.command_index.find_terminal_outcome_index(satellite, command))
            .map_err(|error| SourceError(error.to_string()))?;
        let Some(index) = index.filter(|index| (index + 1..=self.size).contains(&final_size)) else { return Ok(None) };
        let inclusion = prove_inclusion(view, index, final_size)?;
        let leaves = vec![IncludedLeaf { leaf: view.read_leaf(index)?, index, inclusion }];
        Ok(Some(ToGateway::FinalEntries { record: record.clone(), leaves }))
    }
}
