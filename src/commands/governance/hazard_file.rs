//! The TOML file of `set-hazard-table`.

use anyhow::{Context, ensure};
use orbital_protocol::*;
use std::path::Path;

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct HazardFile {
    routine: Option<Vec<RoutineRule>>,
    #[serde(default)]
    recovery: Vec<RoutineRule>,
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
    let routine = [routine.unwrap_or_default(), recovery.clone()].concat();
    routine.iter().try_for_each(check_rule)?;
    Ok(vec![
        GovernanceAction::SetHazardTable { table: HazardTable { routine } },
        GovernanceAction::SetRecoveryRules { rules: recovery },
    ])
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
            let table = HazardTable { routine: rules.into() };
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
