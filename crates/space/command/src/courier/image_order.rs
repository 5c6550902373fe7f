//! Selects the blobs that a node keeps, and the order of their transfer.

use super::blobs::{BlobStore, ImageClaim};
use super::bundles::HeldBundle;
use super::due_times::compute_untimed_deadline;
use super::{Courier, interleave_shares, is_overdue};
use crate::blob::CHUNK_BYTES;
use crate::gate::get_command;
use crate::{Blob, HOUR_MS};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};

/// A load claims its signers' share at most this long before its transfer must begin.
const MAX_SHARE_LEAD_MS: u64 = 48 * HOUR_MS;
/// It does so at least this long before, because the selection is renewed only every 10 minutes.
const MIN_SHARE_LEAD_MS: u64 = HOUR_MS / 3;

/// When a command should run.
#[derive(Clone, Copy)]
struct RunTime {
    /// For an untimed command that can start, it advances with the clock.
    deadline: MissionTime,
    /// As of when the command became due.
    fixed_deadline: MissionTime,
    is_timed: bool,
}

/// A held software load.
#[derive(Clone, Copy)]
struct RankedLoad<'a> {
    command: CommandId,
    held: &'a HeldBundle,
    image: BlobId,
    /// The [`RunTime::fixed_deadline`] of the load, or of a more urgent successor.
    deadline: MissionTime,
}

/// For each held load, the images that have preceded it within its margin, with the most bytes of each that this node has held.
pub type MarginUsage = BTreeMap<CommandId, BTreeMap<BlobId, u32>>;

/// The images and plans of a node, and the progress of their transfers.
pub struct ImageStore {
    pub blobs: BlobStore,
    /// Caches the valid signers of held software loads.
    load_signers: BTreeMap<CommandId, BTreeSet<PrincipalId>>,
    margin_usage: MarginUsage,
    /// Per peer and blob, the number of chunks left in the current cycle of one-way passes.
    pub blind_cursors: BTreeMap<(NodeId, BlobId), u32>,
    /// Per target and image, the number of chunks that were not sent when their last two-way pass ended.
    pub unsent_chunk_counts: BTreeMap<(NodeId, BlobId), u32>,
}

impl ImageStore {
    pub fn new(blobs: BlobStore) -> Self {
        Self {
            blobs,
            load_signers: BTreeMap::new(),
            margin_usage: MarginUsage::new(),
            blind_cursors: BTreeMap::new(),
            unsent_chunk_counts: BTreeMap::new(),
        }
    }
}

impl Courier {
    /// Like [`Self::update_needed_blobs`], after a change of `held` alone. Other commands do not affect images.
    pub(super) fn update_blobs_for_bundle(&mut self, now: MissionTime, held: &HeldBundle) {
        if held.get_image().is_some() || self.bundles.has_any_load(held.get_order().satellite) {
            self.update_needed_blobs(now);
        }
    }

    pub(super) fn update_needed_blobs(&mut self, now: MissionTime) {
        let node = self.config.node;
        let has_ended =
            |load: &gateway::OrderSummary| now > load.not_after || self.outcomes.has_ended(load.satellite, load.id);
        self.images.blobs.remove_announced_loads(has_ended);
        let mut margin_usage = self.take_margin_usage();
        let mut load_signers = std::mem::take(&mut self.images.load_signers);
        load_signers.retain(|command, _| self.bundles.find_bundle(*command).is_some());
        let (own, mut carried): (Vec<_>, Vec<_>) =
            self.rank_loads(now, node).into_iter().partition(|load| load.held.get_order().satellite == node);
        carried
            .retain(|load| now <= load.held.get_order().not_after && (node.is_center() || is_overdue(now, load.held)));
        for RankedLoad { command, held, .. } in own.iter().chain(&carried) {
            load_signers.entry(*command).or_insert_with(|| {
                let context = self.config.verifier.get_context();
                get_command(&held.bundle).list_valid_signers(context, &self.root.registry).map(|(id, _)| id).collect()
            });
        }
        let claims = [&own, &carried].map(|loads| self.list_image_claims(now, loads, &load_signers));
        let carried_images = claims[1].iter().map(|claim| claim.image);
        let own_images = self.order_transfers(now, &own, &mut margin_usage).into_iter().map(|load| load.image);
        let transfer_order = Vec::from_iter(own_images.chain(carried_images));
        self.images.load_signers = load_signers;
        self.images.margin_usage = margin_usage;
        let plan = Some(self.root.registry.contact_plan);
        let plan = plan.filter(|plan| *plan != self.config.plan_id && plan.size <= MAX_BLOB_BYTES);
        let dictionaries = self.root.registry.extensions.dictionaries.iter().copied();
        let dictionaries = dictionaries.filter(|dictionary| node.is_center() && dictionary.size <= MAX_BLOB_BYTES);
        self.images.blobs.set_needed_blobs(
            plan.into_iter().chain(dictionaries).collect(),
            &claims.concat(),
            transfer_order,
        );
    }

