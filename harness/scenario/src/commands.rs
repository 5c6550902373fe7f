//! `commands.csv`: the commands that the harness submits.

use crate::FleetSize;
use crate::scenario::validate_seconds;
use orbital_contact_plan::table::{Column, Qualifier, Row, Table, parse_integer};
use orbital_protocol::{MissionTime, NodeId};
use std::fmt;

const COLUMNS: [&str; 4] = ["submit_s", "center", "satellite", "kind"];
const OPTIONAL_COLUMNS: [&str; 8] =
    ["execute_s", "cancel_s", "expire_s", "predecessor", "replaces", "alternative_to", "select_s", "prerequisite"];
const OTHER_TIME_UNIT: Qualifier = Qualifier {
    words: &["execute", "cancel", "expire"],
    neutral_values: &[],
    remedy: "give seconds in a column execute_s, cancel_s or expire_s",
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommandKind {
    Burn,
    KeyRotation,
    SoftwareLoad,
    /// Needs one operator and a receipt, but no root finality.
    Routine,
}

impl CommandKind {
    pub const HAZARDOUS: [Self; 3] = [Self::Burn, Self::KeyRotation, Self::SoftwareLoad];
    pub const ALL: [Self; 4] = [Self::Burn, Self::KeyRotation, Self::SoftwareLoad, Self::Routine];
}

impl fmt::Display for CommandKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Burn => "burn",
            Self::KeyRotation => "key-rotation",
            Self::SoftwareLoad => "software-load",
            Self::Routine => "routine",
        })
    }
}

/// One row. Its index in [`crate::Scenario::commands`] is its number in the report; rows need not be in time order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScenarioCommand {
    pub submit_time: MissionTime,
    pub center: NodeId,
    pub satellite: NodeId,
    pub kind: CommandKind,
    /// `None`: as soon as the target accepts the command.
    pub execute_time: Option<MissionTime>,
    /// When the operators submit a cancellation through the same center.
    pub cancel_time: Option<MissionTime>,
    /// The end of the validity window. `None`: after the run.
    pub expiry_time: Option<MissionTime>,
    /// The index of an earlier row for the same satellite, which must run first.
    pub predecessor: Option<usize>,
    /// The index of an earlier row for the same satellite, instead of which this one runs.
    pub replaces: Option<usize>,
    /// Like `replaces`, and it runs only once it is selected.
    pub alternative_to: Option<usize>,
    /// When the operators select it through the same center.
    pub select_time: Option<MissionTime>,
    /// The index of an earlier row for another satellite, whose signed success it needs.
    pub prerequisite: Option<usize>,
}

impl ScenarioCommand {
    /// Returns a command that is neither timed nor cancelled.
    pub const fn new(submit_time: MissionTime, center: NodeId, satellite: NodeId, kind: CommandKind) -> Self {
        Self {
            submit_time,
            center,
            satellite,
            kind,
            execute_time: None,
            cancel_time: None,
            expiry_time: None,
            predecessor: None,
            replaces: None,
            alternative_to: None,
            select_time: None,
            prerequisite: None,
        }
    }

    /// Returns the earlier row whose group this one joins.
    pub fn get_rival(&self) -> Option<usize> {
        self.replaces.or(self.alternative_to)
    }
}

