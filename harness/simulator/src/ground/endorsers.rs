//! Faulty endorsers, and an attacker who collects endorsements for both branches of a fork.

use super::reader::holds_checkpoint;
use super::validator::{Input, InstanceId, Validator};
use super::{Branch, Ground, GroundEvent};
use crate::context::Context;
use orbital_merkle::CompactRange;
use orbital_protocol::*;
use orbital_root::Item;
use rand::RngExt;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

/// The gateway number under which the attacker asks validators for shares.
const ATTACKER: NodeId = NodeId(u16::MAX);

/// What every validator of an endorsing center does with requests for shares and ranges. Its ledger works as usual.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EndorserBehavior {
    Honest,
    /// Signs any checkpoint, also for the attacker, and keeps no range.
    Hacked,
    Absent,
    Slow {
        delay_ms: u64,
    },
    /// Sends invalid shares, wrong ends of chains and wrong ranges.
    Lying,
}

#[derive(Default)]
pub(super) struct EndorserFaults {
    behaviors: BTreeMap<NodeId, EndorserBehavior>,
    hacked_centers: BTreeSet<NodeId>,
    /// The validators that have lost a record, or restarted from an old one.
    lost_records: BTreeSet<(LogId, ValidatorId)>,
    /// The certificates that the attacker has forged for the branches of each fork, in ascending order of size.
    certificates: BTreeMap<(LogId, Branch), Vec<AnchorCertificate>>,
    /// Every share that a validator has sent for a forked log.
    shares: HashMap<EndorsementStatement, Vec<EndorsementShare>>,
    /// Whether an endorser has sent the ranges between the checkpoints of a closed log.
    pub has_served_ranges: bool,
}

impl EndorserFaults {
    pub fn record_lost_record(&mut self, id: InstanceId) {
        self.lost_records.insert((id.log, id.number));
    }

    fn get_behavior(&self, center: NodeId) -> EndorserBehavior {
        self.behaviors.get(&center).copied().unwrap_or(EndorserBehavior::Honest)
    }
}

impl Ground {
    pub fn set_endorser_behavior(&mut self, center: NodeId, behavior: EndorserBehavior) {
        self.endorser_faults.behaviors.insert(center, behavior);
        self.endorser_faults.hacked_centers.extend((behavior == EndorserBehavior::Hacked).then_some(center));
    }

    pub fn has_served_endorsed_ranges(&self) -> bool {
        self.endorser_faults.has_served_ranges
    }

    /// Restarts validators of the center's current epoch without their endorsement records.
    pub fn wipe_endorsement_records(
        &mut self,
        context: &mut Context,
        center: NodeId,
        numbers: &[ValidatorId],
    ) -> anyhow::Result<()> {
        for &number in numbers {
            let id = InstanceId { log: self.get_current_log(center), number, is_twin: false };
            self.endorser_faults.record_lost_record(id);
            let validator = self.get_validator(id);
            validator.cut_power(context);
            validator.disk.values().for_each(|files| files.lock().endorsement_record = None);
        }
        self.apply_conditions(context)
    }

    /// Tests whether any two endorsements by `endorsers` share a center with at most two faulty validators.
    pub fn has_honest_endorser(&self, context: &Context, endorsers: &Endorsers) -> bool {
        let faults = &self.endorser_faults;
        let is_dishonest = |member: &&Endorser| {
            let is_faulty = |validator: &&Validator| {
                let InstanceId { log, number, is_twin } = validator.id;
                !is_twin
                    && (validator.is_faulty || validator.is_destroyed || faults.lost_records.contains(&(log, number)))
            };
            faults.hacked_centers.contains(&member.log.center)
                || context.observer.has_log_forked(member.log, context.now)
                || self.list_validators(member.log).filter(is_faulty).count()
                    > member.keys.len() - member.get_quorum_size()
        };
        let shared_count = 2 * usize::from(endorsers.threshold) - endorsers.members.len();
        endorsers.members.iter().filter(is_dishonest).count() < shared_count
    }

