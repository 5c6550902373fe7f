//! Runs a port against a model of the centers, the satellite and the operators, in a seeded order of events.
//!
//! Each call of the ledger takes time and can fail before or after its effect, so every step of an operator can fall between two
//! steps of the gate.

use super::*;
use orbital_client::{EntryLocation, OutboxLimits};
use orbital_fixtures::TestFleet;
use orbital_protocol::*;
use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

const PORT: &str = "1 udp 127.0.0.1:1";
const CENTERS: [NodeId; 2] = [NodeId(1001), NodeId(1002)];
const SHORT_WINDOW_MS: u64 = 20_000;
const LONG_WINDOW_MS: u64 = 100_000_000;

struct ModelCommand {
    order: CommandOrder,
    packet_index: usize,
    /// The center of its packet's first copy, which decides on its repetition.
    center: NodeId,
    copy_centers: BTreeSet<NodeId>,
    is_signed: bool,
    is_approved: bool,
    is_cancelled: bool,
    /// Set for a replacement.
    replaced_id: Option<CommandId>,
    outcome: Option<OutcomeKind>,
    is_outcome_logged: bool,
}

#[derive(Default)]
struct ModelPacket {
    is_hazardous: bool,
    /// Whether an operator has acted on it, it has a short window, or the gate has reported its failure.
    may_be_omitted: bool,
    /// Whether a cancellation of it has returned.
    is_cancelled: bool,
}

struct World {
    random: ChaCha8Rng,
    start: Instant,
    commands: BTreeMap<CommandId, ModelCommand>,
    packets: Vec<ModelPacket>,
    executed_indexes: Vec<usize>,
    /// The commands whose cancellation is logged, and whose client has yet to look for a repetition.
    open_cancellations: Vec<CommandId>,
    unread_center: Option<NodeId>,
    has_faults: bool,
}

fn get_packet_index(order: &CommandOrder) -> usize {
    let CommandAction::Packet { bytes } = &order.action else { unreachable!() };
    bytes[0].into()
}

fn create_command(order: CommandOrder) -> QueuedCommand {
    QueuedCommand {
        order,
        source: ([127, 0, 0, 1], 1).into(),
        log: LogId { center: CENTERS[0], epoch: UNSUBMITTED_EPOCH },
        is_classified: true,
        sequence: Some(SequenceMember { port: PORT.into(), replaces: None }),
        yamcs_key: None,
        role: OpenRole::Packet,
    }
}

impl World {
    fn get_time(&self) -> MissionTime {
        MissionTime(self.start.elapsed().as_millis() as u64)
    }

    fn select_center(&mut self) -> NodeId {
        let unread_center = self.unread_center;
        CENTERS.into_iter().filter(|center| Some(*center) != unread_center).choose(&mut self.random).unwrap()
    }

    fn select_command(&mut self) -> Option<CommandId> {
        let unfinished = self.commands.iter().filter(|(_, command)| {
            command.outcome.is_none_or(|kind| kind == OutcomeKind::PredecessorFailed || !command.is_outcome_logged)
        });
        unfinished.map(|(id, _)| *id).choose(&mut self.random)
    }

    /// An approved command is root-final, so a mirror has it.
    fn is_readable(&self, command: &ModelCommand) -> bool {
        command.is_approved || command.copy_centers.iter().any(|center| Some(*center) != self.unread_center)
    }

    fn log_order(&mut self, center: NodeId, order: &CommandOrder, is_signed: bool) -> &mut ModelCommand {
        let first_center = order.get_repeated_id().map_or(center, |id| self.commands[&id].center);
        let command = self.commands.entry(order.compute_id()).or_insert(ModelCommand {
            order: order.clone(),
            packet_index: get_packet_index(order),
            center: first_center,
            copy_centers: BTreeSet::new(),
            is_signed,
            is_approved: false,
            is_cancelled: false,
            replaced_id: None,
            outcome: None,
            is_outcome_logged: false,
        });
        command.copy_centers.insert(center);
        command.is_signed |= is_signed;
        command
    }