    /// Lists the images of `target` in the order of their transfer, each with the arrival time of its load.
    pub(super) fn order_images(&mut self, now: MissionTime, target: NodeId) -> Vec<(BlobId, MissionTime)> {
        let mut margin_usage = self.take_margin_usage();
        let mut loads = self.rank_loads(now, target);
        loads.retain(|load| load.held.get_order().satellite == target);
        let transfers = self.order_transfers(now, &loads, &mut margin_usage);
        let images = transfers.into_iter().map(|load| (load.image, load.held.received_at)).collect();
        self.images.margin_usage = margin_usage;
        images
    }

    /// Lists the held loads of `target` in the order of [`Self::order_images`], without charging their margins.
    pub fn list_loads_in_transfer_order(&self, now: MissionTime, target: NodeId) -> Vec<CommandId> {
        if !self.bundles.has_any_load(target) {
            return Vec::new();
        }
        let mut loads = self.rank_loads(now, target);
        loads.retain(|load| load.held.get_order().satellite == target);
        let transfers = self.order_transfers(now, &loads, &mut self.images.margin_usage.clone());
        transfers.into_iter().map(|load| load.command).collect()
    }

    /// Returns the usage of the held loads' margins, with the chunks that have arrived since the last call.
    fn take_margin_usage(&mut self) -> MarginUsage {
        let mut margin_usage = std::mem::take(&mut self.images.margin_usage);
        margin_usage.retain(|command, _| self.bundles.find_bundle(*command).is_some());
        for (&image, used_bytes) in margin_usage.values_mut().flatten() {
            let Some(blob) = self.images.blobs.get_blob(image) else { continue };
            let chunk_count = Blob::count_chunks(image) - blob.get_missing_count();
            *used_bytes = image.size.min(chunk_count * CHUNK_BYTES as u32).max(*used_bytes);
        }
        margin_usage
    }

