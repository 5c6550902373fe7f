//! A hacked center shows one branch with a burn to each side of a fleet of 31, through an equivocating proposer. Ten
//! Byzantine satellites vote for both, and are otherwise silent.

use crate::fleet::*;
use orbital_contact_plan::{Contact, ContactPlan};
use orbital_fixtures::{FillerLog, TestFleet};
use orbital_protocol::*;
use orbital_relay::PassMessage;
use orbital_root::{Authorization, Block, Item, Message, Parent, SignedBlock, get_first_view};
use std::{ops::RangeInclusive, sync::Arc};

const LOG: LogId = TestFleet::LOG;
const HONEST_COUNT: u16 = 21;
const BYZANTINE_SATELLITES: RangeInclusive<u16> = 22..=31;
const PROPOSER: NodeId = NodeId(31);
const PASS_INTERVAL_MS: u64 = 80_000;

/// Each half hour, every honest satellite meets the honest gateway.
fn create_ground_plan() -> ContactPlan {
    let passes = (0..96).flat_map(|round| (1..=HONEST_COUNT).map(move |number| (round, number)));
    ContactPlan::new(passes.flat_map(|(round, number)| {
        let start = MissionTime(round * HOUR_MS / 2 + u64::from(number) * PASS_INTERVAL_MS);
        let end = start.add_ms(PASS_INTERVAL_MS - 10_000);
        [(NodeId(number), CENTERS[1]), (CENTERS[1], NodeId(number))].map(|(sender, receiver)| Contact {
            start,
            end,
            sender,
            receiver,
            bytes_per_s: 2000,
        })
    }))
}

struct Branch {
    view: FillerLog,
    burn: CommandOrder,
    header: BlockHeader,
    state: RootState,
    /// The honest satellites that get the branch first.
    recipients: RangeInclusive<u16>,
}

impl Branch {
    fn propose_block(fleet: &mut VirtualFleet, size: u64, recipients: RangeInclusive<u16>, is_endorsed: bool) -> Self {
        let burn = fleet.create_order(NodeId(*recipients.start()), BURN_APID);
        let keys = &fleet.keys;
        let mut view = FillerLog::default();
        view.fill_to_size(size - 1);
        let entry = Entry::Command(Box::new(keys.sign_command(burn.clone(), &BOTH_OPERATORS)));
        view.append_leaf(TestFleet::create_leaf(fleet.now, entry));
        let anchor = keys.sign_anchor(&view, LOG, 0, 1..=5);
        let registry = &keys.genesis.registry;
        let endorsement = keys.sign_endorsement(registry.get_endorsers(), *anchor.get_checkpoint());
        let items =
            [Item::Anchor(anchor.into())].into_iter().chain(is_endorsed.then(|| Item::Endorsement(endorsement.into())));
        let genesis = keys.genesis.create_snapshot();
        let parent = Parent::from_snapshot(&genesis);
        let block = Block::build(&keys.context, parent, get_first_view(registry), items);
        let (header, state) = block.execute(&keys.context, parent, |_| false).unwrap();
        let signature =
            keys.create_signer(KeyOwner::Satellite(PROPOSER)).sign_bls(&block.compute_message(&keys.context));
        let message = Message::Block(Arc::new(SignedBlock { block, authorization: Authorization::Node(signature) }));
        for satellite in recipients.clone().map(NodeId) {
            fleet.send_message(PROPOSER, satellite, PassMessage::Root(message.clone()));
        }
        Self { view, burn, header, state, recipients }
    }

    /// Sends the target of the burn a witness certificate with every vote that exists for the branch, and the burn under it.
    fn send_burn(&self, fleet: &mut VirtualFleet) {
        let keys = &fleet.keys;
        let replicas = self.recipients.clone().map(|number| fleet.get_replica(NodeId(number)));
        let mut votes = Vec::from_iter(replicas.flat_map(|replica| replica.list_newest_votes(Phase::Witness).copied()));
        assert_eq!(votes.len(), self.recipients.len(), "each recipient must have witness-voted");
        votes.extend(BYZANTINE_SATELLITES.map(|number| keys.sign_vote(NodeId(number), Phase::Witness, &self.header)));
        let committee = &keys.genesis.registry.committee;
        let certificate = QuorumCertificate::aggregate(&keys.context, committee, [&self.header], &votes);
        let message = PassMessage::Root(Message::Certificate(certificate.clone().unwrap().into()));
        fleet.send_message(PROPOSER, self.burn.satellite, message);
        let head = CertifiedHeader { header: self.header.clone(), certificate };
        let record = RootSnapshot::new(Vec::new(), head, self.state.clone()).prove_record(LOG).unwrap();
        let finality = CommandFinality::RootFinal(record.into());
        let bundle = TestFleet::create_bundle(&self.view, self.view.get_size() - 1, finality);
        fleet.send_bundle(PROPOSER, self.burn.satellite, &bundle);
    }
}

struct ClosedFork {
    fleet: VirtualFleet,
    branches: [Branch; 2],
}