/// Parses the rows of `commands.csv`, a [`Table`]. Other columns are ignored.
pub fn parse_commands(text: &str, fleet: FleetSize) -> Result<Vec<ScenarioCommand>, String> {
    let add_expectation = |reason: &str| format!("{reason}; expected the header {}", COLUMNS.join(","));
    let table = Table::parse(text, &COLUMNS[..1])?.ok_or_else(|| {
        add_expectation(if text.trim().is_empty() { "the file is empty" } else { "the header has no column submit_s" })
    })?;
    let [submit_s, center, satellite, kind] =
        COLUMNS.map(|name| table.require_column(&[name]).map_err(|reason| add_expectation(&reason)));
    let [execute_s, cancel_s, expire_s, predecessor, replaces, alternative_to, select_s, prerequisite] =
        OPTIONAL_COLUMNS.map(|name| table.find_column(&[name]));
    let columns = [
        submit_s?,
        center?,
        satellite?,
        kind?,
        execute_s?,
        cancel_s?,
        expire_s?,
        predecessor?,
        replaces?,
        alternative_to?,
        select_s?,
        prerequisite?,
    ];
    table.reject_qualifiers(&columns, &[OTHER_TIME_UNIT])?;
    let commands = table.parse_rows(|row| parse_command(row, columns, fleet))?;
    for (index, command) in commands.iter().enumerate() {
        if let Some(predecessor) = command.predecessor
            && commands[..index].get(predecessor).is_none_or(|earlier| earlier.satellite != command.satellite)
        {
            return Err(format!(
                "predecessor {predecessor} of command {index} is not an earlier command for its satellite"
            ));
        }
        let can_require = |earlier: &ScenarioCommand| {
            earlier.satellite != command.satellite
                && command.kind != CommandKind::Routine
                && command.get_rival().is_none()
        };
        if command.prerequisite.is_some_and(|other| !commands[..index].get(other).is_some_and(can_require)) {
            return Err(format!(
                "command {index} must be hazardous and have no rival, and its prerequisite must be an earlier command for another satellite"
            ));
        }
        let can_join = |earlier: &ScenarioCommand| {
            earlier.satellite == command.satellite
                && earlier.submit_time <= command.submit_time
                && command.kind != CommandKind::Routine
                && command.replaces.zip(command.alternative_to).is_none()
        };
        if command.get_rival().is_some_and(|rival| !commands[..index].get(rival).is_some_and(can_join)) {
            return Err(format!(
                "command {index} must be hazardous, and name in either replaces or alternative_to an earlier command for its satellite"
            ));
        }
    }
    Ok(commands)
}

fn parse_time(row: &Row, column: Column) -> Result<MissionTime, String> {
    let seconds = row.parse_number(column)?;
    validate_seconds(column.name, seconds)?;
    Ok(MissionTime::from_fractional_seconds(seconds))
}

fn parse_kind(field: &str) -> Result<CommandKind, String> {
    (CommandKind::ALL.into_iter().find(|kind| kind.to_string().eq_ignore_ascii_case(field)))
        .ok_or_else(|| format!("kind `{field}` is not burn, key-rotation, software-load or routine"))
}

fn parse_command(row: &Row, columns: [Column; 12], fleet: FleetSize) -> Result<ScenarioCommand, String> {
    let [
        submit_s,
        center,
        satellite,
        kind,
        execute_s,
        cancel_s,
        expire_s,
        predecessor,
        replaces,
        alternative_to,
        select_s,
        prerequisite,
    ] = columns;
    let submit_time = parse_time(row, submit_s)?;
    let parse_later_time = |column: Column| {
        if row.get_field(column).is_empty() {
            return Ok(None);
        }
        match parse_time(row, column)? {
            time if time < submit_time => Err(format!(
                "{} {} is before submit_s {}; all times count from the start of the run",
                column.name,
                row.get_field(column),
                row.get_field(submit_s)
            )),
            time => Ok(Some(time)),
        }
    };
    let execute_time = parse_later_time(execute_s)?;
    let cancel_time = parse_later_time(cancel_s)?;
    let expiry_time = parse_later_time(expire_s)?;
    if expiry_time.is_some_and(|expiry_time| execute_time > Some(expiry_time)) {
        return Err("expire_s is before execute_s".to_owned());
    }
    let parse_index = |column: Column| match row.get_field(column) {
        "" => Ok(None),
        field => {
            parse_integer(field).map(Some).ok_or_else(|| format!("{} `{field}` is not a command's number", column.name))
        }
    };
    let parse_node = |column: Column| {
        let field = row.get_field(column);
        parse_integer(field).map(NodeId).ok_or_else(|| format!("{} `{field}` is not a node number", column.name))
    };
    let center = parse_node(center)?;
    let satellite = parse_node(satellite)?;
    fleet.check_center(center)?;
    fleet.check_satellite(satellite)?;
    let kind = parse_kind(row.get_field(kind))?;
    Ok(ScenarioCommand {
        submit_time,
        center,
        satellite,
        kind,
        execute_time,
        cancel_time,
        expiry_time,
        predecessor: parse_index(predecessor)?,
        replaces: parse_index(replaces)?,
        alternative_to: parse_index(alternative_to)?,
        select_time: parse_later_time(select_s)?,
        prerequisite: parse_index(prerequisite)?,
    })
}

