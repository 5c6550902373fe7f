//! No operator, gateway or satellite can displace the entries about a command.

use crate::branch::*;
use orbital_finality::{CommandHistory, CommandIndex};
use orbital_fixtures::TestFleet;
use orbital_protocol::*;

const TARGET: NodeId = NodeId(1);
const OPERATORS: [PrincipalId; 2] = [FleetSpec::FIRST_OPERATOR, FleetSpec::SECOND_OPERATOR];

/// A log whose entry 0 is an approved burn.
struct IndexedLog {
    fleet: TestFleet,
    verifier: RootVerifier,
    index: CommandIndex,
    size: u64,
    burn: CommandOrder,
}

impl IndexedLog {
    fn new() -> Self {
        let fleet = create_fleet();
        let burn = TestFleet::create_order(TARGET, BURN_APID, 0);
        let mut log = Self {
            verifier: fleet.create_verifier(),
            fleet,
            index: CommandIndex::new(&orbital_index::Index::default()),
            size: 0,
            burn,
        };
        log.append_order(OPERATORS[0], log.burn.clone(), &OPERATORS);
        log
    }

    fn append_entry(&mut self, client: PrincipalId, entry: Entry) -> u64 {
        let leaf = Leaf { client, ..TestFleet::create_leaf(MissionTime::ZERO, entry) };
        self.index.add_leaf(&self.verifier, &self.fleet.genesis.registry, self.size, &leaf);
        self.size += 1;
        self.size - 1
    }

    fn append_order(&mut self, author: PrincipalId, order: CommandOrder, signers: &[PrincipalId]) -> u64 {
        self.append_entry(author, Entry::Command(Box::new(self.fleet.sign_command(order, signers))))
    }

    fn create_outcome(&self, satellite: NodeId, kind: OutcomeKind, time_ms: u64) -> Outcome {
        Outcome { command: self.burn.compute_id(), center: LOG.center, satellite, kind, time: MissionTime(time_ms) }
    }

    fn append_outcome(&mut self, outcome: Outcome, signer: NodeId) -> u64 {
        let signed = outcome.sign(&self.fleet.context, &*self.fleet.create_signer(KeyOwner::Satellite(signer)));
        self.append_entry(PrincipalId::from_gateway(LOG.center), Entry::Outcome(Box::new(signed)))
    }

    fn get_burn_history(&self) -> CommandHistory {
        let history = self.index.get_history(&self.burn.compute_id()).unwrap().expect("the burn is indexed");
        assert!(history.clone().list_indexes().len() <= 32, "{history:?}");
        history
    }
}

#[test]
fn keep_history_despite_invented_commands_and_outcomes() {
    let mut log = IndexedLog::new();
    for nonce in 1..=70_000 {
        let order = TestFleet::create_order(TARGET, BURN_APID, nonce);
        let command = Hash::compute(&order.nonce);
        log.append_order(OPERATORS[0], order, &[]);
        log.append_outcome(Outcome { command, ..log.create_outcome(NodeId(2), OutcomeKind::Executed, 0) }, NodeId(2));
    }
    assert_eq!(log.get_burn_history().list_indexes(), [0]);
    assert_eq!(log.index.get_history(&Hash::default()).unwrap(), None);
}

#[test]
fn keep_execution_between_replayed_forged_and_foreign_outcomes() {
    let mut log = IndexedLog::new();
    let append_noise = |log: &mut IndexedLog, times_ms: std::ops::Range<u64>| {
        for time_ms in times_ms {
            log.append_outcome(log.create_outcome(TARGET, OutcomeKind::Accepted, 0), TARGET);
            log.append_outcome(log.create_outcome(TARGET, OutcomeKind::Executed, time_ms), NodeId(2));
            log.append_outcome(log.create_outcome(NodeId(2), OutcomeKind::Executed, time_ms), NodeId(2));
        }
    };
    append_noise(&mut log, 0..1_000);
    let executed_index = log.append_outcome(log.create_outcome(TARGET, OutcomeKind::Executed, 5), TARGET);
    append_noise(&mut log, 1_000..2_000);
    assert!(log.get_burn_history().outcome_indexes.contains(&executed_index));
}

#[test]
fn keep_approval_and_cancellation_between_invalid_copies() {
    let mut log = IndexedLog::new();
    let append_noise = |log: &mut IndexedLog, nonces: std::ops::Range<u8>| {
        for nonce in nonces {
            log.append_order(OPERATORS[1], log.burn.clone(), &[OPERATORS[1], PrincipalId(100 + u32::from(nonce))]);
            log.append_order(OPERATORS[0], log.burn.create_cancellation([nonce; 16]), &[PrincipalId(99)]);
            log.append_order(OPERATORS[1], log.burn.create_cancellation([nonce; 16]), &OPERATORS[1..]);
        }
    };
    append_noise(&mut log, 0..100);
    let approval_index = log.append_order(OPERATORS[1], log.burn.clone(), &OPERATORS);
    let cancellation_index = log.append_order(OPERATORS[0], log.burn.create_cancellation([255; 16]), &OPERATORS[..1]);
    append_noise(&mut log, 100..200);
    let history = log.get_burn_history();
    assert!(history.command_indexes.contains(&approval_index));
    assert!(history.request_indexes.contains(&cancellation_index));
}

