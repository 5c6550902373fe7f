//! Turns an action and its schedule into an order.

use crate::{OrderError, TimeArgument};
use orbital_contact_plan::{UtcScale, format_duration};
use orbital_protocol::*;
use std::time::Duration;

const DEFAULT_VALIDITY: Duration = Duration::from_secs(48 * 3600);

pub struct DraftContext {
    pub state: RootState,
    pub owner: PrincipalId,
    pub utc: UtcScale,
    pub now: MissionTime,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Schedule {
    /// The default is now.
    pub not_before: Option<TimeArgument>,
    /// The default is 48 hours or until the owner expires, and up to a minute more if `execute_at` is near their end.
    pub valid_for: Option<Duration>,
    /// Overrides `valid_for`.
    pub not_after: Option<TimeArgument>,
    pub execute_at: Option<TimeArgument>,
    pub tolerance: Option<Duration>,
}

impl DraftContext {
    /// Returns an order with a fresh nonce that is within the registry's limits and can still start.
    pub fn draft_order(
        &self,
        satellite: NodeId,
        action: CommandAction,
        schedule: Schedule,
        reason: Option<String>,
    ) -> Result<CommandOrder, OrderError> {
        self.draft_staged_order(satellite, action, schedule, reason, 1)
    }

    /// Like [`Self::draft_order`]. The default window is `stage_number` times as long, as far as the registry allows.
    pub(crate) fn draft_staged_order(
        &self,
        satellite: NodeId,
        action: CommandAction,
        schedule: Schedule,
        reason: Option<String>,
        stage_number: u32,
    ) -> Result<CommandOrder, OrderError> {
        let max_validity = Duration::from_millis(self.state.registry.parameters.max_command_validity_ms);
        let default_validity = (DEFAULT_VALIDITY * stage_number).min(max_validity).max(DEFAULT_VALIDITY);
        let resolve_time =
            |time: Option<TimeArgument>| time.map(|time| time.resolve_time(self.utc, self.now)).transpose();
        let not_before = resolve_time(schedule.not_before)?.unwrap_or(self.now);
        let extensions = OrderExtensions {
            issued_at: Some(self.now),
            tolerance_ms: schedule.tolerance.map(|tolerance| tolerance.as_millis().try_into().unwrap_or(u64::MAX)),
            owner: Some(self.owner),
            reason,
            dictionary: self.state.registry.extensions.find_dictionary_digest(&action),
            ..OrderExtensions::default()
        };
        let mut order = CommandOrder {
            nonce: rand::random(),
            satellite,
            incarnation: self.state.get_incarnation(satellite),
            not_before,
            not_after: resolve_time(schedule.not_after)?
                .unwrap_or(not_before + schedule.valid_for.unwrap_or(default_validity)),
            execute_at: resolve_time(schedule.execute_at)?,
            predecessor: None,
            extensions,
            action,
        };
        let has_default_window = schedule.not_after.is_none() && schedule.valid_for.is_none();
        let expiry = self.state.registry.get_principal_limits(self.owner).and_then(|limits| limits.expires_at);
        if let Some(time) =
            expiry.filter(|time| has_default_window && order.execute_at.is_none() && *time > not_before.max(self.now))
        {
            order.not_after = order.not_after.min(time);
        }
        let window_result = reserve_start_time(&mut order, has_default_window, self.utc);
        self.check_order(&order).and(window_result)?;
        Ok(order)
    }

    /// Restates the protocol's errors about times in UTC.
    fn check_order(&self, order: &CommandOrder) -> Result<(), OrderError> {
        let [start, end] = [order.not_before, order.not_after].map(|time| self.utc.format_time(time));
        Err(OrderError::InvalidInput(
            match SignedCommand::create_unsigned(order.clone()).check_limits(&self.state.registry) {
                result if result.is_ok() || order.not_after <= self.now => {
                    return check_deadlines(order, self.now, self.utc);
                }
                Err(CommandError::InvalidWindow { max_validity_ms, .. }) => {
                    format!(
                        "the validity window from {start} to {end} is empty or longer than {}",
                        format_duration(max_validity_ms)
                    )
                }
                Err(CommandError::ExecutionOutsideWindow(time)) => {
                    format!(
                        "execute_at {} is outside the validity window, {start} to {end}",
                        self.utc.format_time(time)
                    )
                }
                result => return Ok(result?),
            },
        ))
    }
}

/// Fails if `order` can no longer start at `now`.
pub fn check_deadlines(order: &CommandOrder, now: MissionTime, utc: UtcScale) -> Result<(), OrderError> {
    let limit = if order.not_after <= now {
        format!("the validity window ends at {}", utc.format_time(order.not_after))
    } else if order.get_start_deadline() < now {
        format!("the command must start by {}", utc.format_time(order.get_start_deadline()))
    } else {
        return Ok(());
    };
    Err(OrderError::InvalidInput(format!("{limit}, but the mission time is already {}", utc.format_time(now))))
}

/// The window's end cuts a timed command's tolerance short, which may leave no less than the default tolerance. Extends a
/// default window that does, and fails for another.
pub fn reserve_start_time(order: &mut CommandOrder, has_default_window: bool, utc: UtcScale) -> Result<(), OrderError> {
    let Some(execute_at) = order.execute_at.filter(|time| *time <= order.not_after) else { return Ok(()) };
    let tolerance_ms = order.extensions.tolerance_ms.unwrap_or(DEFAULT_TOLERANCE_MS).min(DEFAULT_TOLERANCE_MS);
    let min_end = execute_at.add_ms(tolerance_ms);
    if order.not_after < min_end && !has_default_window {
        let [end, min_end] = [order.not_after, min_end].map(|time| utc.format_time(time));
        return Err(OrderError::InvalidInput(format!(
            "the validity window ends at {end}, which leaves no time to start at execute_at; let it last until {min_end} or later"
        )));
    }
    order.not_after = order.not_after.max(min_end);
    Ok(())
}

/// Fails unless `bytes` are exactly one CCSDS packet.
pub fn check_packet(bytes: &[u8]) -> Result<(), OrderError> {
    let packet_size = ccsds::Packet::parse_first(bytes).map_err(|error| error.to_string())?.get_bytes().len();
    if packet_size != bytes.len() {
        return Err(format!("the packet's length field gives {packet_size} bytes, but it has {}", bytes.len()).into());
    }
    Ok(())
}
