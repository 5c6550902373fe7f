//! One signature for many commands, and their packed forms.

use orbital_fixtures::{FillerLog, TestFleet};
use orbital_protocol::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const TARGET: NodeId = NodeId(3);
const OPERATOR: PrincipalId = FleetSpec::FIRST_OPERATOR;

fn create_fleet() -> TestFleet {
    TestFleet::create_stand_in(&FleetSpec::new(4, 2))
}

/// Each order follows the one before it, and has a random time and 32 random bytes of data.
fn create_orders(random: &mut ChaCha8Rng, command_count: u16) -> Vec<CommandOrder> {
    let mut orders = Vec::<CommandOrder>::new();
    for index in 0..command_count {
        let bytes = create_telecommand_packet(HOUSEKEEPING_APID, &random.random::<[u8; 32]>()).unwrap();
        let mut order = TestFleet::create_order(TARGET, HOUSEKEEPING_APID, random.random());
        order.action = CommandAction::Packet { bytes };
        order.execute_at = Some(MissionTime(u64::from(index) * 600_000 + random.random_range(0..600_000)));
        order.predecessor = orders.last().map(CommandOrder::compute_id);
        let link = CampaignLink { name: "daily-upload".into(), index, command_count, previous: order.predecessor };
        order.extensions.campaign = Some(Box::new(link));
        orders.last().into_iter().for_each(|previous| order.continue_nonce(previous));
        orders.push(order);
    }
    orders
}

fn sign_orders(fleet: &TestFleet, registry: &Registry, orders: &[CommandOrder]) -> Vec<SignedCommand> {
    let signer = fleet.create_signer(KeyOwner::Principal(OPERATOR));
    SignedCommand::sign_orders(&fleet.context, registry, OPERATOR, &*signer, orders)
}

/// Logs `commands` in the middle of two billion entries.
fn log_commands(fleet: &TestFleet, commands: Vec<SignedCommand>) -> Vec<CommandBundle> {
    let mut log = FillerLog::default();
    log.fill_to_size(1_000_000_007);
    let indexes = Vec::from_iter(commands.into_iter().zip(0..).map(|(command, position)| {
        log.append_leaf(Leaf { position, ..TestFleet::create_leaf(MissionTime(1), Entry::Command(Box::new(command))) })
    }));
    log.fill_to_size(2_000_000_011);
    let receipt = fleet.sign_receipt(Checkpoint::read(&log, TestFleet::LOG, log.get_size()).unwrap(), 1..=5);
    let finality = CommandFinality::GroundFinal(receipt);
    indexes.into_iter().map(|index| TestFleet::create_bundle(&log, index, finality.clone())).collect()
}

fn create_outcome(bundle: &CommandBundle, kind: OutcomeKind) -> Outcome {
    let order = &bundle.get_command().unwrap().order;
    Outcome {
        command: order.compute_id(),
        center: TestFleet::LOG.center,
        satellite: TARGET,
        kind,
        time: order.get_start_time(),
    }
}

#[test]
fn authorize_each_command_of_a_sequence_alone_and_no_other_order() {
    let fleet = create_fleet();
    let registry = &fleet.genesis.registry;
    let commands = sign_orders(&fleet, registry, &create_orders(&mut ChaCha8Rng::seed_from_u64(1), 70));
    let sequence_sizes = Vec::from_iter(commands.chunk_by(SignedCommand::shares_sequence).map(<[_]>::len));
    assert_eq!(sequence_sizes, [64, 6]);
    for command in &commands {
        assert_eq!(command.authorize(&fleet.context, registry), Ok(CommandClass::Routine));
        assert_eq!(codec::decode(&codec::encode(command)).as_ref(), Ok(command));
        assert_eq!(serde_json::from_str::<SignedCommand>(&codec::format_json(command)).unwrap(), *command);
    }
    let retimed = CommandOrder { execute_at: Some(MissionTime(1)), ..commands[1].order.clone() };
    for forged in [
        SignedCommand { order: retimed, ..commands[1].clone() },
        SignedCommand { order: commands[2].order.clone(), ..commands[1].clone() },
        SignedCommand { signatures: commands[65].signatures.clone(), ..commands[1].clone() },
        SignedCommand { sequence: None, ..commands[1].clone() },
    ] {
        assert_eq!(forged.authorize(&fleet.context, registry), Err(CommandError::MissingOperator));
    }
}

