//! `orbital planner` with stations that accept every change.

use crate::context::{Context, Event};
use crate::ground::{Branch, Ground, Item, Origin};
use crate::planner::find_planner;
use crate::space::Space;
use orbital_contact_plan::{ContactPlan, FleetPlan, Pass};
use orbital_gateway::GatewayMachine;
use orbital_planner::{BookingAction, Decision, OpenCommand, Planner, PlannerInput, PlannerOptions};
use orbital_protocol::*;
use orbital_relay::Relay;
use orbital_scenario::{BookingKind, CommandKind, PlannerSetup};
use std::sync::Arc;

const POLL_INTERVAL_MS: u64 = 60_000;

pub(crate) struct PlannerService {
    planner: Planner,
    opportunities: ContactPlan,
    plan: FleetPlan,
    /// Every pass that the stations hold or have held, including those whose plan changes have expired.
    booked: ContactPlan,
    /// Booked crosslinks that do not occur, because a satellite had not received their plan change.
    unannounced_crosslinks: ContactPlan,
}

impl PlannerService {
    pub fn new(context: &mut Context, setup: &PlannerSetup) -> Self {
        context.schedule_after(POLL_INTERVAL_MS, Event::PlannerPollDue);
        let registry = &context.keys.genesis.registry;
        Self {
            planner: Planner::new(PlannerOptions::default()),
            opportunities: setup.opportunities.clone(),
            plan: FleetPlan::new(
                context.scenario.plan.clone(),
                registry.contact_plan.digest,
                PlanChangeSet::new(registry),
            ),
            booked: context.scenario.plan.clone(),
            unannounced_crosslinks: ContactPlan::default(),
        }
    }

    pub fn poll_fleet(&mut self, context: &mut Context, ground: &mut Ground, space: &mut Space) -> anyhow::Result<()> {
        context.schedule_after(POLL_INTERVAL_MS, Event::PlannerPollDue);
        let mut have_links_changed = self.drop_unannounced_crosslinks(context, space);
        let is_usable =
            |center: &NodeId| space.get_relay(*center).is_some() && ground.accepts_entries(context, *center);
        if let Some(center) = context.scenario.fleet.get_centers().find(is_usable) {
            let decision = self.decide_bookings(context, ground, space, center);
            if !decision.changes.is_empty() {
                self.log_decision(context, ground, center, &decision)?;
                have_links_changed = true;
            }
        }
        if have_links_changed {
            let contacts =
                context.scenario.select_actual_contacts(&self.booked.subtract_plan(&self.unannounced_crosslinks));
            space.replace_contacts(context.now, &contacts);
            context.observer.replace_contacts(contacts);
        }
        Ok(())
    }

    /// Examines the crosslinks that start before the next poll, and returns whether it has dropped one.
    fn drop_unannounced_crosslinks(&mut self, context: &Context, space: &Space) -> bool {
        let coming = self.plan.current.get_contacts_from(context.now.add_ms(1)).iter().copied();
        let unannounced =
            coming.take_while(|contact| contact.start <= context.now.add_ms(POLL_INTERVAL_MS)).filter(|contact| {
                let has_contact = |plan: &ContactPlan| plan.get_contacts().binary_search(contact).is_ok();
                let is_informed =
                    |node| space.get_relay(node).is_some_and(|relay| has_contact(relay.get_plans().get_current_plan()));
                Pass::from(contact).is_crosslink()
                    && !has_contact(&context.scenario.plan)
                    && ![contact.sender, contact.receiver].into_iter().all(is_informed)
            });
        let unannounced = ContactPlan::new(unannounced);
        if unannounced.get_contacts().is_empty() {
            return false;
        }
        tracing::debug!(now = %context.now, ?unannounced, "a satellite has not learned of a crosslink");
        self.unannounced_crosslinks = self.unannounced_crosslinks.merge_plan(&unannounced);
        true
    }

