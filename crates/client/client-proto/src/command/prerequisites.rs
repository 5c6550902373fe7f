//! Reads the commands of earlier stages, on which the status of a rollout's command depends.

use crate::forecast::ForecastSubject;
use crate::predecessors::sort_topologically;
use crate::{Client, CommandReport};
use orbital_protocol::*;
use std::borrow::Cow;
use std::collections::BTreeSet;

impl Client {
    /// Like [`Self::sort_with_predecessors`], with the prerequisites too. One that cannot be read is omitted, and then denies no run.
    pub(crate) async fn sort_with_required_commands<'a>(
        &self,
        reports: &[&'a CommandReport],
        other_subjects: &[ForecastSubject],
    ) -> (Vec<Cow<'a, CommandReport>>, BTreeSet<CommandId>) {
        let (mut reports, unread_ids) = self.sort_with_predecessors(reports, other_subjects).await;
        let staged = reports.iter().find(|report| !report.command.order.list_prerequisites().is_empty());
        let Some(center) = staged.map(|report| report.location.log.center) else { return (reports, unread_ids) };
        let mut visited_ids = BTreeSet::from_iter(reports.iter().map(|report| report.id));
        visited_ids.extend(&unread_ids);
        let max_count = reports.len() + MAX_CAMPAIGN_COMMAND_COUNT;
        let mut start_index = 0;
        while start_index < reports.len() && reports.len() < max_count {
            let mut ids = Vec::new();
            for report in reports[start_index..].iter().filter(|report| !report.is_terminal) {
                ids.extend(report.command.order.list_required_commands().filter(|id| visited_ids.insert(*id)));
            }
            ids.truncate(max_count - reports.len());
            start_index = reports.len();
            let result = self.limit_optional_read(center, Box::pin(self.list_reports(center, &ids, Vec::new()))).await;
            reports.extend(result.unwrap_or_default().into_iter().map(Cow::Owned));
        }
        (sort_topologically(reports, |report| (report.id, &report.command.order)), unread_ids)
    }
}