    fn find_repetition(&self, id: CommandId) -> Option<CommandId> {
        let mut commands = self.commands.iter().filter(|(_, command)| self.is_readable(command));
        commands.find(|(_, command)| command.order.get_repeated_id() == Some(id)).map(|(id, _)| *id)
    }

    fn find_rival(&self, id: CommandId) -> Option<CommandId> {
        let replacement = self.commands.iter().find(|(_, command)| command.replaced_id == Some(id));
        replacement.map(|(id, _)| *id).or(self.commands[&id].replaced_id)
    }

    fn get_progress(&self, id: CommandId) -> Progress {
        let command = &self.commands[&id];
        let is_released =
            command.is_approved || (command.is_signed && !self.packets[command.packet_index].is_hazardous);
        let has_started_rival = self
            .find_rival(id)
            .map(|rival| &self.commands[&rival])
            .is_some_and(|rival| rival.is_outcome_logged && rival.outcome.is_some_and(OutcomeKind::is_start));
        match command.outcome.filter(|_| command.is_outcome_logged) {
            Some(OutcomeKind::Executed) => Progress::Succeeded,
            Some(OutcomeKind::PredecessorFailed) => Progress::Blocked,
            Some(_) => Progress::Unsuccessful,
            None if has_started_rival => Progress::Unsuccessful,
            None if self.get_time() <= command.order.not_after => Progress::Open,
            None if is_released => Progress::Ended,
            None if self.unread_center.is_some() => Progress::Unknown,
            None => Progress::Unsuccessful,
        }
    }

    fn look_up_command(&self, id: CommandId) -> CommandLookup {
        let Some(command) = self.commands.get(&id).filter(|command| self.is_readable(command)) else {
            return CommandLookup::Missing { has_unread_center: self.unread_center.is_some() };
        };
        let rival = self.find_rival(id);
        let open_rival = rival.filter(|rival| matches!(self.get_progress(*rival), Progress::Open | Progress::Unknown));
        let is_chosen = |rival: &CommandId| {
            self.commands[rival].replaced_id.is_some() && self.get_progress(*rival) == Progress::Open
        };
        let outcome = command.outcome.filter(|_| command.is_outcome_logged);
        CommandLookup::Found(Box::new(CommandView {
            progress: self.get_progress(id),
            is_cancelled: command.is_cancelled && Some(command.center) != self.unread_center,
            is_signed: command.is_signed,
            is_void: outcome.is_some_and(|kind| kind != OutcomeKind::PredecessorFailed),
            is_superseded: rival.is_some(),
            open_members: Vec::from_iter(open_rival.map(|rival| self.commands[&rival].order.clone())),
            chosen_member: open_rival.filter(is_chosen),
            unread_centers: Vec::from_iter(self.unread_center),
            location: EntryLocation { log: LogId { center: command.center, epoch: 0 }, index: 0 },
            leaf_hash: Hash::default(),
        }))
    }

    /// Applies the rules of the on-board gate to command `id`, or logs its outcome.
    fn run_satellite(&mut self, id: CommandId) {
        let command = &self.commands[&id];
        let (index, replaced_id) = (command.packet_index, command.replaced_id);
        let is_released = command.is_approved || (command.is_signed && !self.packets[index].is_hazardous);
        let predecessor = command.order.predecessor.map(|id| self.commands[&id].outcome);
        let rival = self.find_rival(id).and_then(|rival| self.commands[&rival].outcome);
        let outcome = match predecessor {
            _ if command.outcome.is_some() => return self.commands.get_mut(&id).unwrap().is_outcome_logged = true,
            _ if command.is_cancelled => OutcomeKind::Cancelled,
            _ if !is_released => return,
            _ if self.get_time() > command.order.not_after => OutcomeKind::Expired,
            _ if rival.is_some_and(OutcomeKind::is_start) => OutcomeKind::Preempted,
            Some(None) => return,
            Some(Some(kind)) if !kind.is_success() => OutcomeKind::PredecessorFailed,
            _ if replaced_id.is_some() && rival.is_none() => {
                return self.commands.get_mut(&replaced_id.unwrap()).unwrap().outcome = Some(OutcomeKind::Replaced);
            }
            _ => {
                assert!(!self.packets[index].is_cancelled, "the cancelled packet {index} has run");
                assert!(
                    self.executed_indexes.last() < Some(&index),
                    "packet {index} ran after {:?}",
                    self.executed_indexes
                );
                self.executed_indexes.push(index);
                if self.random.random_ratio(1, 10) { OutcomeKind::Failed } else { OutcomeKind::Executed }
            }
        };
        self.commands.get_mut(&id).unwrap().outcome = Some(outcome);
    }

