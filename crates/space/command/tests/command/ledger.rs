//! One center's log and the root chain over it.

use orbital_fixtures::{FillerLog, TestFleet};
use orbital_protocol::*;
use std::sync::Arc;

pub const TARGET: NodeId = NodeId(3);
pub const THIRD_OPERATOR: PrincipalId = PrincipalId(900);
pub const BOTH_OPERATORS: [PrincipalId; 2] = [FleetSpec::FIRST_OPERATOR, FleetSpec::SECOND_OPERATOR];

pub const fn from_hours(hour_count: u64) -> MissionTime {
    MissionTime::from_seconds(hour_count * 3600)
}

pub struct Ledger {
    pub keys: TestFleet,
    pub log: FillerLog,
    pub head: RootSnapshot,
    pub key_history: PrincipalKeyHistory,
    /// The time of new entries, unless their orders were issued later.
    pub time: MissionTime,
}

impl Ledger {
    pub fn new() -> Self {
        Self::from_spec(&FleetSpec::new(4, 2).with_witness_votes())
    }

    pub fn from_spec(spec: &FleetSpec) -> Self {
        let keys = TestFleet::create_stand_in(spec);
        let head = keys.genesis.create_snapshot();
        let key_history = PrincipalKeyHistory::from_registries([&head.state.registry]);
        Self { head, key_history, keys, log: FillerLog::default(), time: MissionTime::ZERO }
    }

    pub fn add_third_operator(&mut self) {
        self.add_principal(THIRD_OPERATOR, Role::Operator);
    }

    pub fn add_principal(&mut self, id: PrincipalId, role: Role) {
        let key = self.keys.create_signer(KeyOwner::Principal(id)).get_ed25519_key();
        let principal = Principal { name: format!("principal-{}", id.0), key, roles: [role].into() };
        self.apply_governance(GovernanceAction::SetPrincipal { id, principal });
    }

    /// Returns the bundle with a receipt.
    pub fn log_command(&mut self, command: SignedCommand) -> Arc<CommandBundle> {
        let time = self.time.max(command.order.extensions.issued_at.unwrap_or_default());
        let leaf = TestFleet::create_leaf(time, Entry::Command(Box::new(command)));
        let index = self.log.append_leaf(leaf);
        let receipt = self.keys.sign_receipt(Checkpoint::read(&self.log, TestFleet::LOG, index + 1).unwrap(), 1..=5);
        Arc::new(TestFleet::create_bundle(&self.log, index, CommandFinality::GroundFinal(receipt)))
    }

    pub fn log_order(&mut self, order: &CommandOrder, operators: &[PrincipalId]) -> Arc<CommandBundle> {
        self.log_command(self.keys.sign_command(order.clone(), operators))
    }

    /// Logs one entry that cancels `orders`, for their owner or for two signers.
    pub fn log_cancellation(&mut self, orders: &[CommandOrder], signers: &[PrincipalId]) -> Arc<CommandBundle> {
        self.log_targets(orders[0].satellite, orders.iter().map(CancellationTarget::from_order).collect(), signers)
    }

    pub fn log_targets(
        &mut self,
        satellite: NodeId,
        targets: Vec<CancellationTarget>,
        signers: &[PrincipalId],
    ) -> Arc<CommandBundle> {
        let [order] = CommandOrder::create_cancellations([0; 16], satellite, targets).try_into().unwrap();
        self.log_order(&order, signers)
    }

    /// Returns the bundle with a root-final proof.
    pub fn finalize_bundle(&mut self, bundle: &CommandBundle) -> Arc<CommandBundle> {
        if bundle.index >= self.head.state.chain.logs[&TestFleet::LOG].get_size() {
            self.head = self.keys.finalize_log(&self.head, &self.log, TestFleet::LOG);
        }
        let proof = Arc::new(self.head.prove_record(TestFleet::LOG).unwrap());
        Arc::new(TestFleet::create_bundle(&self.log, bundle.index, CommandFinality::RootFinal(proof)))
    }

    pub fn finalize_order(&mut self, order: &CommandOrder) -> Arc<CommandBundle> {
        let bundle = self.log_order(order, &BOTH_OPERATORS);
        self.finalize_bundle(&bundle)
    }

    pub fn change_state(&mut self, change_state: impl FnOnce(&mut RootState)) {
        self.head = self.keys.finalize_block(&self.head, change_state);
        self.key_history.add_registry(&self.head.state.registry);
    }

    pub fn apply_governance(&mut self, action: GovernanceAction) {
        let governance = self.keys.sign_governance(self.head.state.registry.governance_sequence, vec![action]);
        let context = self.keys.context.clone();
        self.change_state(|state| state.apply_governance(&context, &governance).unwrap());
    }
}

pub fn create_burn(nonce: u128) -> CommandOrder {
    TestFleet::create_order(TARGET, BURN_APID, nonce)
}

pub fn create_routine(nonce: u128) -> CommandOrder {
    TestFleet::create_order(TARGET, HOUSEKEEPING_APID, nonce)
}
