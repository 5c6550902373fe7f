//! The fleet of a scenario and the entries that the harness submits to it, which are the same in both modes.

use crate::{CommandKind, FaultKind, Scenario};
use orbital_protocol::{
    BURN_APID, BlobId, CommandAction, CommandOrder, Entry, FleetSpec, HOUSEKEEPING_APID, Hash, KEY_ROTATION_APID,
    MissionTime, NodeId, OrderExtensions, Prerequisite, PrincipalId, Role, create_telecommand_packet,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// The operator whose key a Byzantine center holds. It exists only in a scenario with a `center-byzantine` fault.
pub const COLLUDING_OPERATOR: PrincipalId = PrincipalId(5);

const TELEMETRY_SAMPLE_COUNT: u64 = 300;
/// A longer upload is split, so that each part fits in one submission.
const MAX_UPLOAD_COMMAND_COUNT: usize = 256;
const PACKET_DATA_BYTES: usize = 32;
const IMAGE_BYTES: usize = 8 * 1024;

/// Why the harness follows an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    /// The command with this index, logged with both signatures.
    Command(usize),
    /// An ordinary entry whose wait for the root is reported.
    Sample { submit_time: MissionTime },
    /// Any other entry whose reads are checked.
    Probe,
}

/// Due at `time`, or as soon afterwards as the center accepts entries, and its head lists a command's launched target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ScheduledSubmission {
    pub time: MissionTime,
    pub center: NodeId,
    pub subject: Subject,
}

impl Scenario {
    /// Returns the default fleet for the plan, with a validity limit that admits the scenario's commands.
    pub fn create_fleet_spec(&self) -> FleetSpec {
        let satellite_count = self.get_initial_fleet().satellite_count;
        let center_count = self.fleet.center_count;
        let mut spec = orbital_root::create_fleet_spec(satellite_count, center_count, &self.plan, self.ground.wan);
        spec.finality = self.finality;
        let validity_ms = &mut spec.parameters.max_command_validity_ms;
        *validity_ms = self.compute_validity_end().0.max(*validity_ms);
        if self.faults.iter().any(|fault| matches!(fault.kind, FaultKind::CenterByzantine { .. })) {
            let operator = spec.add_principal("colluding-operator".into(), vec![Role::Operator]);
            assert_eq!(operator, COLLUDING_OPERATOR, "the default fleet has four principals");
        }
        if self.planner.is_some() {
            spec.add_principal("planner".into(), vec![Role::Planner]);
        }
        spec
    }

    /// Lists the commands and the telemetry samples in time order. The samples are evenly spaced from the start until
    /// the last command, or the middle of a run without commands, over the centers that do not fork.
    pub fn list_submissions(&self) -> Vec<ScheduledSubmission> {
        let commands = self.commands.iter().enumerate().map(|(index, command)| ScheduledSubmission {
            time: command.submit_time,
            center: command.center,
            subject: Subject::Command(index),
        });
        let last_command_ms = self.commands.iter().map(|command| command.submit_time.0).max();
        let sampling_end_ms = last_command_ms.unwrap_or(self.duration.0 / 2).min(self.duration.0);
        let centers = self.fleet.get_centers().filter(|&center| !self.does_center_fork(center)).cycle();
        let samples = (0..TELEMETRY_SAMPLE_COUNT).zip(centers).map(|(index, center)| {
            let time = MissionTime(sampling_end_ms * index / TELEMETRY_SAMPLE_COUNT);
            ScheduledSubmission { time, center, subject: Subject::Sample { submit_time: time } }
        });
        let mut submissions: Vec<_> = commands.chain(samples).collect();
        submissions.sort();
        submissions
    }

    /// Returns whether the command with `index` is in one upload with the command before it: both are timed and routine, and have
    /// the same time of submission, center and satellite.
    pub fn continues_upload(&self, index: usize) -> bool {
        let get_upload = |index: usize| {
            let command = self.commands.get(index)?;
            let is_timed_routine = command.kind == CommandKind::Routine && command.execute_time.is_some();
            is_timed_routine.then_some((command.submit_time, command.center, command.satellite))
        };
        let upload = get_upload(index);
        let earlier_count =
            (0..index).rev().take_while(|earlier| upload.is_some() && get_upload(*earlier) == upload).count();
        !earlier_count.is_multiple_of(MAX_UPLOAD_COMMAND_COUNT)
    }