    fn approve_command(&mut self, id: CommandId) {
        let now = self.get_time();
        let is_refused =
            self.commands[&id].order.get_repeated_id().map(|id| &self.commands[&id]).is_some_and(|original| {
                original.is_cancelled
                    || Some(original.center) == self.unread_center
                    || !self.commands[&id].copy_centers.contains(&original.center)
            });
        let command = self.commands.get_mut(&id).unwrap();
        if self.packets[command.packet_index].is_hazardous && now <= command.order.not_after && !is_refused {
            (command.is_signed, command.is_approved) = (true, true);
        }
    }

    /// The first step of a client: it logs the cancellation of the newest identifier that it finds.
    fn cancel_command(&mut self, id: CommandId) {
        let id = std::iter::successors(Some(id), |id| self.find_repetition(*id)).last().unwrap();
        let has_rival = self.find_rival(id).is_some();
        let command = self.commands.get_mut(&id).unwrap();
        if Some(command.center) != self.unread_center {
            command.is_cancelled = true;
            self.packets[command.packet_index].may_be_omitted = true;
            self.open_cancellations.extend((!has_rival).then_some(id));
        }
    }

    /// Its second step.
    fn finish_cancellation(&mut self) {
        let Some(id) = self.open_cancellations.pop() else { return };
        match self.find_repetition(id) {
            Some(repetition) => self.cancel_command(repetition),
            None if Some(self.commands[&id].center) == self.unread_center => {}
            None => self.packets[self.commands[&id].packet_index].is_cancelled = true,
        }
    }

    fn replace_command(&mut self, id: CommandId) {
        let command = &self.commands[&id];
        let index = command.packet_index;
        let is_replaceable = self.packets[index].is_hazardous && command.outcome.is_none() && !command.is_cancelled;
        let is_open = command.is_approved && self.get_time() <= command.order.not_after;
        if is_replaceable && is_open && self.find_rival(id).is_none() {
            let not_after = self.get_time().add_ms(LONG_WINDOW_MS);
            let mut order = CommandOrder { nonce: self.random.random(), not_after, ..command.order.clone() };
            order.extensions.reason = None;
            let center = self.select_center();
            let replacement = self.log_order(center, &order, true);
            (replacement.is_approved, replacement.replaced_id) = (true, Some(id));
            self.packets[index].may_be_omitted = true;
        }
    }

    fn receive_packet(&mut self, queue: &Queue) {
        let (now, is_short) = (self.get_time(), self.has_faults && self.random.random_ratio(1, 4));
        let is_hazardous = self.has_faults && self.random.random_ratio(1, 3);
        let mut order = CommandOrder {
            nonce: self.random.random(),
            not_before: now,
            not_after: now.add_ms(if is_short { SHORT_WINDOW_MS } else { LONG_WINDOW_MS }),
            action: CommandAction::Packet { bytes: vec![self.packets.len() as u8] },
            ..TestFleet::create_order(NodeId(1), HOUSEKEEPING_APID, 0)
        };
        order.extensions.issued_at = Some(now);
        order.set_routine_only(!is_hazardous, FleetFormat::NEWEST);
        self.packets.push(ModelPacket { is_hazardous, may_be_omitted: is_short, is_cancelled: false });
        queue.update_state(|update| update.push_command(create_command(order)));
    }

