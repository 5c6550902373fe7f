//! Reads the predecessors of commands, and puts each command before its successors.

use crate::forecast::ForecastSubject;
use crate::{Client, ClientError, CommandReport};
use orbital_protocol::*;
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

/// The lookups per chain. The next predecessor counts as unread, so its successors get no forecast.
const MAX_LOOKUP_COUNT: usize = 256;
/// From this lookup on, a command's campaign is read at once.
const BULK_LOOKUP_COUNT: usize = 16;

impl Client {
    /// Adds the logged predecessors of `reports` and of `other_subjects`, and puts each command before its successors. Also
    /// returns the predecessors that were not read.
    pub(crate) async fn sort_with_predecessors<'a>(
        &self,
        reports: &[&'a CommandReport],
        other_subjects: &[ForecastSubject],
    ) -> (Vec<Cow<'a, CommandReport>>, BTreeSet<CommandId>) {
        let get_predecessor = |report: &CommandReport| {
            let id = report.command.order.predecessor.filter(|_| !report.is_terminal)?;
            Some((report.location.log.center, id))
        };
        let other_predecessors =
            other_subjects.iter().filter_map(|subject| Some((subject.location.log.center, subject.order.predecessor?)));
        let chain_ends =
            Vec::from_iter(reports.iter().filter_map(|report| get_predecessor(report)).chain(other_predecessors));
        let mut known_ids = BTreeSet::from_iter(reports.iter().map(|report| report.id));
        known_ids.extend(other_subjects.iter().map(|subject| subject.id));
        let mut all_reports = Vec::from_iter(reports.iter().copied().map(Cow::Borrowed));
        let mut unread_ids = BTreeSet::new();
        let mut campaign_reports = BTreeMap::new();
        for chain_end in chain_ends {
            let mut next = Some(chain_end);
            let mut lookup_count = 0;
            while let Some((center, id)) = next.take().filter(|(_, id)| known_ids.insert(*id)) {
                let result = match campaign_reports.remove(&id) {
                    Some(report) => Ok(report),
                    None if lookup_count == MAX_LOOKUP_COUNT => {
                        unread_ids.insert(id);
                        break;
                    }
                    None => {
                        lookup_count += 1;
                        let result = self.get_command_report(center, id).await;
                        if let Some(report) = result.as_ref().ok().filter(|_| lookup_count >= BULK_LOOKUP_COUNT) {
                            campaign_reports.extend(Box::pin(self.read_campaign_neighbors(report)).await);
                        }
                        result
                    }
                };
                match result {
                    Ok(report) => {
                        next = get_predecessor(&report);
                        all_reports.push(Cow::Owned(report));
                    }
                    Err(error) => {
                        let is_absent = matches!(error, ClientError::CommandNotFound { .. }) && !error.is_retryable();
                        unread_ids.extend((!is_absent).then_some(id));
                    }
                }
            }
        }
        (sort_topologically(all_reports, |report| (report.id, &report.command.order)), unread_ids)
    }

    /// Returns the earlier commands of the campaign of `report` that can be read. The others need a lookup each.
    async fn read_campaign_neighbors(&self, report: &CommandReport) -> Vec<(CommandId, CommandReport)> {
        let ids = self.list_campaign_neighbors(report.location, &report.command.order).await;
        if ids.is_empty() {
            return Vec::new();
        }
        let reports = self.list_reports(report.location.log.center, &ids, Vec::new()).await;
        reports.into_iter().flatten().map(|report| (report.id, report)).collect()
    }
}

/// Keeps the first item of each identifier, and moves only the commands that an earlier item requires. An identifier is a
/// hash over those that its order names, so there is no cycle.
pub(crate) fn sort_topologically<T>(items: Vec<T>, get_command: impl Fn(&T) -> (CommandId, &CommandOrder)) -> Vec<T> {
    let mut stack = Vec::from_iter(items.iter().rev().map(|item| get_command(item).0));
    let mut remaining = BTreeMap::from_iter(items.into_iter().rev().map(|item| (get_command(&item).0, item)));
    let mut sorted = Vec::new();
    while let Some(id) = stack.last().copied() {
        let required = remaining.get(&id).and_then(|item| {
            get_command(item).1.list_required_commands().find(|required| remaining.contains_key(required))
        });
        match required {
            Some(required) => stack.push(required),
            None => sorted.extend(stack.pop().and_then(|id| remaining.remove(&id))),
        }
    }
    sorted
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_fixtures::TestFleet;

    #[test]
    fn sort_long_reversed_chain_with_repetitions() {
        let mut chain: Vec<(CommandId, CommandOrder)> = Vec::new();
        for nonce in 0..2000 {
            let predecessor = chain.last().map(|(id, _)| *id);
            let order = CommandOrder { predecessor, ..TestFleet::create_order(NodeId(1), HOUSEKEEPING_APID, nonce) };
            chain.push((order.compute_id(), order));
        }
        let items = Vec::from_iter(chain.iter().rev().chain(&chain).cloned());
        assert_eq!(sort_topologically(items, |(id, order)| (*id, order)), chain);
    }
}
