//! Classification of commands from their bytes.

use crate::{derive::*, *};

/// The size of a CCSDS space packet before its data field.
pub const PRIMARY_HEADER_BYTES: usize = 6;

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "kebab-case")]
pub enum CommandClass {
    Routine,
    Hazardous,
}

/// Lists what is routine. Everything else is hazardous, including wrappers and malformed packets.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HazardTable {
    pub routine: Vec<RoutineRule>,
}

/// Matches CCSDS telecommand packets.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RoutineRule {
    pub apid: u16,
    /// The position of `pattern` within the packet data field.
    pub offset: u16,
    /// Bytes that identify the command, such as a function code. Empty: every command of the APID.
    #[serde(with = "hex", rename = "pattern_hex")]
    pub pattern: Vec<u8>,
}

/// Marks a [`RoutineRule::apid`] that states a secondary header flag. No packet has such an APID, so satellite software
/// that does not know the marker ignores the rule.
const FLAG_RULE_MARKER: u16 = 0x8000;
/// The position of the flag in a packet's first two bytes (CCSDS 133.0-B-2, 4.1.3.3.3).
const SECONDARY_HEADER_FLAG: u16 = 0x0800;

impl RoutineRule {
    /// Returns a rule that matches nothing, and keeps every other rule of its table from matching a packet of `apid` whose
    /// secondary header flag differs from `has_secondary_header`.
    pub fn from_secondary_header_flag(apid: u16, has_secondary_header: bool) -> Self {
        let flag = if has_secondary_header { SECONDARY_HEADER_FLAG } else { 0 };
        Self { apid: FLAG_RULE_MARKER | flag | apid, offset: 0, pattern: Vec::new() }
    }
}

impl HazardTable {
    pub fn classify_action(&self, action: &CommandAction) -> CommandClass {
        match action {
            CommandAction::Cancel { .. }
            | CommandAction::CancelCommands { .. }
            | CommandAction::Confirm { .. }
            | CommandAction::Select { .. } => CommandClass::Routine,
            CommandAction::Packet { bytes } if matches_any_rule(&self.routine, bytes) => CommandClass::Routine,
            CommandAction::Packet { .. } | CommandAction::SoftwareLoad { .. } | CommandAction::GenerateKey {} => {
                CommandClass::Hazardous
            }
        }
    }
}

impl Registry {
    /// Returns whether `order` is an untimed routine packet that governance has declared idempotent. It runs whatever
    /// the target's clock and incarnation, and is never held.
    pub fn is_recovery_order(&self, order: &CommandOrder) -> bool {
        let CommandAction::Packet { bytes } = &order.action else { return false };
        order.execute_at.is_none()
            && order.extensions.group.is_none()
            && matches_any_rule(&self.extensions.recovery_rules, bytes)
            && matches_any_rule(&self.hazard_table.routine, bytes)
    }
}

fn matches_any_rule(rules: &[RoutineRule], bytes: &[u8]) -> bool {
    let Ok(packet) = ccsds::Packet::parse_first(bytes) else { return false };
    // Trailing bytes or further segments could hide a second command.
    let is_whole_telecommand = packet.is_telecommand() && packet.is_unsegmented() && packet.get_bytes() == bytes;
    let data = &bytes[PRIMARY_HEADER_BYTES..];
    // With the wrong flag, flight software would find other fields at a rule's offset.
    let has_secondary_header = u16::from_be_bytes([bytes[0], bytes[1]]) & SECONDARY_HEADER_FLAG != 0;
    is_whole_telecommand
        && !rules.contains(&RoutineRule::from_secondary_header_flag(packet.get_apid(), !has_secondary_header))
        && rules.iter().any(|rule| {
            rule.apid == packet.get_apid()
                && data.get(rule.offset.into()..).is_some_and(|rest| rest.starts_with(&rule.pattern))
        })
}

/// Returns an unsegmented CCSDS telecommand packet, or `None` unless `apid` has 11 bits and `data` 1 to 65,536 bytes.
pub fn create_telecommand_packet(apid: u16, data: &[u8]) -> Option<Vec<u8>> {
    let length_field = u16::try_from(data.len().checked_sub(1)?).ok()?;
    (apid < 0x0800).then(|| [&(0x1000 | apid).to_be_bytes(), &[0xc0, 0], &length_field.to_be_bytes(), data].concat())
}