    /// Does what the issuer does with the oldest queued command.
    fn issue_command(&mut self, queue: &Queue) {
        let center = self.select_center();
        queue.update_state(|update| {
            let Some((&number, command)) = update.state.commands.first_key_value() else { return };
            let mut command = QueuedCommand { log: LogId { center, epoch: 0 }, ..command.clone() };
            command.order.predecessor = update.state.find_predecessor(&command, []);
            self.log_order(
                center,
                &command.order,
                command.order.is_routine_only() && command.get_repeated_id().is_none(),
            );
            update.remove_command(number);
            update.push_open_command(command);
        });
    }

    fn run_step(&mut self, queue: &Queue) {
        match (self.random.random_range(0..100), self.select_command()) {
            (0..6, _) if self.has_faults => self.receive_packet(queue),
            (6..8, _) if self.has_faults => self.unread_center = CENTERS.get(self.random.random_range(0..4)).copied(),
            (8..12, Some(id)) if self.has_faults => self.cancel_command(id),
            (12..22, Some(id)) if self.has_faults => self.replace_command(id),
            (22..32, Some(id)) => self.approve_command(id),
            (32..42, _) => self.finish_cancellation(),
            (42..60, _) | (_, None) => self.issue_command(queue),
            (_, Some(id)) => self.run_satellite(id),
        }
    }
}

impl Drop for World {
    fn drop(&mut self) {
        let mut commands = Vec::from_iter(self.commands.iter().filter(|_| std::thread::panicking()));
        commands.sort_by_key(|(_, command)| command.order.extensions.issued_at);
        for (id, ModelCommand { order, packet_index, is_approved, is_cancelled, replaced_id, outcome, .. }) in commands
        {
            let (predecessor, is_replacement) = (order.predecessor.unwrap_or_default(), replaced_id.is_some());
            println!(
                "{id:.6} after {predecessor:.6}: packet {packet_index} until {}, is_approved {is_approved}, is_cancelled {is_cancelled}, is_replacement {is_replacement}, {outcome:?}",
                order.not_after.0
            );
        }
    }
}

struct ModelLedger(RefCell<World>);

impl ModelLedger {
    /// Applies `operation` at some time during the call, unless the call fails first.
    async fn call_center<T>(&self, center: NodeId, operation: impl FnOnce(&mut World) -> T) -> anyhow::Result<T> {
        let transfer_message = async || {
            let delay_ms = self.0.borrow_mut().random.random_range(0..1500);
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            let world = &mut *self.0.borrow_mut();
            let is_lost = world.has_faults && world.random.random_ratio(1, 20);
            anyhow::ensure!(!is_lost && world.unread_center != Some(center), "center {center} does not answer");
            Ok(())
        };
        transfer_message().await?;
        let result = operation(&mut self.0.borrow_mut());
        transfer_message().await.map(|()| result)
    }
}

impl PortLedger for ModelLedger {
    fn is_log_open(&self, _: LogId) -> bool {
        true
    }

    fn get_time(&self) -> MissionTime {
        self.0.borrow().get_time()
    }

    fn create_repetition(&self, order: &CommandOrder) -> CommandOrder {
        let nonce = self.0.borrow_mut().random.random();
        order.create_repetition(nonce, self.get_time())
    }

    fn classify_order(&self, order: &CommandOrder) -> Result<(CommandClass, bool), CommandError> {
        Ok(if order.is_routine_only() { (CommandClass::Routine, true) } else { (CommandClass::Hazardous, false) })
    }

    async fn read_commands(&self, center: NodeId, ids: &[CommandId]) -> anyhow::Result<Vec<CommandLookup>> {
        self.call_center(center, |world| ids.iter().map(|id| world.look_up_command(*id)).collect()).await
    }

    async fn find_repetition_centers(&self, center: NodeId, ids: &[CommandId]) -> anyhow::Result<Vec<Option<NodeId>>> {
        let find_centers = |world: &mut World| {
            let centers = ids.iter().map(|id| world.commands[id].center);
            centers.map(|center| Some(center).filter(|_| Some(center) != world.unread_center)).collect()
        };
        self.call_center(center, find_centers).await
    }