/// Formats commands as text that [`parse_commands`] reads back.
pub fn format_commands(commands: &[ScenarioCommand]) -> String {
    let format_optional_fields = |command: &ScenarioCommand| {
        let times = [command.execute_time, command.cancel_time, command.expiry_time];
        let mut fields = times.map(|time| time.map(|time| time.to_fractional_seconds().to_string())).to_vec();
        let indexes = [command.predecessor, command.replaces, command.alternative_to];
        fields.extend(indexes.map(|index| index.map(|index| index.to_string())));
        fields.push(command.select_time.map(|time| time.to_fractional_seconds().to_string()));
        fields.push(command.prerequisite.map(|index| index.to_string()));
        fields
    };
    let used_indexes =
        commands.iter().filter_map(|command| format_optional_fields(command).iter().rposition(Option::is_some));
    let optional_count = used_indexes.max().map_or(0, |index| index + 1);
    let mut text = [&COLUMNS, &OPTIONAL_COLUMNS[..optional_count]].concat().join(",");
    for command @ ScenarioCommand { submit_time, center, satellite, kind, .. } in commands {
        text += &format!("\n{},{},{},{kind}", submit_time.to_fractional_seconds(), center.0, satellite.0);
        for field in &format_optional_fields(command)[..optional_count] {
            text += &format!(",{}", field.as_deref().unwrap_or_default());
        }
    }
    text + "\n"
}

#[cfg(test)]
mod tests {
    use super::*;

    const FLEET: FleetSize = FleetSize { satellite_count: 31, center_count: 6 };

    #[test]
    fn parse_files_as_spreadsheets_save_them() {
        let expected =
            vec![ScenarioCommand::new(MissionTime(60_500), NodeId(1002), NodeId(7), CommandKind::KeyRotation)];
        for text in [
            &format_commands(&expected),
            "\n\"submit_s\",\"center\",\"satellite\",\"kind\"\r\n\"60.5\", 1002 ,7,\"key-rotation\"\r\n,,,\r\n\r\n",
            "sep=;\nsubmit_s;center;satellite;kind\n60,5;1002;7;key-rotation\n;;;\n",
            "Kind\tSubmit_s\tCenter\tSatellite\tnote\t\nKey-Rotation\t6.05E+01\t1002\t7\ta, b\t",
            "Week 12, burns;;;\n;;;\nSubmit (s);Center;Satellite;Kind\n60,5000;1002;7;key-rotation\n",
            "# Exported: 2027-01-06\nSubmit S,center,satellite,kind\n60.500,1002.0,7.0,key-rotation\n",
        ] {
            assert_eq!(parse_commands(text, FLEET).as_ref(), Ok(&expected), "{text:?}");
        }
    }