    /// Lists `first_index` and the indexes that continue its upload.
    pub fn list_upload_indexes(&self, first_index: usize) -> std::ops::Range<usize> {
        first_index..first_index + 1 + (first_index + 1..).take_while(|index| self.continues_upload(*index)).count()
    }

    /// Returns the order of the command with `index` for the target's `incarnation`, and the image of a software
    /// load, which the harness gives to a gateway.
    pub fn create_order(&self, index: usize, incarnation: u32) -> (CommandOrder, Option<Vec<u8>>) {
        self.create_order_until(index, incarnation, self.compute_validity_end())
    }

    /// Like [`Self::create_order`], with the result of [`Self::compute_validity_end`], which reads every command.
    pub(crate) fn create_order_until(
        &self,
        index: usize,
        incarnation: u32,
        validity_end: MissionTime,
    ) -> (CommandOrder, Option<Vec<u8>>) {
        let command = self.commands[index];
        let mut random = ChaCha8Rng::seed_from_u64(self.seed);
        random.set_stream(index as u64);
        let mut generate_bytes = |length: usize| {
            let mut bytes = vec![0; length];
            random.fill_bytes(&mut bytes);
            bytes
        };
        let mut create_packet = |apid: u16| CommandAction::Packet {
            bytes: create_telecommand_packet(apid, &generate_bytes(PACKET_DATA_BYTES)).expect("apid has 11 bits"),
        };
        let (action, image) = match command.kind {
            CommandKind::Burn => (create_packet(BURN_APID), None),
            CommandKind::KeyRotation => (create_packet(KEY_ROTATION_APID), None),
            CommandKind::Routine => (create_packet(HOUSEKEEPING_APID), None),
            CommandKind::SoftwareLoad => {
                let bytes = generate_bytes(IMAGE_BYTES);
                let image = BlobId::from_bytes(&bytes).expect("IMAGE_BYTES is below 4 GiB");
                (CommandAction::SoftwareLoad { image }, Some(bytes))
            }
        };
        let mut order = CommandOrder {
            nonce: (index as u128).to_le_bytes(),
            satellite: command.satellite,
            incarnation,
            not_before: command.submit_time,
            not_after: command.expiry_time.unwrap_or(validity_end),
            execute_at: command.execute_time,
            predecessor: command
                .predecessor
                .map(|index| self.create_order_until(index, incarnation, validity_end).0.compute_id()),
            extensions: OrderExtensions {
                issued_at: Some(command.submit_time),
                owner: Some(FleetSpec::FIRST_OPERATOR),
                ..Default::default()
            },
            action,
        };
        if let Some(other) = command.prerequisite.map(|index| self.create_order_until(index, 0, validity_end).0) {
            order.set_prerequisites(&[Prerequisite { satellite: other.satellite, command: other.compute_id() }]);
        }
        (order, image)
    }

    /// Returns the time and the order of the cancellation of `order`, which is that of the command with `index`.
    pub fn create_cancellation(&self, index: usize, order: &CommandOrder) -> Option<(MissionTime, CommandOrder)> {
        let cancel_time = self.commands[index].cancel_time?;
        // Both forms occur.
        let mut cancellation = if index.is_multiple_of(2) {
            CommandOrder::create_cancellations(
                order.nonce,
                order.satellite,
                vec![orbital_protocol::CancellationTarget::from_order(order)],
            )
            .remove(0)
        } else {
            order.create_cancellation(order.nonce)
        };
        cancellation.extensions.issued_at = Some(cancel_time);
        Some((cancel_time, cancellation))
    }

    /// Returns the first time after the run, every submission and the tolerance of every timed command.
    pub(crate) fn compute_validity_end(&self) -> MissionTime {
        let start_deadlines = (self.commands.iter()).map(|command| {
            command.execute_time.map_or(command.submit_time, |time| time.add_ms(orbital_protocol::DEFAULT_TOLERANCE_MS))
        });
        let expiry_times = self.commands.iter().filter_map(|command| command.expiry_time);
        start_deadlines.chain(expiry_times).fold(self.duration, MissionTime::max).add_ms(1)
    }
}

impl ScheduledSubmission {
    /// Returns the telemetry entry of a sample or probe.
    pub fn create_telemetry_entry(&self) -> Entry {
        Entry::Telemetry { satellite: NodeId(1), digest: Hash::compute(&self.time.0.to_le_bytes()) }
    }
}
