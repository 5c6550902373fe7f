//! Issues commands of every kind, including some that must never run.

use super::Recorder;
use super::load::{Sender, create_telemetry};
use crate::record::{Event, Reported};
use futures::StreamExt;
use orbital_client::{ClientError, CommandReport, CommandStage, OrderOptions};
use orbital_protocol::{BootId, CommandAction, CommandId, CommandOrder, Entry, SignedCommand};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

/// The one routine APID of `orbital cluster init`.
const ROUTINE_APID: u8 = 16;
const HAZARDOUS_APID: u8 = 99;
const HOUR_MS: u64 = 3_600_000;
const VALIDITY_MS: u64 = 20 * 24 * HOUR_MS;
const TIMED_TOLERANCE_MS: u64 = HOUR_MS / 2;
const IMAGE_BYTES: usize = 6_000;
const REPORT_INTERVAL: Duration = Duration::from_millis(500);
const REPORT_CONCURRENCY: usize = 8;

#[derive(Clone, Copy)]
enum CommandKind {
    Routine,
    Hazardous,
    /// Hazardous, with one operator's signature twice.
    Unapproved,
    /// Hazardous, and logged three times.
    Repeated,
    /// A timed hazardous command, and a routine one that has it as its predecessor. With the default tolerance, the
    /// first is missed unless it is root-final and on board within an hour.
    Chained {
        tolerance_ms: Option<u64>,
    },
    /// Hazardous, and cancelled at once.
    Cancelled,
    SoftwareLoad,
    /// Hazardous, and waits on board for its time.
    Timed,
    /// Routine and timed. It is cancelled when the next of its kind is issued, by when it is usually on board.
    CancelledOnBoard,
}

pub(super) struct Operator {
    recorder: Arc<Recorder>,
    operator: Sender,
    approver: Sender,
    /// The commands that have the signatures that they need.
    authorized_commands: Mutex<Vec<CommandId>>,
    next_cancellation: Mutex<Option<CommandOrder>>,
    answered_holds: Mutex<BTreeSet<(CommandId, BootId)>>,
}

impl Operator {
    pub fn open(recorder: &Arc<Recorder>) -> anyhow::Result<Self> {
        Ok(Self {
            recorder: recorder.clone(),
            operator: Sender::open_submitter(recorder, &recorder.options.operator)?,
            approver: Sender::open_submitter(recorder, &recorder.options.approver)?,
            authorized_commands: Mutex::default(),
            next_cancellation: Mutex::default(),
            answered_holds: Mutex::default(),
        })
    }

    pub async fn issue_commands(&self) {
        use CommandKind::*;
        let [tolerant_chain, default_chain] = [Some(VALIDITY_MS), None].map(|tolerance_ms| Chained { tolerance_ms });
        let kinds = [
            Hazardous,
            Routine,
            Unapproved,
            tolerant_chain,
            Repeated,
            Cancelled,
            SoftwareLoad,
            default_chain,
            Timed,
            CancelledOnBoard,
        ];
        for kind in kinds.into_iter().cycle() {
            self.issue_command(kind).await;
            sleep(Duration::from_millis(self.recorder.options.command_interval_ms)).await;
        }
    }

    async fn issue_command(&self, kind: CommandKind) {
        let client = self.operator.get_client();
        let now = self.recorder.clock.get_time();
        let members = self.recorder.session.get_head().state.registry.committee.members.clone();
        let satellite = members[rand::random_range(0..members.len())].id;
        let options =
            OrderOptions { not_before: now, not_after: now.add_ms(VALIDITY_MS), execute_at: None, predecessor: None };
        let mut order = client.create_order(satellite, create_packet(HAZARDOUS_APID), options);
        let one_signer = [&self.operator];
        let two_signers = [&self.operator, &self.approver];
        if matches!(kind, CommandKind::Timed | CommandKind::CancelledOnBoard) {
            order.execute_at = Some(now.add_ms(self.recorder.options.timed_delay_s * 1000));
            order.extensions.tolerance_ms = Some(TIMED_TOLERANCE_MS);
        }
        match kind {
            CommandKind::Timed => self.send_authorized(order, &two_signers),
            CommandKind::CancelledOnBoard => {
                order.action = create_packet(ROUTINE_APID);
                let cancellation = self.next_cancellation.lock().replace(order.create_cancellation(rand::random()));
                cancellation.into_iter().chain([order]).for_each(|order| self.send_authorized(order, &one_signer));
            }
            CommandKind::Routine => {
                self.send_authorized(CommandOrder { action: create_packet(ROUTINE_APID), ..order }, &one_signer);
            }
            CommandKind::Hazardous => {
                self.send_command(self.sign_order(order.clone(), &one_signer));
                self.send_authorized(order, &two_signers);
            }
            CommandKind::Unapproved => {
                let mut command = self.sign_order(order, &one_signer);
                command.signatures.push(command.signatures[0]);
                self.send_command(command);
            }
            CommandKind::Repeated => (0..3).for_each(|_| self.send_authorized(order.clone(), &two_signers)),
            CommandKind::Chained { tolerance_ms } => {
                order.extensions.tolerance_ms = tolerance_ms;
                order.execute_at = Some(now.add_ms(HOUR_MS));
                let options = OrderOptions { predecessor: Some(order.compute_id()), ..options };
                self.send_authorized(order, &two_signers);
                self.send_authorized(client.create_order(satellite, create_packet(ROUTINE_APID), options), &one_signer);
            }
            CommandKind::Cancelled => {
                let second_order = client.create_order(satellite, create_packet(HAZARDOUS_APID), options);
                let commands = [order, second_order].map(|order| self.sign_order(order, &two_signers));
                commands.iter().for_each(|command| self.send_authorized(command.order.clone(), &two_signers));
                let format = self.recorder.session.get_head().state.registry.get_format();
                for order in CommandOrder::plan_cancellations(
                    format,
                    self.operator.principal,
                    &commands.each_ref(),
                    rand::random,
                ) {
                    self.send_authorized(order, &one_signer);
                }
            }
            CommandKind::SoftwareLoad => {
                if let Ok((image, _)) = client.upload_blob((0..IMAGE_BYTES).map(|_| rand::random()).collect()).await {
                    self.send_authorized(
                        CommandOrder { action: CommandAction::SoftwareLoad { image }, ..order },
                        &two_signers,
                    );
                }
            }
        }
    }