    /// Returns whether the validator must not receive `message`. A hacked one answers it here.
    pub(super) fn intercept_request(
        &mut self,
        context: &mut Context,
        id: InstanceId,
        gateway: NodeId,
        message: &FromGateway,
    ) -> bool {
        let FromGateway::Endorser(ToEndorser::Request(anchor)) = message else { return false };
        match self.endorser_faults.get_behavior(id.log.center) {
            EndorserBehavior::Hacked => {
                let endorsers = self.client_heads[&id.log.center].state.registry.get_endorsers();
                let statement = endorsers.create_statement(*anchor.get_checkpoint());
                let signature = sign_share(context, id.log, id.number, &statement).signature;
                let answer = Arc::new(ToGateway::Endorser(FromEndorser::Share { statement, signature }));
                self.send_to_gateway(context, &self.validators[&id], gateway, &answer);
                true
            }
            EndorserBehavior::Absent => true,
            EndorserBehavior::Honest | EndorserBehavior::Slow { .. } | EndorserBehavior::Lying => false,
        }
    }

    /// Returns what the validator sends at once in place of `message`.
    pub(super) fn intercept_answer(
        &mut self,
        context: &mut Context,
        id: InstanceId,
        gateway: Option<NodeId>,
        mut message: ToGateway,
    ) -> Option<ToGateway> {
        let Some(gateway) = gateway else { return Some(message) };
        match &message {
            ToGateway::Endorser(answer) => self.record_answer(context, id, gateway, answer),
            ToGateway::Resolution(Resolution { log, anchors }) => {
                let head = self.validators[&id].get_view().map(|view| &view.snapshot.state);
                let state = head.and_then(|state| state.chain.logs.get(log)).filter(|state| !state.status.is_active());
                let Some((state, anchor)) = state.zip(anchors.first()) else { return Some(message) };
                if anchor.range.get_start() == state.get_size() {
                    // It is from a holder of the log.
                    return Some(message).filter(|_| !self.options.fork.are_ranges_withheld);
                }
                self.endorser_faults.has_served_ranges = true;
            }
            _ => return Some(message),
        }
        match self.endorser_faults.get_behavior(id.log.center) {
            _ if gateway == ATTACKER => return None,
            EndorserBehavior::Honest => {}
            EndorserBehavior::Hacked | EndorserBehavior::Absent => return None,
            EndorserBehavior::Slow { delay_ms } => {
                context
                    .schedule_after(delay_ms, GroundEvent::SlowAnswerDue { id, gateway, message: Arc::new(message) });
                return None;
            }
            EndorserBehavior::Lying => falsify_answer(context, id, &mut message),
        }
        Some(message)
    }

    /// Certifies the last two checkpoints of both branches of each fork, and asks every endorser for shares. Each center
    /// hears of a random branch first.
    pub(super) fn request_branch_endorsements(&mut self, context: &mut Context) {
        let head = Arc::clone(&self.client_heads[&NodeId::FIRST_CENTER]);
        let endorsers = head.state.registry.get_endorsers();
        for log in Vec::from_iter(self.forks.keys().copied()).into_iter().filter(|_| !endorsers.members.is_empty()) {
            let Some(base) = head.state.chain.logs.get(&log).map(|state| state.get_checkpoint(log)) else { continue };
            for branch in [Branch::First, Branch::Second] {
                let anchors = [1, 0].map(|size_offset| self.sign_branch_anchor(context, &base, branch, size_offset));
                let certificates = anchors.into_iter().flatten().map(|anchor| anchor.certificate).collect();
                self.endorser_faults.certificates.insert((log, branch), certificates);
            }
            for member in &endorsers.members {
                let branch = if context.random.random() { Branch::First } else { Branch::Second };
                for id in Vec::from_iter(self.list_validators(member.log).map(|validator| validator.id)) {
                    self.request_shares(context, id, &base, branch);
                }
            }
        }
    }

    /// Lists the items of the blocks with which the attacker extends `base`: each forged anchor, with its endorsement if
    /// it has the shares. The largest of each branch come first.
    pub fn list_endorsed_variants(
        &self,
        context: &Context,
        endorsers: &Endorsers,
        base: &Checkpoint,
    ) -> Vec<Vec<Item>> {
        let mut variants = Vec::new();
        for branch in [Branch::First, Branch::Second] {
            let certificates = self.endorser_faults.certificates.get(&(base.log, branch)).into_iter().flatten();
            for (rank, certificate) in certificates.rev().enumerate() {
                let Some(anchor) = self.read_anchor(base, certificate) else { continue };
                let endorsement = self.forge_endorsement(context, endorsers, *anchor.get_checkpoint());
                let items = [Item::Anchor(anchor.into())].into_iter();
                let items =
                    Vec::from_iter(items.chain(endorsement.map(|endorsement| Item::Endorsement(endorsement.into()))));
                variants.push(((rank, items.len() == 1), items));
            }
        }
        variants.sort_by_key(|(order, _)| *order);
        variants.into_iter().map(|(_, items)| items).collect()
    }

