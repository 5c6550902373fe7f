//! Operators: they issue and cancel the scenario's commands, and answer the holds that the ledgers show.

use super::calls::OperatorCall;
use super::{Branch, Ground, GroundEvent, Item, Origin};
use crate::context::Context;
use orbital_protocol::*;
use orbital_scenario::{CommandKind, ScheduledSubmission, Subject};

const OPERATORS: [PrincipalId; 2] = [FleetSpec::FIRST_OPERATOR, FleetSpec::SECOND_OPERATOR];
/// How often operators read the ledgers for holds.
const REVIEW_INTERVAL_MS: u64 = 300_000;
/// How often operators check whether the registry lists a launched target.
const LAUNCH_POLL_INTERVAL_MS: u64 = 60_000;

fn create_control_item(context: &Context, order: CommandOrder) -> Item {
    if matches!(order.action, CommandAction::Select { .. }) {
        return Item::new(
            Entry::Command(Box::new(context.keys.sign_command(order, &OPERATORS))),
            Origin::Harness(Subject::Probe),
        );
    }
    let call = OperatorCall::Request { signer: FleetSpec::FIRST_OPERATOR };
    Item::from_call(context.keys.sign_command(order, &OPERATORS), Origin::Harness(Subject::Probe), call)
}

impl Ground {
    pub(super) fn submit_scheduled(
        &mut self,
        context: &mut Context,
        submission: ScheduledSubmission,
    ) -> anyhow::Result<()> {
        let ScheduledSubmission { center, subject, .. } = submission;
        let Subject::Command(index) = subject else {
            let item = Item::new(submission.create_telemetry_entry(), Origin::Harness(subject));
            return self.submit_item(context, center, Branch::First, item);
        };
        let command = context.scenario.commands[index];
        if context.scenario.continues_upload(index) {
            return Ok(());
        }
        let head = self.client_heads[&center].clone();
        let registry = &head.state.registry;
        if context.scenario.awaits_launch(command.satellite, registry) {
            context.schedule_after(LAUNCH_POLL_INTERVAL_MS, GroundEvent::SubmissionDue(submission));
            return Ok(());
        }
        let branch = if index % 2 == 1 { Branch::Second } else { Branch::First };
        let incarnation = head.state.get_incarnation(command.satellite);
        let indexes = context.scenario.list_upload_indexes(index);
        let (mut orders, mut image) = (Vec::new(), None);
        for index in indexes.clone() {
            let order;
            (order, image) = self.operators.issue_order(&context.scenario, index, incarnation);
            tracing::debug!(now = %context.now, index, command = ?order.compute_id(), "operators issue a command");
            let cancellation = context.scenario.create_cancellation(index, &order);
            for (time, request) in cancellation.into_iter().chain(context.scenario.create_selection(index, &order)) {
                let item = Box::new(create_control_item(context, request));
                context.schedule_at(time, GroundEvent::LogRequest { center, item });
            }
            orders.push(order);
        }
        let origin = Origin::Harness(subject);
        let sign_order = |count: usize| context.keys.sign_command(orders[0].clone(), &OPERATORS[..count]);
        let item = if orders.len() > 1 {
            let signer = context.keys.create_signer(KeyOwner::Principal(OPERATORS[0]));
            let commands = SignedCommand::sign_orders(&context.keys.context, registry, OPERATORS[0], &*signer, &orders);
            Item::from_batch(commands.into_iter().zip(indexes.clone()).map(|(command, index)| {
                Item::new(Entry::Command(Box::new(command)), Origin::Harness(Subject::Command(index)))
            }))
        } else if command.kind == CommandKind::Routine {
            Item::from_call(sign_order(1), origin, OperatorCall::Issue { approval: None })
        } else {
            // A revoked approver cannot connect, so the operator logs that signature.
            let call = registry.principals.contains_key(&FleetSpec::SECOND_OPERATOR).then_some(OperatorCall::Approve);
            let approval = Item { image, call, ..Item::new(Entry::Command(Box::new(sign_order(2))), origin) };
            Item::from_call(
                sign_order(1),
                Origin::Background,
                OperatorCall::Issue { approval: Some(Box::new(approval)) },
            )
        };
        self.submit_item(context, center, branch, item)?;
        if self.options.has_command_reviews {
            indexes.zip(&orders).try_for_each(|(index, order)| self.schedule_reviews(context, branch, index, order))?;
        }
        Ok(())
    }

    /// Submits each answer through the command's center, or through a reachable one that does not fork if that does.
    pub(super) fn answer_holds(&mut self, context: &mut Context) -> anyhow::Result<()> {
        context.schedule_after(REVIEW_INTERVAL_MS, GroundEvent::HoldReviewDue);
        for index in self.operators.list_held_indexes() {
            let own_center = context.scenario.commands[index].center;
            let has_run = |command| context.observer.was_executed(command);
            let Some(order) = self.operators.answer_hold(context.now, index, has_run) else { continue };
            let get_rank = |&center: &NodeId| (context.scenario.does_center_fork(center), center != own_center);
            let center = context.list_linked_centers(own_center).into_iter().min_by_key(get_rank).unwrap_or(own_center);
            tracing::debug!(now = %context.now, index, %center, action = ?order.action, "operators answer a hold");
            self.submit_item(context, center, Branch::First, create_control_item(context, order))?;
        }
        Ok(())
    }
}