    #[test]
    fn parse_execution_and_cancellation_times() {
        let routine = ScenarioCommand::new(MissionTime(1_000), NodeId(1001), NodeId(2), CommandKind::Routine);
        let expected = vec![
            ScenarioCommand { execute_time: Some(MissionTime(9_500)), ..routine },
            ScenarioCommand { cancel_time: Some(MissionTime(3_000)), ..routine },
            routine,
        ];
        let text = "submit_s;center;satellite;kind;Cancel (s);Execute S\n\
            1;1001;2;routine;;9,5\n1;1001;2;routine;3\n1;1001;2;routine\n";
        assert_eq!(parse_commands(text, FLEET).as_ref(), Ok(&expected));
        assert_eq!(parse_commands(&format_commands(&expected), FLEET), Ok(expected));
        for (times, expected) in [("0,", "execute_s 0 is before submit_s 1"), (",never", "cancel_s `never`")] {
            let text = format!("submit_s,center,satellite,kind,execute_s,cancel_s\n1,1001,2,burn,{times}\n");
            let message = parse_commands(&text, FLEET).unwrap_err();
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn parse_expiry_and_predecessor() {
        let header = "submit_s,center,satellite,kind,expire_s,predecessor\n1,1001,2,burn,5,\n";
        let commands = parse_commands(&format!("{header}1,1001,2,burn,,0\n"), FLEET).unwrap();
        assert_eq!((commands[0].expiry_time, commands[1].predecessor), (Some(MissionTime(5_000)), Some(0)));
        assert_eq!(parse_commands(&format_commands(&commands), FLEET), Ok(commands));
        for row in ["1,1001,2,burn,,1", "1,1001,3,burn,,0"] {
            assert!(parse_commands(&format!("{header}{row}"), FLEET).unwrap_err().contains("not an earlier command"));
        }
    }

    #[test]
    fn parse_prerequisite() {
        let header = "submit_s,center,satellite,kind,prerequisite\n1,1001,2,software-load,\n";
        let commands = parse_commands(&format!("{header}1,1001,3,software-load,0\n"), FLEET).unwrap();
        assert_eq!(commands[1].prerequisite, Some(0));
        assert_eq!(parse_commands(&format_commands(&commands), FLEET), Ok(commands));
        for row in ["1,1001,2,burn,0", "1,1001,3,burn,1", "1,1001,3,routine,0"] {
            assert!(parse_commands(&format!("{header}{row}"), FLEET).unwrap_err().contains("another satellite"));
        }
    }

    #[test]
    fn parse_replacement_alternative_and_selection() {
        let header = "submit_s,center,satellite,kind,replaces,alternative_to,select_s\n1,1001,2,burn,,,\n";
        let commands = parse_commands(&format!("{header}2,1001,2,burn,0,,\n3,1001,2,burn,,1,4\n"), FLEET).unwrap();
        assert_eq!((commands[1].replaces, commands[2].alternative_to), (Some(0), Some(1)));
        assert_eq!(parse_commands(&format_commands(&commands), FLEET), Ok(commands));
        for row in ["2,1001,3,burn,0,,", "2,1001,2,burn,0,0,", "2,1001,2,routine,0,,", "0,1001,2,burn,0,,"] {
            assert!(parse_commands(&format!("{header}{row}"), FLEET).unwrap_err().contains("an earlier command"));
        }
    }

    #[test]
    fn reject_number_that_is_a_fraction_or_has_digit_grouping() {
        for field in ["1.500", "1,500"] {
            let text = format!("submit_s;center;satellite;kind\n{field};1001;1;burn\n");
            let message = parse_commands(&text, FLEET).unwrap_err();
            assert!(message.starts_with(&format!("line 2: submit_s `{field}` is ambiguous; write 1500")), "{message}");
        }
    }

    #[test]
    fn reject_commands_above_the_header() {
        let message = parse_commands("1,1001,1,burn\nsubmit_s,center,satellite,kind\n", FLEET).unwrap_err();
        assert!(message.contains("precedes the header"), "{message}");
    }

    #[test]
    fn name_line_and_cause_of_invalid_row() {
        for (row, expected) in [
            ("soon,1001,1,burn", "line 3: submit_s `soon`"),
            ("-1,1001,1,burn", "line 3: submit_s is -1"),
            ("NaN,1001,1,burn", "line 3: submit_s is NaN"),
            ("1,1007,1,burn", "line 3: center 1007 is outside"),
            ("1,1001,32,burn", "line 3: satellite 32 is outside"),
            ("1,1001,1,dock", "line 3: kind `dock`"),
            ("1,1001", "line 3: satellite ``"),
        ] {
            let message = parse_commands(&format!("submit_s,center,satellite,kind\n\n{row}\n"), FLEET).unwrap_err();
            assert!(message.starts_with(expected), "{message}");
        }
        assert!(parse_commands("1,1001,1,burn", FLEET).unwrap_err().contains("no column submit_s"));
        assert!(parse_commands("", FLEET).unwrap_err().contains("empty"));
    }
}