    pub fn forge_endorsement(
        &self,
        context: &Context,
        endorsers: &Endorsers,
        checkpoint: Checkpoint,
    ) -> Option<Endorsement> {
        let statement = endorsers.create_statement(checkpoint);
        let mut shares = self.endorser_faults.shares.get(&statement).cloned().unwrap_or_default();
        for validator in endorsers.members.iter().flat_map(|member| self.list_validators(member.log)) {
            let InstanceId { log, number, .. } = validator.id;
            if validator.is_faulty || self.endorser_faults.hacked_centers.contains(&log.center) {
                shares.push(sign_share(context, log, number, &statement));
            }
        }
        endorsers.aggregate_shares(&context.keys.context, checkpoint, &shares)
    }

    fn record_answer(&mut self, context: &mut Context, id: InstanceId, gateway: NodeId, answer: &FromEndorser) {
        match *answer {
            FromEndorser::Share { statement, signature } if self.forks.contains_key(&statement.checkpoint.log) => {
                let share = EndorsementShare { endorser: id.log, validator: id.number, signature };
                self.endorser_faults.shares.entry(statement).or_default().push(share);
            }
            FromEndorser::ChainEnd { certificate: Some(ref certificate), .. } if gateway == ATTACKER => {
                self.request_shares(context, id, &certificate.statement.checkpoint, Branch::First);
            }
            FromEndorser::Share { .. } | FromEndorser::ChainEnd { .. } => {}
        }
    }

    /// Asks for shares on the forged certificates that extend `start`, those of `first_branch` first.
    fn request_shares(&self, context: &mut Context, id: InstanceId, start: &Checkpoint, first_branch: Branch) {
        let mut branches = [Branch::First, Branch::Second];
        branches.sort_by_key(|branch| *branch != first_branch);
        for branch in branches {
            let mut start = *start;
            for certificate in self.endorser_faults.certificates.get(&(start.log, branch)).into_iter().flatten() {
                let Some(anchor) = self.read_anchor(&start, certificate) else { continue };
                start = *anchor.get_checkpoint();
                let input = Box::new(Input::Gateway(ATTACKER, FromGateway::Endorser(ToEndorser::Request(anchor))));
                let start_count = self.validators[&id].start_count;
                context
                    .schedule_after(1, GroundEvent::ValidatorInput { sender: id, recipient: id, start_count, input });
            }
        }
    }

    fn read_anchor(&self, start: &Checkpoint, certificate: &AnchorCertificate) -> Option<Anchor> {
        let end = Some(&certificate.statement.checkpoint).filter(|end| end.size > start.size)?;
        let mut copies = self.list_validators(start.log).flat_map(Validator::list_branches);
        let copy = copies.find(|copy| holds_checkpoint(copy, start) && holds_checkpoint(copy, end))?;
        Some(Anchor { certificate: certificate.clone(), range: CompactRange::read(&copy, start.size, end.size).ok()? })
    }
}

fn sign_share(
    context: &Context,
    endorser: LogId,
    validator: ValidatorId,
    statement: &EndorsementStatement,
) -> EndorsementShare {
    let signer = context.keys.create_signer(KeyOwner::Validator(endorser, validator));
    EndorsementShare { endorser, validator, signature: context.keys.context.sign_bls(&*signer, statement) }
}