    /// Orders the ranked `loads` of one target for transfer. The rank of a timed load has a margin of its image's size.
    /// Untimed loads whose windows end before it is due use that margin, and precede it. `margin_usage` keeps their
    /// transferred bytes charged after they have ended.
    fn order_transfers<'a>(
        &'a self,
        now: MissionTime,
        loads: &[RankedLoad<'a>],
        margin_usage: &mut MarginUsage,
    ) -> Vec<RankedLoad<'a>> {
        let mut expiring = self.list_loads_by_window_end(now, loads).into_iter().peekable();
        let mut transfers = Vec::new();
        let mut listed = BTreeSet::new();
        for load in loads {
            if listed.contains(&load.command) {
                continue;
            }
            let used_bytes = margin_usage.entry(load.command).or_default();
            let mut margin_bytes = used_bytes.values().copied().fold(load.image.size, u32::saturating_sub);
            while let Some(&earlier) = expiring.peek() {
                if !listed.contains(&earlier.command) {
                    let remaining_bytes = earlier.image.size - used_bytes.get(&earlier.image).unwrap_or(&0);
                    if earlier.deadline >= load.deadline || remaining_bytes > margin_bytes {
                        break;
                    }
                    margin_bytes -= remaining_bytes;
                    used_bytes.entry(earlier.image).or_default();
                    listed.insert(earlier.command);
                    transfers.push(earlier);
                }
                expiring.next();
            }
            if listed.insert(load.command) {
                transfers.push(*load);
            }
        }
        transfers
    }

    /// Lists the untimed `loads` that can still start, predecessors first, with the end of the window as `deadline`.
    fn list_loads_by_window_end(&self, now: MissionTime, loads: &[RankedLoad<'_>]) -> Vec<RankedLoad<'_>> {
        let untimed = loads.iter().filter(|load| load.held.get_order().execute_at.is_none());
        let mut windows =
            Vec::from_iter(untimed.map(|load| (load.command, load.held.get_order().get_start_deadline())));
        windows.retain(|(_, end)| now <= *end);
        windows.sort_by_key(|(_, end)| *end);
        let mut visited = BTreeSet::new();
        windows.into_iter().flat_map(|(command, end)| self.list_required_loads(command, end, &mut visited)).collect()
    }

    /// Orders the images of `loads` by their right to the store. The urgent ones go round-robin by set of signers: by operator,
    /// two signers would get two shares by swapping roles. The others can wait until a load has run, and displace nothing.
    fn list_image_claims(
        &self,
        now: MissionTime,
        loads: &[RankedLoad<'_>],
        load_signers: &BTreeMap<CommandId, BTreeSet<PrincipalId>>,
    ) -> Vec<ImageClaim> {
        let node = self.config.node;
        let release_time = self.find_next_release_time(now, loads);
        let is_urgent = |load: &&RankedLoad<'_>| {
            load.deadline <= release_time
                || (load.held.get_order().satellite == node
                    && self.router.find_transfer_start(now, node, load.image.size, load.deadline) <= release_time)
        };
        let mut urgent_commands = BTreeSet::new();
        for load in loads.iter().filter(is_urgent) {
            self.list_required_loads(load.command, load.deadline, &mut urgent_commands);
        }
        let (urgent, mut deferrable): (Vec<&RankedLoad<'_>>, Vec<_>) =
            loads.iter().partition(|load| urgent_commands.contains(&load.command));
        deferrable.sort_by_key(|load| {
            let blob = self.images.blobs.get_blob(load.image);
            blob.is_none_or(|blob| blob.get_missing_count() == Blob::count_chunks(load.image))
        });
        let urgent = interleave_shares(urgent.into_iter().map(|load| (&load_signers[&load.command], load)));
        let create_claim = |load: &RankedLoad<'_>| ImageClaim {
            image: load.image,
            is_urgent: urgent_commands.contains(&load.command),
            received_at: load.held.received_at,
        };
        urgent.into_iter().chain(deferrable).map(create_claim).collect()
    }

    /// Returns when the next timed load of this node frees its space, within the bounds of a share's lead.
    fn find_next_release_time(&self, now: MissionTime, loads: &[RankedLoad<'_>]) -> MissionTime {
        let orders = loads.iter().map(|load| load.held.get_order());
        let waiting = orders.filter(|order| {
            order.satellite == self.config.node && now <= order.get_start_deadline().add_ms(MIN_SHARE_LEAD_MS)
        });
        let time = waiting.filter_map(|order| order.execute_at).min().unwrap_or(MissionTime::MAX);
        time.clamp(now.add_ms(MIN_SHARE_LEAD_MS), now.add_ms(MAX_SHARE_LEAD_MS))
    }

    /// Lists the loads by urgency, given the passes of `target`. Each load precedes its successors.
    fn rank_loads(&self, now: MissionTime, target: NodeId) -> Vec<RankedLoad<'_>> {
        let mut commands = self.list_run_times(now);
        let start_times = self.schedule_timed_transfers(now, target, &commands);
        commands.sort_by_key(|(command, time)| *start_times.get(command).unwrap_or(&time.deadline));
        let mut visited = BTreeSet::new();
        let list_loads = |(command, time): (CommandId, RunTime)| {
            self.list_required_loads(command, time.fixed_deadline, &mut visited)
        };
        commands.into_iter().flat_map(list_loads).collect()
    }

    /// Returns when the transfer for each timed command of `target` must begin, so that it ends before the next one's begins.
    fn schedule_timed_transfers(
        &self,
        now: MissionTime,
        target: NodeId,
        commands: &[(CommandId, RunTime)],
    ) -> BTreeMap<CommandId, MissionTime> {
        let mut visited = BTreeSet::new();
        let mut transfers = Vec::new();
        for &(command, time) in commands.iter().filter(|(_, time)| time.is_timed) {
            let loads = self.list_required_loads(command, time.fixed_deadline, &mut visited).into_iter();
            let loads = loads.filter(|load| load.held.get_order().satellite == target);
            transfers.extend(loads.map(|load| (command, load)));
        }
        let mut start_time = MissionTime::MAX;
        let mut start_times = BTreeMap::new();
        for (command, load) in transfers.into_iter().rev() {
            start_time = self.router.find_transfer_start(now, target, load.image.size, load.deadline.min(start_time));
            start_times.insert(command, start_time);
        }
        start_times
    }

    /// Lists the loads among `command` and its predecessors that are not in `visited`, predecessors first, and adds them to it.
    fn list_required_loads(
        &self,
        command: CommandId,
        deadline: MissionTime,
        visited: &mut BTreeSet<CommandId>,
    ) -> Vec<RankedLoad<'_>> {
        let mut loads = Vec::new();
        let mut next = Some(command);
        while let Some(command) = next
            && visited.insert(command)
            && let Some(held) = self.bundles.find_bundle(command)
        {
            loads.extend(held.get_image().map(|image| RankedLoad { command, held, image, deadline }));
            next = held.get_order().predecessor;
        }
        loads.reverse();
        loads
    }

    /// Lists the loads and the commands with a predecessor, by [`RunTime::deadline`] and then in ledger order.
    fn list_run_times(&self, now: MissionTime) -> Vec<(CommandId, RunTime)> {
        let mut commands = Vec::from_iter(self.bundles.list_entries_of_load_targets());
        commands.retain(|(_, held)| held.get_image().is_some() || held.get_order().predecessor.is_some());
        commands.sort_by_key(|(_, held)| (held.bundle.leaf.time, held.bundle.index));
        let mut due_times = BTreeMap::new();
        let mut run_times = Vec::from_iter(commands.into_iter().map(|(command, held)| {
            let order = held.get_order();
            let due_time = self.estimate_due_time(*command, held, &mut due_times);
            let is_timed = order.execute_at.is_some();
            let [deadline, fixed_deadline] = [due_time.max(now), due_time.max(held.received_at)].map(|ready_time| {
                if is_timed { due_time.min(order.not_after) } else { compute_untimed_deadline(ready_time, order) }
            });
            (*command, RunTime { deadline, fixed_deadline, is_timed })
        }));
        run_times.sort_by_key(|(_, time)| time.deadline);
        run_times
    }
}
