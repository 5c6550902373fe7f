//! Selects the commands of one page of a list.

use super::{ArchivedCommands, CommandCategory, CommandSummary, SortKey, create_list_prefix};
use itertools::{Either, Itertools};
use orbital_client::CommandStage;
use orbital_protocol::*;
use orbital_search::Order;
use std::{cmp::Ordering, io, ops::Range};

pub(crate) struct CommandQuery {
    pub center: Option<NodeId>,
    pub satellite: Option<NodeId>,
    /// Lowercase hexadecimal digits.
    pub id_prefix: Option<String>,
    pub stages: Option<Vec<CommandStage>>,
    pub class: Option<CommandClass>,
    pub is_terminal: Option<bool>,
    /// These two apply to the entries that issue or approve a command.
    pub client: Option<PrincipalId>,
    pub period: Range<MissionTime>,
    pub packet_digest: Option<Hash>,
    pub cursor: Option<SortKey>,
    pub order: Order,
    pub limit: usize,
}

/// Of the commands that match, those after the cursor that can be on the page, and how many there are on all pages.
#[derive(Default)]
pub(crate) struct Matches {
    pub items: Vec<(SortKey, CommandId)>,
    pub total_count: usize,
}

impl CommandQuery {
    fn matches_category(&self, category: &CommandCategory) -> bool {
        self.center.is_none_or(|center| category.centers.contains(&center))
            && self.satellite.is_none_or(|satellite| satellite == category.satellite)
            && self.stages.as_ref().is_none_or(|stages| stages.contains(&category.stage))
            && self.class.is_none_or(|class| class == category.class)
            && self.is_terminal.is_none_or(|expected| expected == category.is_terminal)
    }

    fn depends_only_on_category(&self) -> bool {
        self.id_prefix.is_none()
            && self.client.is_none()
            && self.packet_digest.is_none()
            && self.period == (MissionTime::ZERO..MissionTime::MAX)
    }

    fn compare_keys(&self, left: &SortKey, right: &SortKey) -> Ordering {
        if self.order == Order::Ascending { left.cmp(right) } else { right.cmp(left) }
    }

    /// Returns the key of `command` if it matches.
    fn select_command(&self, command: &CommandSummary) -> Option<SortKey> {
        let is_submission_selected = |(client, time): &(PrincipalId, MissionTime)| {
            self.client.is_none_or(|expected| expected == *client) && self.period.contains(time)
        };
        let is_match = self.matches_category(&command.category)
            && self.id_prefix.as_ref().is_none_or(|prefix| command.id.to_string().starts_with(prefix))
            && self.packet_digest.is_none_or(|digest| Some(digest) == command.packet_digest)
            && command.submissions.iter().any(is_submission_selected);
        command.get_sort_key(self.center).filter(|_| is_match)
    }

    fn is_after_cursor(&self, key: &SortKey) -> bool {
        self.cursor.is_none_or(|cursor| self.compare_keys(key, &cursor).is_gt())
    }

    pub fn add_command(&self, matches: &mut Matches, command: &CommandSummary) {
        let Some(key) = self.select_command(command) else { return };
        matches.total_count += 1;
        matches.items.extend(self.is_after_cursor(&key).then_some((key, command.id)));
    }

    /// Returns the commands of the page, and the key after which the next page starts.
    pub fn select_page(&self, mut items: Vec<(SortKey, CommandId)>) -> (Vec<CommandId>, Option<SortKey>) {
        items.sort_unstable_by(|left, right| self.compare_keys(&left.0, &right.0).then(left.1.cmp(&right.1)));
        // A satellite's copy can claim the location of another command. A page keeps such commands together.
        let last_key = items.get(self.limit - 1).map(|(key, _)| *key);
        let item_count =
            items.partition_point(|(key, _)| last_key.is_none_or(|last| self.compare_keys(key, &last).is_le()));
        (items[..item_count].iter().map(|(_, id)| *id).collect(), last_key.filter(|_| item_count < items.len()))
    }
}

impl ArchivedCommands {
    /// Adds the archived commands that match `query` and satisfy `is_selected`. It waits for the disk.
    pub fn add_matches(
        &self,
        query: &CommandQuery,
        is_selected: impl Fn(&CommandCategory) -> bool,
        matches: &mut Matches,
    ) -> io::Result<()> {
        // By success, since the other commands are few and would take a scan of all to find.
        let mut counts = [0; 2];
        for (category, count) in &self.counts.lock().commands {
            if query.matches_category(category) && is_selected(category) {
                counts[usize::from(category.is_success())] += count;
            }
        }
        if counts == [0; 2] {
            return Ok(());
        }
        if !query.depends_only_on_category() {
            let candidates = self.read_candidates(query).filter_ok(|command| is_selected(&command.category));
            return candidates
                .process_results(|commands| commands.for_each(|command| query.add_command(matches, &command)));
        }
        for (is_success, count) in [false, true].into_iter().zip(counts).filter(|(_, count)| *count > 0) {
            matches.total_count += count;
            let commands = self.read_list(query, is_success).filter_ok(|command| is_selected(&command.category));
            let items = commands.filter_map_ok(|command| Some((query.select_command(&command)?, command.id)));
            items.process_results(|items| {
                let mut last_key = None;
                for (position, (key, id)) in items.take(count).filter(|(key, _)| query.is_after_cursor(key)).enumerate()
                {
                    matches.items.push((key, id));
                    // One command beyond the page shows that there is a next one.
                    if last_key.replace(key) != Some(key) && position >= query.limit {
                        break;
                    }
                }
            })?;
        }
        Ok(())
    }

    /// Lists one part of the list of `query`, from its cursor on.
    fn read_list(&self, query: &CommandQuery, is_success: bool) -> impl Iterator<Item = io::Result<CommandSummary>> {
        let prefix = create_list_prefix(query.center, is_success);
        let create_key = |suffix: Vec<u8>| [&prefix[..], &suffix].concat();
        let cursor = query.cursor.map(|cursor| create_key(cursor.to_bytes()));
        // No time begins with this byte.
        let end = create_key(vec![u8::MAX]);
        match query.order {
            Order::Ascending => Either::Left(self.lists.read_range(&cursor.unwrap_or(prefix), Some(&end))),
            Order::Descending => Either::Right(self.lists.read_range(&prefix, Some(&cursor.unwrap_or(end))).rev()),
        }
    }

    /// Lists a superset of the matches.
    fn read_candidates(&self, query: &CommandQuery) -> impl Iterator<Item = io::Result<CommandSummary>> {
        match &query.id_prefix {
            Some(digits) => {
                let bytes = hex::decode(&digits[..digits.len() / 2 * 2]).expect("id_prefix has hexadecimal digits");
                Either::Left(self.summaries.read_prefix(&bytes))
            }
            None => Either::Right(self.submission_times.read_range(&query.period.start.0.to_be_bytes(), None)),
        }
    }
}
