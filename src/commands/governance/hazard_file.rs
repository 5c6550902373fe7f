//! The TOML file of `set-hazard-table`.

use anyhow::{Context, ensure};
use orbital_protocol::*;
use std::collections::BTreeMap;
use std::path::Path;

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct HazardFile {
    routine: Option<Vec<FileRule>>,
    #[serde(default)]
    recovery: Vec<FileRule>,
}

#[derive(Clone, serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct FileRule {
    apid: u16,
    offset: u16,
    #[serde(with = "hex")]
    pattern_hex: Vec<u8>,
    has_secondary_header: Option<bool>,
}

impl FileRule {
    fn to_rule(&self) -> RoutineRule {
        RoutineRule { apid: self.apid, offset: self.offset, pattern: self.pattern_hex.clone() }
    }
}

/// Returns the actions that replace the routine and recovery rules with those of the file.
pub fn read_hazard_actions(path: &Path) -> anyhow::Result<Vec<GovernanceAction>> {
    create_actions(orbital_config::read_toml(path)?).with_context(|| format!("invalid hazard table {}", path.display()))
}

fn create_actions(file: HazardFile) -> anyhow::Result<Vec<GovernanceAction>> {
    let HazardFile { routine, recovery } = file;
    ensure!(
        routine.is_some() || !recovery.is_empty(),
        "it has no rule; write `routine = []` to make every command hazardous"
    );
    // Every recovery command is also routine.
    let file_rules = [routine.unwrap_or_default(), recovery.clone()].concat();
    let mut routine = Vec::from_iter(file_rules.iter().map(FileRule::to_rule));
    routine.iter().try_for_each(check_rule)?;
    routine.extend(create_flag_rules(&file_rules)?);
    Ok(vec![
        GovernanceAction::SetHazardTable { table: HazardTable { routine } },
        GovernanceAction::SetRecoveryRules { rules: recovery.iter().map(FileRule::to_rule).collect() },
    ])
}

/// An APID has one secondary header flag. Unless a rule states it, a pattern after the first byte implies a header.
fn create_flag_rules(rules: &[FileRule]) -> anyhow::Result<Vec<RoutineRule>> {
    let mut flags = BTreeMap::new();
    for &FileRule { apid, has_secondary_header, .. } in rules {
        let Some(flag) = has_secondary_header else { continue };
        let earlier_flag = flags.insert(apid, flag);
        ensure!(earlier_flag != Some(!flag), "the rules for apid {apid:#x} disagree on has_secondary_header");
    }
    for rule in rules.iter().filter(|rule| rule.offset > 0 && !rule.pattern_hex.is_empty()) {
        flags.entry(rule.apid).or_insert(true);
    }
    Ok(flags.into_iter().map(|(apid, flag)| RoutineRule::from_secondary_header_flag(apid, flag)).collect())
}

fn check_rule(RoutineRule { apid, offset, pattern }: &RoutineRule) -> anyhow::Result<()> {
    ensure!(
        *apid < 0x800,
        "apid {apid:#x} has more than 11 bits and matches no packet; if it is a message ID, its APID is {:#x}",
        apid & 0x7ff
    );
    let packet_size = PRIMARY_HEADER_BYTES + usize::from(*offset) + pattern.len();
    ensure!(
        packet_size <= MAX_COMMAND_PACKET_BYTES,
        "the rule for apid {apid:#x} with offset {offset} needs {packet_size} bytes, and a packet has at most {MAX_COMMAND_PACKET_BYTES}"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_actions(text: &str) -> anyhow::Result<Vec<GovernanceAction>> {
        create_actions(toml::from_str(text)?)
    }

    #[test]
    fn make_recovery_rule_routine_and_remove_it_with_next_table() {
        let rules = vec![RoutineRule { apid: 5, offset: 1, pattern: vec![2] }];
        let create_expected = |rules: &[RoutineRule]| {
            let flag_rules = rules.iter().map(|rule| RoutineRule::from_secondary_header_flag(rule.apid, true));
            let table = HazardTable { routine: rules.iter().cloned().chain(flag_rules).collect() };
            [GovernanceAction::SetHazardTable { table }, GovernanceAction::SetRecoveryRules { rules: rules.into() }]
        };
        let actions = parse_actions("recovery = [{ apid = 5, offset = 1, pattern_hex = '02' }]").unwrap();
        assert_eq!(actions, create_expected(&rules));
        assert_eq!(parse_actions("routine = []").unwrap(), create_expected(&[]));
    }

    #[test]
    fn replace_recovery_rules_of_pending_table() {
        let actions = parse_actions("routine = [{ apid = 5, offset = 1, pattern_hex = '02' }]").unwrap();
        assert!(actions.contains(&GovernanceAction::SetRecoveryRules { rules: Vec::new() }), "{actions:?}");
    }

    #[test]
    fn classify_packet_with_wrong_secondary_header_flag_as_hazardous() {
        use CommandClass::{Hazardous, Routine};
        for (fields, expected) in [
            ("offset = 1, pattern_hex = '1101'", [Hazardous, Routine]),
            ("offset = 1, pattern_hex = '1101', has_secondary_header = false", [Routine, Hazardous]),
            ("offset = 0, pattern_hex = 'b0', has_secondary_header = true", [Hazardous, Routine]),
            ("offset = 0, pattern_hex = ''", [Routine, Routine]),
        ] {
            let actions = parse_actions(&format!("routine = [{{ apid = 16, {fields} }}]")).unwrap();
            let GovernanceAction::SetHazardTable { table } = &actions[0] else { panic!("{actions:?}") };
            let classify_packet = |first_byte| {
                table.classify_action(&CommandAction::Packet {
                    bytes: vec![first_byte, 16, 0xc0, 0, 0, 2, 0xb0, 0x11, 1],
                })
            };
            assert_eq!([0x10, 0x18].map(classify_packet), expected, "{fields}");
        }
    }

    #[test]
    fn reject_empty_file_and_rule_that_matches_no_packet() {
        for (text, expected) in [
            ("", "no rule"),
            ("routine = [{ apid = 0x1806, offset = 0, pattern_hex = '' }]", "its APID is 0x6"),
            ("recovery = [{ apid = 6, offset = 4090, pattern_hex = '00' }]", "needs 4097 bytes"),
        ] {
            let message = parse_actions(text).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