fn falsify_answer(context: &mut Context, id: InstanceId, message: &mut ToGateway) {
    match message {
        ToGateway::Endorser(answer @ FromEndorser::Share { .. }) => {
            let FromEndorser::Share { statement, .. } = *answer else { unreachable!("the pattern has matched") };
            let other_statement = EndorsementStatement { endorsers_epoch: u32::MAX, ..statement };
            let signature = sign_share(context, id.log, id.number, &other_statement).signature;
            *answer = if context.random.random_ratio(3, 4) {
                FromEndorser::Share { statement, signature }
            } else {
                FromEndorser::ChainEnd { log: statement.checkpoint.log, certificate: None }
            };
        }
        ToGateway::Resolution(resolution) => {
            for Anchor { range, .. } in &mut resolution.anchors {
                let hashes = vec![Hash::default(); range.get_hashes().len()];
                *range = CompactRange::from_hashes(range.get_start(), range.get_end(), hashes)
                    .expect("the count is the same");
            }
        }
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Simulation, SimulationOptions, ground::Output};
    use orbital_scenario::Scenario;

    const CENTER: NodeId = NodeId::FIRST_CENTER;
    const LOG: LogId = LogId { center: CENTER, epoch: 0 };
    const ENDORSER: InstanceId =
        InstanceId { log: LogId { center: NodeId(1002), epoch: 0 }, number: ValidatorId(1), is_twin: false };

    fn start_simulation() -> Simulation {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/short/scenario.toml");
        let scenario = Scenario { finality: FinalityMode::Endorsed, ..Scenario::read_file(path.as_ref()).unwrap() };
        Simulation::new(&scenario, &SimulationOptions::default())
    }

    fn run_until_found<T>(simulation: &mut Simulation, find_value: impl Fn(&Simulation) -> Option<T>) -> T {
        loop {
            simulation.run_until(simulation.get_time().add_ms(60_000)).unwrap();
            assert!(simulation.get_time() < simulation.context.scenario.duration, "the condition never held");
            if let Some(value) = find_value(simulation) {
                return value;
            }
        }
    }

    fn send_to_endorser(simulation: &mut Simulation, message: FromGateway) -> Vec<ToGateway> {
        let validator = simulation.ground.validators.get_mut(&ENDORSER).unwrap();
        let input = Input::Gateway(CENTER, message);
        let outputs = validator.handle_input(&mut simulation.context, &SimulationOptions::default(), input).unwrap();
        let get_message = |output| if let Output::SendToGateway(_, message) = output { Some(message) } else { None };
        outputs.into_iter().filter_map(get_message).collect()
    }

    #[test]
    fn serve_ranges_from_a_witnessed_checkpoint_until_a_final_head_has_passed_it() {
        let mut simulation = start_simulation();
        let mut witnessed_size = 0;
        // The next anchor must be endorsed after the validator has learned of the witnessed one.
        let claims = loop {
            let witnessed = run_until_found(&mut simulation, |simulation| {
                let anchor = simulation.ground.validators[&ENDORSER].get_view()?.witnessed_anchors.get_anchor(LOG)?;
                anchor.state.certificate.clone().filter(|_| anchor.get_size() > witnessed_size)
            });
            witnessed_size = witnessed.statement.checkpoint.size;
            let get_newest = |simulation: &Simulation| {
                let replica = simulation.get_relay(CENTER)?.get_replica();
                replica
                    .get_newest_certificate(LOG)
                    .filter(|newest| replica.has_endorsement(&newest.statement.checkpoint))
                    .cloned()
            };
            let previous = get_newest(&simulation);
            let newest = run_until_found(&mut simulation, |simulation| {
                get_newest(simulation).filter(|newest| Some(newest) != previous.as_ref())
            });
            if simulation.get_client_head(ENDORSER.log.center).state.get_log_size(LOG) < witnessed_size {
                break Claims::new(LOG, [witnessed, newest]);
            }
        };
        let answers =
            send_to_endorser(&mut simulation, FromGateway::Claims(ResolutionRequest { start_size: 0, claims }));
        let [ToGateway::Resolution(resolution)] = &answers[..] else {
            panic!("no range follows the witnessed checkpoint")
        };
        assert_eq!(resolution.anchors[0].range.get_start(), witnessed_size);
    }

    #[test]
    fn send_no_share_until_its_record_is_written() {
        let mut simulation = start_simulation();
        simulation.run_until(MissionTime(1_000)).unwrap();
        let files = simulation.ground.validators[&ENDORSER].disk[&ENDORSER.log].clone();
        files.lock().refuses_endorsement_record = true;
        let anchor = run_until_found(&mut simulation, |simulation| {
            let replica = simulation.get_relay(CENTER)?.get_replica();
            replica.find_pending_anchor(None, &replica.get_newest_certificate(LOG)?.statement.checkpoint)
        });
        let request = FromGateway::Endorser(ToEndorser::Request(anchor));
        let empty_record = files.lock().endorsement_record.clone();
        assert_eq!(send_to_endorser(&mut simulation, request.clone()), [], "a share precedes its record");
        files.lock().refuses_endorsement_record = false;
        let answers = send_to_endorser(&mut simulation, request);
        assert!(matches!(answers[..], [ToGateway::Endorser(FromEndorser::Share { .. })]), "{answers:?}");
        assert_ne!(files.lock().endorsement_record, empty_record);
    }
}