#[test]
fn list_governance_of_other_authors_before_flood() {
    let mut log = IndexedLog::new();
    let create_unsigned = |sequence| {
        Entry::Governance(Box::new(SignedGovernance::create_unsigned(GovernanceOperation {
            sequence,
            actions: vec![],
        })))
    };
    for sequence in 0..2_000 {
        log.append_entry(OPERATORS[0], create_unsigned(sequence));
    }
    let unverified_index = log.append_entry(OPERATORS[1], create_unsigned(2_000));
    let signed = Entry::Governance(Box::new(log.fleet.sign_governance(0, Vec::new())));
    let signed_index = log.append_entry(OPERATORS[0], signed.clone());
    log.append_entry(OPERATORS[0], signed);
    assert_eq!(log.index.list_governance_indexes(0, 3).unwrap(), [signed_index, 1, unverified_index]);
}

#[test]
fn index_outcome_that_is_signed_again_with_new_key() {
    let mut log = IndexedLog::new();
    let new_key_owner = NodeId(99);
    let outcome = log.create_outcome(TARGET, OutcomeKind::Executed, 5);
    let old_index = log.append_outcome(outcome.clone(), TARGET);
    let keys = log.fleet.create_signer(KeyOwner::Satellite(new_key_owner)).get_node_keys();
    let governance = log.fleet.sign_governance(0, vec![GovernanceAction::SetSatellite { id: TARGET, keys }]);
    let head = log.fleet.finalize_block(&log.fleet.genesis.create_snapshot(), |state| {
        state.apply_governance(&log.fleet.context, &governance).unwrap()
    });
    log.verifier.verify_snapshot(&head).unwrap();
    let new_index = log.append_outcome(outcome, new_key_owner);
    assert_eq!(log.get_burn_history().outcome_indexes, [old_index, new_index]);
}

#[test]
fn keep_answer_within_half_of_a_response_when_many_clients_forge_outcomes() {
    let mut log = IndexedLog::new();
    let kinds: Vec<OutcomeKind> = (0..).map_while(|tag: u8| codec::decode(&[tag]).ok()).collect();
    let signer = log.fleet.create_signer(KeyOwner::Satellite(NodeId(2)));
    for (client, time_ms) in (100..112).flat_map(|client| (0..8).map(move |time_ms| (client, time_ms))) {
        for kind in &kinds {
            let signed = log.create_outcome(TARGET, *kind, time_ms).sign(&log.fleet.context, &*signer);
            log.append_entry(PrincipalId(client), Entry::Outcome(Box::new(signed)));
        }
    }
    let executed_index = log.append_outcome(log.create_outcome(TARGET, OutcomeKind::Executed, 5), TARGET);
    let indexes = log.index.get_history(&log.burn.compute_id()).unwrap().unwrap().list_indexes();
    assert!(indexes.len() <= 512 && indexes.contains(&executed_index), "index_count {}", indexes.len());
}

#[test]
fn list_outcome_with_copy_of_an_order_that_the_log_lacks() {
    let mut log = IndexedLog::new();
    let append_link = |log: &mut IndexedLog, order: &CommandOrder, kind| {
        let outcome = Outcome { command: order.compute_id(), ..log.create_outcome(TARGET, kind, 0) };
        let header = LeafHeader::new(MissionTime::ZERO, OPERATORS[0], 0, Default::default(), 0);
        let command = log.fleet.sign_command(order.clone(), &OPERATORS);
        let copy = Some(Box::new(CommandCopy { log: LOG, index: 900, header, command, ground_proof: None }));
        let link = ChainLink {
            satellite: TARGET,
            incarnation: 0,
            boot: BootId::derive(&[0; 32]),
            sequence: log.size,
            previous: Hash::default(),
            final_count: 0,
            time: MissionTime::ZERO,
            event: ChainEvent::Outcome { outcome, copy },
        };
        let signed = link.sign(&log.fleet.context, &*log.fleet.create_signer(KeyOwner::Satellite(TARGET)));
        log.append_entry(PrincipalId::from_gateway(LOG.center), signed.into());
    };
    let (known, lost) = (log.burn.clone(), TestFleet::create_order(TARGET, BURN_APID, 1));
    for (order, kind, expected) in [
        (&known, OutcomeKind::Accepted, vec![0]),
        (&lost, OutcomeKind::Accepted, vec![0, 2]),
        (&lost, OutcomeKind::Executed, vec![0]),
        (&lost, OutcomeKind::Held, vec![0]),
    ] {
        append_link(&mut log, order, kind);
        let selection = ledger::OrderSelection::Open { min_window_end: MissionTime::ZERO };
        assert_eq!(log.index.list_orders(selection, log.size).unwrap().indexes, expected);
        assert_eq!(log.index.list_overlapping_indexes(ledger::OverlapQuery::from_order(order)).unwrap(), expected);
    }
}