    async fn log_orders(
        &self,
        center: NodeId,
        orders: &[CommandOrder],
        is_signed: bool,
    ) -> anyhow::Result<Vec<(EntryLocation, Hash)>> {
        self.call_center(center, |world| orders.iter().for_each(|order| _ = world.log_order(center, order, is_signed)))
            .await?;
        Ok(vec![(EntryLocation { log: LogId { center, epoch: 0 }, index: 0 }, Hash::default()); orders.len()])
    }

    async fn cancel_orders(&self, center: NodeId, orders: &[CommandOrder]) -> anyhow::Result<()> {
        let cancel_orders = |world: &mut World| {
            for order in orders {
                let command = world.commands.get_mut(&order.compute_id()).unwrap();
                assert!(order.is_routine_only() || order.get_repeated_id().is_some(), "the gate has cancelled a burn");
                command.is_cancelled = true;
            }
        };
        self.call_center(center, cancel_orders).await
    }
}

/// Returns the number of repetitions.
async fn run_seed(seed: u64) -> usize {
    let directory = tempfile::tempdir().unwrap();
    let ledger = ModelLedger(RefCell::new(World {
        random: ChaCha8Rng::seed_from_u64(seed),
        start: Instant::now(),
        commands: BTreeMap::new(),
        packets: Vec::new(),
        executed_indexes: Vec::new(),
        open_cancellations: Vec::new(),
        unread_center: None,
        has_faults: true,
    }));
    let record_event = |event: &GateEvent| {
        if let GateEvent::CommandFailed { id, .. } = event {
            let world = &mut *ledger.0.borrow_mut();
            world.packets[world.commands[id].packet_index].may_be_omitted = true;
        }
    };
    // The last run has no faults, and lasts until its port is empty.
    for (step_count, has_faults) in [(150, true), (150, true), (150, true), (100_000, false)] {
        let queue = Queue::open_directory(directory.path(), OutboxLimits::UNLIMITED).unwrap();
        if !has_faults {
            let world = &mut *ledger.0.borrow_mut();
            (world.has_faults, world.unread_center) = (false, None);
            world.receive_packet(&queue);
        }
        let is_empty = || queue.read_state(|state| state.commands.is_empty() && state.open_commands.is_empty());
        let run_steps = async {
            for _ in (0..step_count).take_while(|_| has_faults || !is_empty()) {
                tokio::time::sleep(Duration::from_millis(if has_faults { 300 } else { 50 })).await;
                ledger.0.borrow_mut().run_step(&queue);
            }
        };
        let follower = SequenceFollower::new(&ledger, &queue, &record_event, &record_event);
        tokio::select! {
            biased;
            () = run_steps => assert!(has_faults || is_empty(), "the port has halted"),
            never = follower.follow_sequences() => match never {},
        }
    }
    let world = ledger.0.into_inner();
    for (index, packet) in world.packets.iter().enumerate() {
        assert!(packet.may_be_omitted || world.executed_indexes.contains(&index), "packet {index} is lost in silence");
    }
    world.commands.values().filter(|command| command.order.get_repeated_id().is_some()).count()
}

#[tokio::test(start_paused = true)]
async fn run_each_uncancelled_packet_once_and_in_order() {
    let seed_count = std::env::var("ORBITAL_SEED_COUNT").map_or(100, |text| text.parse().unwrap());
    let mut repetition_count = 0;
    for seed in 0..seed_count {
        println!("seed {seed}");
        repetition_count += run_seed(seed).await as u64;
    }
    assert!(repetition_count > seed_count, "only {repetition_count} repetitions");
}

#[test]
fn follow_expired_command_only_while_its_group_has_an_open_member() {
    let [earlier, later] = [0, 2 * SHORT_WINDOW_MS].map(|time_ms| {
        let (not_before, not_after) = (MissionTime(time_ms), MissionTime(time_ms + SHORT_WINDOW_MS));
        create_command(CommandOrder { not_before, not_after, ..TestFleet::create_order(NodeId(1), BURN_APID, 0) })
    });
    for open_group_id in [None, Some(earlier.order.compute_id())] {
        assert_eq!(later.select_predecessor([&earlier].into_iter(), open_group_id), open_group_id);
    }
}