#[test]
fn approve_only_one_command_of_a_sequence() {
    let fleet = create_fleet();
    let registry = &fleet.genesis.registry;
    let mut commands = sign_orders(&fleet, registry, &create_orders(&mut ChaCha8Rng::seed_from_u64(2), 2));
    let approver = FleetSpec::SECOND_OPERATOR;
    commands[0].add_signature(&fleet.context, approver, &*fleet.create_signer(KeyOwner::Principal(approver)));
    commands[1].signatures = commands[0].signatures.clone();
    assert_eq!([0, 1].map(|index| commands[index].has_two_signers(&fleet.context, registry)), [true, false]);
}

#[test]
fn sign_single_commands_in_format_3_and_for_hazardous_orders() {
    let orders = create_orders(&mut ChaCha8Rng::seed_from_u64(3), 3);
    let earlier_fleet = TestFleet::create_stand_in(&FleetSpec { format: FleetFormat::V3, ..FleetSpec::new(4, 2) });
    let earlier_registry = &earlier_fleet.genesis.registry;
    let fleet = create_fleet();
    let burns = [1, 2].map(|nonce| TestFleet::create_order(TARGET, BURN_APID, nonce));
    let commands =
        [sign_orders(&earlier_fleet, earlier_registry, &orders), sign_orders(&fleet, &fleet.genesis.registry, &burns)];
    assert!(commands.iter().flatten().all(|command| command.sequence.is_none()));
    let member = &sign_orders(&earlier_fleet, &fleet.genesis.registry, &orders)[0];
    assert!(matches!(member.authorize(&earlier_fleet.context, earlier_registry), Err(CommandError::Format(_))));
}

#[test]
fn restore_any_part_of_a_packed_sequence() {
    let fleet = create_fleet();
    for seed in 0..40 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let command_count = random.random_range(2..=64);
        let bundles =
            log_commands(&fleet, sign_orders(&fleet, &fleet.genesis.registry, &create_orders(random, command_count)));
        let part = bundles.iter().skip(1).filter(|_| random.random_ratio(3, 4));
        let leaves = Vec::from_iter(bundles.first().into_iter().chain(part).map(CommandBundle::to_included_leaf));
        let tree_size = bundles[0].get_checkpoint().size;
        let packed = PackedCommands::pack_leaves(tree_size, &leaves).unwrap();
        assert_eq!(packed.unpack_leaves(tree_size), Ok(leaves), "seed {seed}");
    }
}

#[test]
fn pack_no_commands_of_different_sequences() {
    let fleet = create_fleet();
    let random = &mut ChaCha8Rng::seed_from_u64(4);
    let [first, mut second] = [0, 1].map(|_| sign_orders(&fleet, &fleet.genesis.registry, &create_orders(random, 2)));
    second[1].signatures = first[0].signatures.clone();
    let bundles = log_commands(&fleet, vec![first[0].clone(), second[1].clone()]);
    let leaves = Vec::from_iter(bundles.iter().map(CommandBundle::to_included_leaf));
    assert_eq!(PackedCommands::pack_leaves(bundles[0].get_checkpoint().size, &leaves), None);
}

#[test]
fn hold_the_outcomes_and_copies_of_50_commands_in_two_small_batches() {
    let fleet = create_fleet();
    let orders = create_orders(&mut ChaCha8Rng::seed_from_u64(5), 50);
    let bundles = log_commands(&fleet, sign_orders(&fleet, &fleet.genesis.registry, &orders));
    let copies = Vec::from_iter(bundles.iter().map(|bundle| CommandCopy::from_bundle(bundle).unwrap()));
    for (kind, copies, max_bytes) in [(OutcomeKind::Accepted, &copies[..], 4500), (OutcomeKind::Executed, &[], 2100)] {
        let outcomes = Vec::from_iter(bundles.iter().map(|bundle| create_outcome(bundle, kind)));
        let bytes = codec::encode(&OutcomeBatch::new(&outcomes, &Vec::from_iter(copies)).unwrap());
        let batch: OutcomeBatch = codec::decode(&bytes).unwrap();
        assert_eq!((batch.list_outcomes(), batch.list_copies()), (&outcomes[..], copies));
        assert!(bytes.len() <= max_bytes, "{kind:?} has {} bytes", bytes.len());
    }
    let outcome = create_outcome(&bundles[0], OutcomeKind::Executed);
    assert_eq!(OutcomeBatch::new(&[outcome.clone(), outcome.clone()], &[]), None, "one command has two outcomes");
    assert_eq!(OutcomeBatch::new(&[outcome], &[&copies[1]]), None, "the copy is of another command");
}
