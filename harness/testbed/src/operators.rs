//! The operators of one center: they read its ledger, and answer the holds of its commands.

use crate::center::{CenterClient, OPERATORS};
use crate::context::Context;
use orbital_client::EntryLocation;
use orbital_cluster::ProcessId;
use orbital_config::NodeFiles;
use orbital_protocol::{CommandId, LogId, NodeId, RootVerifier, StandardScheme};
use orbital_scenario::Subject;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::task::JoinSet;

const REVIEW_INTERVAL: Duration = Duration::from_millis(200);

impl CenterClient {
    /// Confirms or cancels held commands, for as long as it runs.
    pub async fn answer_holds(self: Arc<Self>, context: Arc<Context>) {
        let scenario = &context.scenario;
        let mut next_indexes = BTreeMap::new();
        let mut submissions = JoinSet::new();
        let verifier = RootVerifier::new(&context.genesis, Arc::new(StandardScheme::default()));
        loop {
            tokio::time::sleep(REVIEW_INTERVAL).await;
            if let Err(error) = self.read_new_links(&context, &verifier, &mut next_indexes).await {
                tracing::debug!(center = %self.center, %error, "cannot read the outcome chains");
                continue;
            }
            let now = context.clock.get_time();
            for (index, command) in
                scenario.commands.iter().enumerate().filter(|(_, other)| other.center == self.center)
            {
                let has_run = |id| may_have_run(&context, command.satellite, id);
                let Some(order) = context.operators.lock().answer_hold(now, index, has_run) else { continue };
                let client = self.clone();
                let entry = self.sign_command(order, &OPERATORS);
                submissions.spawn(async move {
                    client.follow_entry(client.submit_entry(Subject::Probe, entry).await).await;
                });
            }
        }
    }

    /// Shows the operators the valid links from `next_indexes` on, and advances those.
    async fn read_new_links(
        &self,
        context: &Context,
        verifier: &RootVerifier,
        next_indexes: &mut BTreeMap<LogId, u64>,
    ) -> anyhow::Result<()> {
        let client = self.get_client();
        let center = self.center;
        for log in (0..=client.get_session().get_current_log(center)?.epoch).map(|epoch| LogId { center, epoch }) {
            let index = next_indexes.entry(log).or_default();
            while let entries @ [.., (last, _)] =
                &client.list_control_entries(EntryLocation { log, index: *index }).await?[..]
            {
                // The head has the committee whose keys signed these links.
                verifier.verify_snapshot(&client.get_session().get_head())?;
                *index = last.index + 1;
                for (_, leaf) in entries {
                    context.operators.lock().record_leaf(verifier, leaf);
                }
            }
        }
        Ok(())
    }
}

/// Reads the flight software's log, which stands in for telemetry. An unreadable log does not exclude a run.
fn may_have_run(context: &Context, satellite: NodeId, command: CommandId) -> bool {
    let directory = context.cluster.get_process_directory(ProcessId::Satellite(satellite));
    let executions = orbital_satellite::read_executions(&directory.join(NodeFiles::get_default_log_directory()));
    executions.map_or(true, |executions| executions.iter().any(|execution| execution.command == command))
}