    fn sign_order(&self, order: CommandOrder, signers: &[&Sender]) -> SignedCommand {
        let mut command = SignedCommand::create_unsigned(order);
        let context = self.recorder.session.get_context();
        signers.iter().for_each(|signer| command.add_signature(context, signer.principal, &signer.keys));
        command
    }

    fn send_authorized(&self, order: CommandOrder, signers: &[&Sender]) {
        self.authorized_commands.lock().push(order.compute_id());
        self.send_command(self.sign_order(order, signers));
    }

    /// The second entry makes the content of each submission unique.
    fn send_command(&self, command: SignedCommand) {
        let entries = vec![Entry::Command(Box::new(command)), create_telemetry()];
        self.operator.send_entries(entries, self.recorder.get_time_us());
    }

    /// Waits until the center reports a terminal outcome for each command that it has logged and not orphaned.
    /// Meanwhile it answers held commands, and waits for the outcomes of those answers too.
    pub async fn record_reports(&self) {
        let mut commands = Vec::new();
        loop {
            commands.append(&mut self.authorized_commands.lock());
            commands.dedup();
            if commands.is_empty() {
                return;
            }
            let results = futures::stream::iter(commands)
                .map(|command| async move { (!self.record_report(command).await).then_some(command) });
            commands = results.buffered(REPORT_CONCURRENCY).filter_map(std::future::ready).collect().await;
            sleep(REPORT_INTERVAL).await;
        }
    }

    /// Records the reports of random commands, and answers those that are held. It never returns.
    pub async fn sample_reports(&self) {
        loop {
            sleep(REPORT_INTERVAL).await;
            let command = self.authorized_commands.lock().choose(&mut rand::rng()).copied();
            if let Some(command) = command {
                self.record_report(command).await;
            }
        }
    }

    /// Returns whether nothing more is to be expected of `command`.
    async fn record_report(&self, command: CommandId) -> bool {
        let start_us = self.recorder.get_time_us();
        let write_report = |stage, denies_execution| {
            self.recorder.write_event(Event::Reported(Reported { command, start_us, stage, denies_execution }));
        };
        let head = self.recorder.session.get_head();
        match self.operator.get_client().get_command_report(self.recorder.options.center, command).await {
            Ok(report) => {
                self.answer_hold(&report);
                let outcome = report.get_terminal_outcome();
                let status = report.derive_status(&head.state, &Default::default(), self.recorder.clock.get_time());
                let has_ended = report.is_terminal || (report.stage == CommandStage::Orphaned && status.is_settled);
                write_report(Some(report.stage), has_ended && !status.may_have_run);
                let is_retired = !head.state.registry.has_satellite(report.command.order.satellite);
                // A retired satellite can return with its last key, so the report is not terminal before its window ends.
                let has_obstacle = status.is_terminal || !status.obstacles.is_empty();
                if is_retired && has_obstacle && report.stage != CommandStage::AwaitingApproval {
                    self.recorder.write_event(Event::EndedByRetirement(command));
                }
                is_retired || outcome.is_some() || report.stage == CommandStage::Orphaned
            }
            Err(ClientError::CommandNotFound { .. }) => {
                write_report(None, false);
                true
            }
            Err(_) => false,
        }
    }

    /// Confirms a held command once per boot, or cancels it if its target is in `restored_satellites`.
    fn answer_hold(&self, report: &CommandReport) {
        let (Some(boot), order) = (report.held_boot, &report.command.order) else { return };
        let is_new_hold = self.answered_holds.lock().insert((report.id, boot));
        if !is_new_hold {
            return;
        }
        let answer = match self.recorder.options.restored_satellites.contains(&order.satellite) {
            true => order.create_cancellation(rand::random()),
            false => order.create_confirmation(rand::random(), boot, report.class),
        };
        self.send_authorized(answer, &[&self.operator, &self.approver]);
    }
}

/// Returns an unsegmented CCSDS telecommand with 8 random bytes.
fn create_packet(apid: u8) -> CommandAction {
    CommandAction::Packet { bytes: [&[0x10, apid, 0xc0, 0, 0, 7][..], &rand::random::<[u8; 8]>()].concat() }
}