impl ClosedFork {
    /// The satellites up to `first_count` get the first branch, which is endorsed. Governance closes the disputed log.
    fn run_fork(first_count: u16, is_second_endorsed: bool) -> Self {
        let mut fleet = VirtualFleet::start_with(create_ground_plan(), |spec| {
            spec.satellite_count = *BYZANTINE_SATELLITES.end();
            spec.finality = FinalityMode::Endorsed;
            spec.proposers = vec![PROPOSER, CENTERS[1]];
        });
        BYZANTINE_SATELLITES.map(NodeId).chain([CENTERS[0]]).for_each(|node| fleet.stop_node(node));
        fleet.ground.unanchored_centers.insert(LOG.center);
        fleet.run_for(HOUR_MS);
        // Equal sizes would be evidence that any node can see.
        let branches = [(1000, 1..=first_count, true), (2000, first_count + 1..=HONEST_COUNT, is_second_endorsed)]
            .map(|(size, recipients, is_endorsed)| Branch::propose_block(&mut fleet, size, recipients, is_endorsed));
        branches.iter().for_each(|branch| branch.send_burn(&mut fleet));
        fleet.run_until(24, |fleet| fleet.ground.head.state.chain.logs[&LOG].is_disputed());
        fleet.apply_governance(vec![GovernanceAction::CloseEpoch { log: LOG }]);
        assert!(fleet.ground.head.state.chain.logs[&LOG].is_tail_undecided());
        Self { fleet, branches }
    }

    /// The Byzantine satellites name the branch with `branch_index`, for which hacked endorsers sign, or else nothing.
    fn send_byzantine_denials(&mut self, branch_index: Option<usize>) {
        let keys = self.fleet.keys.clone();
        let exception = branch_index.map(|index| {
            let anchor = keys.sign_anchor(&self.branches[index].view, LOG, 0, 1..=5);
            let endorsement = keys.sign_endorsement(keys.genesis.registry.get_endorsers(), *anchor.get_checkpoint());
            EndorsedAnchor { anchor, endorsement }
        });
        let denial = Denial { log: LOG, exception: exception.as_ref().map(|exception| *exception.get_checkpoint()) };
        let now = self.fleet.now;
        for signer in BYZANTINE_SATELLITES.map(NodeId) {
            let signature = keys.context.sign_bls(&*keys.create_signer(KeyOwner::Satellite(signer)), &denial);
            let signed = SignedDenial { log: LOG, exception: exception.clone(), signer, signature };
            let message = orbital_gateway::WanMessage::Relay(PassMessage::Root(Message::Denial(signed.into())));
            self.fleet.get_gateway(CENTERS[1]).handle_wan_message(now, CENTERS[0], message);
        }
    }

    /// Returns the size at which the root ends the log.
    fn wait_for_ruling(&mut self) -> u64 {
        self.fleet.run_until(12, |fleet| fleet.ground.head.state.chain.logs[&LOG].is_tail_orphaned());
        self.fleet.ground.head.state.get_log_size(LOG)
    }

    fn count_burns(&self) -> [usize; 2] {
        self.branches.each_ref().map(|branch| self.fleet.count_executions(branch.burn.compute_id()))
    }
}

#[test]
fn keep_the_branch_of_an_executed_burn_with_one_honest_endorser() {
    let mut fork = ClosedFork::run_fork(11, false);
    assert_eq!(fork.count_burns(), [1, 0], "the witness certificate releases the burn");
    assert_eq!((fork.wait_for_ruling(), fork.count_burns()), (1000, [1, 0]));
}

/// The second branch has 21 witness votes, so without endorsers its burn would run and the tail would stay undecided.
#[test]
fn execute_no_burn_of_a_witnessed_branch_that_the_honest_endorser_refuses() {
    let mut fork = ClosedFork::run_fork(10, false);
    assert_eq!((fork.wait_for_ruling(), fork.count_burns()), (1000, [0, 0]));
}

#[test]
fn orphan_no_executed_burn_with_every_center_hacked() {
    let mut fork = ClosedFork::run_fork(10, true);
    let mut undecided_fork = ClosedFork::run_fork(10, true);
    fork.send_byzantine_denials(None);
    assert_eq!((fork.wait_for_ruling(), fork.count_burns()), (2000, [0, 1]));

    undecided_fork.send_byzantine_denials(Some(0));
    undecided_fork.fleet.run_for(4 * HOUR_MS);
    assert!(undecided_fork.fleet.ground.head.state.chain.logs[&LOG].is_tail_undecided());
    assert_eq!(undecided_fork.count_burns(), [0, 1]);
}

/// The validators of this harness endorse nothing.
#[test]
fn execute_a_burn_as_early_as_with_two_phases_while_no_endorser_signs() {
    let [endorsed_time, two_phase_time] = [FinalityMode::Endorsed, FinalityMode::TwoPhase].map(|finality| {
        let mut fleet = VirtualFleet::start_with(create_plan(24, |_| true), |spec| spec.finality = finality);
        fleet.run_for(HOUR_MS);
        let burn = fleet.submit_burn(NodeId(3));
        fleet.run_until(12, |fleet| fleet.count_executions(burn) == 1);
        fleet.now
    });
    assert!(endorsed_time <= two_phase_time, "{endorsed_time} is later than {two_phase_time}");
}