    fn decide_bookings(&mut self, context: &Context, ground: &Ground, space: &mut Space, center: NodeId) -> Decision {
        let reports = &space.collect_link_reports(context);
        let relay = space.get_relay(center).expect("the caller has chosen a center with a gateway");
        let registry = &ground.get_client_head(center).state.registry;
        let log = ground.get_client_head(center).state.chain.logs.keys().rfind(|log| log.center == center);
        let gateway = space.get_gateway(center).zip(log);
        let next_progress = gateway.map(|(gateway, log)| gateway.get_vote_progress(context.now, *log, u64::MAX));
        self.planner.decide_bookings(&PlannerInput {
            now: context.now,
            registry,
            plan: &self.plan.current,
            budget: &context.scenario.plan,
            opportunities: &self.opportunities,
            reports,
            outages: &[],
            commands: &list_open_commands(context, ground, space, relay),
            phase_count: orbital_planner::count_phases(&next_progress.unwrap_or_default()),
            pinned: &[],
            excluded: &[],
            urgent_bookings: &[],
        })
    }

    fn log_decision(
        &mut self,
        context: &mut Context,
        ground: &mut Ground,
        center: NodeId,
        decision: &Decision,
    ) -> anyhow::Result<()> {
        let now = context.now;
        for change in &decision.changes {
            let action = match change.action {
                BookingAction::Book => BookingKind::Book,
                BookingAction::Cancel => BookingKind::Cancel,
            };
            let Pass { start, end, satellite, peer } = change.pass;
            context.observer.observe_booking(now, action, start..end, [satellite, peer]);
        }
        let registry = &context.keys.genesis.registry;
        let base_digest = registry.contact_plan.digest;
        let principal = find_planner(registry).expect("the fleet of such a scenario has a planner");
        let signer = context.keys.create_signer(KeyOwner::Principal(principal));
        let mut changes = self.plan.changes.clone();
        for change in
            self.plan.draft_changes(&decision.apply_changes(&self.plan.current, &self.opportunities), principal, now)?
        {
            let signed = change.sign_change(&context.keys.context, &*signer);
            changes.insert_change(&context.keys.context, now, Arc::new(signed.clone()))?;
            ground.submit_item(
                context,
                center,
                Branch::First,
                Item::new(Entry::PlanChange(Box::new(signed)), Origin::Background),
            )?;
        }
        changes.remove_expired_changes(now);
        self.booked = decision.apply_changes(&self.booked, &self.opportunities);
        self.plan = FleetPlan::new(context.scenario.plan.clone(), base_digest, changes);
        Ok(())
    }
}

/// Lists the logged hazardous commands without a logged outcome, and the cancellations that have not taken effect.
/// `fallback` answers for a center whose gateway is down.
fn list_open_commands(context: &Context, ground: &Ground, space: &Space, fallback: &Relay) -> Vec<OpenCommand> {
    let mut commands = Vec::new();
    for (index, command) in context.scenario.commands.iter().enumerate() {
        let cancel_time = command.cancel_time.filter(|time| *time <= context.now);
        if command.kind == CommandKind::Routine && cancel_time.is_none() {
            continue;
        }
        let Some(entry) = context.observer.get_command_entry(index) else { continue };
        let outcomes = ground.operators.list_outcomes(index);
        let progress = if cancel_time.is_some() && !outcomes.iter().any(|kind| kind.is_terminal()) {
            VoteProgress { is_final: true, ..VoteProgress::default() }
        } else if command.kind != CommandKind::Routine && outcomes.is_empty() {
            match space.get_gateway(command.center) {
                Some(gateway) => gateway.get_vote_progress(context.now, entry.log, entry.index),
                None => orbital_gateway::read_vote_progress(fallback, context.now, entry.log, entry.index),
            }
        } else {
            continue;
        };
        commands.push(OpenCommand {
            center: command.center,
            target: command.satellite,
            logged_at: cancel_time.or(context.observer.get_logged_time(index)).unwrap_or(command.submit_time),
            deadline: command.execute_time.unwrap_or(context.scenario.duration),
            progress,
        });
    }
    commands
}
