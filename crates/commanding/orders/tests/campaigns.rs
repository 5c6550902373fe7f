//! Campaign files, their links, and the choice of a dictionary.

use orbital_fixtures::TestFleet;
use orbital_orders::*;
use orbital_protocol::*;

const DICTIONARY: &str = include_str!("../../../../docs/example-dictionary.xml");
const CAMPAIGN: &str = r#"
name = "raise"
reason = "drag"
satellites = "1-2, 4"
[[step]]
command = "set_heater"
arguments = { state = "ON" }
[[step]]
command = "burn"
arguments = { delta_v = 0.5, direction = "PROGRADE" }
execute_at = 2030-01-01T12:00:00+02:00
[[step]]
packet = "1010c00000010100"
satellites = [4]
independent = true
"#;

struct Fixture {
    state: RootState,
    dictionaries: Dictionaries,
}

impl Fixture {
    fn new() -> Self {
        let state =
            TestFleet::create_stand_in(&FleetSpec::new(4, 1).with_witness_votes()).genesis.create_snapshot().state;
        let mut fixture = Self { state, dictionaries: Dictionaries::default() };
        fixture.set_dictionary(DICTIONARY);
        fixture
    }

    fn set_dictionary(&mut self, text: &str) {
        let id = BlobId::from_bytes(text.as_bytes()).unwrap();
        let mut registry = Registry::clone(&self.state.registry);
        registry.extensions.set_dictionary(id);
        self.state.registry = Hashed::new(registry);
        self.dictionaries.insert_download(id, Ok(text.into()));
    }

    fn draft_orders(&self, text: &str) -> Result<Vec<CommandOrder>, OrderError> {
        self.draft_file("raise.toml", text)
    }

    /// The mission starts at 2030-01-01T00:00:00Z.
    fn draft_file(&self, file_name: &str, text: &str) -> Result<Vec<CommandOrder>, OrderError> {
        let owner = FleetSpec::FIRST_OPERATOR;
        let utc = UtcScale::new(1_893_456_000_000);
        let context = DraftContext { state: self.state.clone(), owner, utc, now: MissionTime(1000) };
        CampaignFile::parse_named(file_name, text)?.draft_orders(&context, &self.dictionaries, &Default::default())
    }

    fn decode_order(&self, order: &CommandOrder) -> String {
        self.dictionaries.decode_order(&self.state.registry, order).unwrap().to_string()
    }
}

#[test]
fn chain_steps_per_satellite_and_hold_routine_steps_for_approval() {
    let orders = Fixture::new().draft_orders(CAMPAIGN).unwrap();
    let find_index = |id| orders.iter().position(|order| order.compute_id() == id);
    let links = Vec::from_iter(orders.iter().map(|order| (order.satellite.0, order.predecessor.and_then(find_index))));
    assert_eq!(links, [(1, None), (2, None), (4, None), (1, Some(0)), (2, Some(1)), (4, Some(2)), (4, None)]);
    assert_eq!(orders[3].execute_at, Some(MissionTime::from_seconds(36_000)));
    assert!(
        orders.iter().all(|order| order.extensions.needs_approver && order.extensions.reason == Some("drag".into()))
    );
}

#[test]
fn reject_any_changed_omitted_repeated_or_moved_order() {
    let orders = Fixture::new().draft_orders(CAMPAIGN).unwrap();
    let verify_orders = |changed: &[CommandOrder]| verify_campaign(orders[6].compute_id(), &Vec::from_iter(changed));
    assert_eq!(verify_orders(&orders), Ok(()));
    let changes: [fn(&mut Vec<CommandOrder>, usize); 4] = [
        |orders, index| orders[index].extensions.reason = None,
        |orders, index| drop(orders.remove(index)),
        |orders, index| orders.insert(index, orders[index].clone()),
        |orders, index| orders.swap(index, (index + 1) % 7),
    ];
    for (change_orders, index) in itertools::iproduct!(changes, 0..orders.len()) {
        let mut changed = orders.clone();
        change_orders(&mut changed, index);
        assert!(verify_orders(&changed).is_err(), "index {index}");
    }
    assert!(verify_campaign(orders[5].compute_id(), &Vec::from_iter(&orders[..6])).is_err());
}

#[test]
fn name_the_step_and_cause_of_each_mistake() {
    let long_tail = "[[step]]\npacket = \"1010c00000010100\"\n".repeat(126);
    let cases = [
        ("0.5", "50", "step 2: cannot encode /fleet/burn: delta_v: 50 is outside the valid range"),
        ("+02:00", "", "step 2: execute_at is \"2030-01-01T12:00:00\": expected"),
        ("01-01T12", "01-09T12", "step 2: execute_at 2030-01-09T10:00:00Z is outside the validity window"),
        ("1-2, 4", "1-5", "step 1: satellite 5 is not in the fleet"),
        ("1-2, 4", "1-2, 2", "lists 2 twice"),
        ("1-2, 4", "2-1", "satellites is \"2-1\""),
        ("[4]", "[]", "step 3: satellites is"),
        ("execute_at", "exec_at", "unknown field `exec_at`"),
        ("0100\"", "010000\"", "step 3: the packet's length field"),
        ("independent = true", "command = \"burn\"", "exactly one of"),
        ("independent = true", "execute_at = \"+1h\"", "follows a step of satellite 4 at 2030-01-01T10:00:00Z"),
        ("independent = true", &long_tail, "step 129: satellite 4 gets more than 128"),
        ("drag", &"r".repeat(257), "reason has 257 bytes"),
    ];
    for (old, new, expected) in cases {
        let message = Fixture::new().draft_orders(&CAMPAIGN.replace(old, new)).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn decode_under_the_signed_dictionary_only_if_the_registry_names_it() {
    let mut fixture = Fixture::new();
    let first_state = fixture.state.clone();
    let old_burn = fixture.draft_orders(CAMPAIGN).unwrap().remove(3);
    fixture.set_dictionary(&DICTIONARY.replace("m/s", "km/s"));
    let text = fixture.decode_order(&old_burn);
    assert!(text.starts_with("/fleet/burn(delta_v = 0.5 m/s") && text.contains("gives /fleet/burn(delta_v = 0.5 km/s"));
    let new_burn = fixture.draft_orders(CAMPAIGN).unwrap().remove(3);
    assert_eq!(fixture.decode_order(&new_burn), "/fleet/burn(delta_v = 0.5 km/s, direction = PROGRADE)");
    fixture.state = first_state;
    assert!(fixture.decode_order(&new_burn).ends_with("the registry does not name it"));
    fixture.dictionaries.insert_download(fixture.state.registry.extensions.dictionaries[0], Ok(b"<a/>".into()));
    assert!(fixture.decode_order(&old_burn).ends_with("the bytes have another digest"));
}

#[test]
fn read_one_step_from_each_row_of_a_table() {
    let fixture = Fixture::new();
    let table = "Burn plan\r\nSatellite;Command;Execute at;Delta V;direction;state;Notes\r\n1;set_heater;;;;ON;warm-up\r\n;;;;;\r\n1;burn;+2h;0.5;PROGRADE;\r\n";
    let orders = fixture.draft_file("raise.csv", table).unwrap();
    assert_eq!(fixture.decode_order(&orders[1]), "/fleet/burn(delta_v = 0.5 m/s, direction = PROGRADE)");
    assert_eq!(
        (orders[1].predecessor, orders[1].execute_at),
        (Some(orders[0].compute_id()), Some(MissionTime(7_201_000)))
    );
    for (old, new, expected) in
        [("0.5", "1.500", "line 5: Delta V `1.500` is ambiguous"), ("Execute at", "When", "\"When\" is not one of")]
    {
        let message = fixture.draft_file("raise.csv", &table.replace(old, new)).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn reject_column_that_is_both_a_field_and_an_argument() {
    let mut fixture = Fixture::new();
    let text = DICTIONARY.replace("name=\"state\"", "name=\"state\" initialValue=\"OFF\"");
    fixture.set_dictionary(&text.replace("\"state\"", "\"reason\""));
    let error = fixture.draft_file("a.csv", "satellite,command,reason\n1,set_heater,ON").unwrap_err();
    assert!(error.to_string().contains("both a field and an argument"));
    let orders = fixture.draft_file("a.csv", "satellite,command,arguments.reason\n1,set_heater,ON").unwrap();
    assert_eq!(fixture.decode_order(&orders[0]), "/fleet/set_heater(reason = ON)");
}

#[test]
fn read_units_decimal_commas_and_times_of_a_table_or_name_the_ambiguity() {
    let fixture = Fixture::new();
    let header = "satellite;command;Delta V (m/s);direction;Execute at (UTC);tolerance;note\n";
    let row = "1;burn;0,25;PROGRADE;T+46396s;5min;first\n";
    let table = [header, row].concat();
    let order = fixture.draft_file("raise.csv", &table).unwrap().remove(0);
    assert_eq!(fixture.decode_order(&order), "/fleet/burn(delta_v = 0.25 m/s, direction = PROGRADE)");
    assert_eq!(order.execute_at, Some(MissionTime::from_seconds(46_396)));
    assert_eq!(order.extensions.tolerance_ms, Some(300_000));
    for (old, new, expected) in [
        ("(m/s)", "[cm/s]", "gives delta_v in \"cm/s\", but the dictionary has the unit \"m/s\""),
        ("(m/s)", "%", "\"Delta V %\" is not one of"),
        ("(UTC)", "(CET)", "gives execute_at in \"CET\""),
        ("0,25", "+1,250", "`+1,250` is ambiguous"),
        ("T+46396s", "46396.75", "serial date"),
        ("T+46396s", "86.400", "`86.400` is ambiguous"),
        ("T+46396s", "+86.400s", "`+86.400` is ambiguous"),
        ("5min", "1.500s", "tolerance `1.500` is ambiguous"),
        ("T+46396s", "+1M", "write min or months"),
        ("5min", "5M", "write min or months"),
        ("5min", "1 30s", "has no unit"),
        ("first", "\"first", "line 2: a quote is not closed"),
        (row, &row.repeat(2), "step 2: an earlier step gives satellite 1 the same command"),
    ] {
        let message = fixture.draft_file("raise.csv", &table.replace(old, new)).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn match_unit_of_a_column_to_the_suffix_of_an_argument() {
    let mut fixture = Fixture::new();
    fixture.set_dictionary(&DICTIONARY.replace("delta_v", "delta_v_m_per_s"));
    let table = "satellite,command,Delta V (m/s),direction\n1,burn,0.5,PROGRADE";
    let orders = fixture.draft_file("a.csv", table).unwrap();
    assert!(fixture.decode_order(&orders[0]).contains("delta_v_m_per_s = 0.5 m/s"));
    let message = fixture.draft_file("a.csv", &table.replace("(m/s)", "(M/s)")).unwrap_err().to_string();
    assert!(message.contains("in \"M/s\", but the dictionary has the unit \"m/s\""), "{message}");
}

#[test]
fn reject_unit_of_a_column_if_the_case_of_a_suffix_leaves_its_scale_open() {
    for (name, unit, column, is_accepted) in [
        ("limit_mbps", None, "Limit (MBps)", false),
        ("limit_MW", None, "Limit (mW)", false),
        ("limit_kbps", None, "limit_kBps", false),
        ("limit_Mbps", Some("Mbps"), "Limit MBps", false),
        ("limit_mw", Some("mW"), "limit_MW", false),
        ("limit_mbps", Some("Mbps"), "Limit Mbps", true),
        ("limit_mbps", Some("Mbps"), "LIMIT_MBPS", true),
        ("limit_mw", None, "Limit (mW)", true),
        ("limit_hz", None, "Limit (Hz)", true),
        ("limit_max", None, "Limit Max", true),
    ] {
        let mut fixture = Fixture::new();
        let units = unit.map_or(String::new(), |unit| format!("<UnitSet><Unit>{unit}</Unit></UnitSet>"));
        fixture.set_dictionary(
            &DICTIONARY.replace("<UnitSet><Unit>m/s</Unit></UnitSet>", &units).replace("delta_v", name),
        );
        let result = fixture.draft_file("a.csv", &format!("satellite,command,{column},direction\n1,burn,0.5,PROGRADE"));
        assert_eq!(result.is_ok(), is_accepted, "{column}: {result:?}");
    }
}

#[test]
fn leave_time_to_start_at_end_of_window() {
    let fixture = Fixture::new();
    let draft_step = |window: &str, execute_at: &str| {
        let step = format!("packet = '1010c00000010100'\nexecute_at = '{execute_at}'");
        fixture.draft_orders(&format!("name = 'late'\nreason = 'drag'\nsatellites = [1]\n{window}\n[[step]]\n{step}"))
    };
    let order = draft_step("", "+48h").unwrap().remove(0);
    assert_eq!(order.get_start_deadline(), order.get_start_time().add_ms(DEFAULT_TOLERANCE_MS));
    let error = draft_step("valid_for = '40min'", "+40min").unwrap_err().to_string();
    assert!(error.contains("leaves no time to start"), "{error}");
    draft_step("valid_for = '41min'", "+40min").unwrap();
}

#[test]
fn refuse_step_whose_predecessor_its_satellite_has_forgotten() {
    let draft_campaign = |fields: &str| {
        let step = "[[step]]\npacket = '1010c000000001'\n";
        Fixture::new()
            .draft_orders(&format!("name = 'heater'\nsatellites = '1'\n{step}{step}valid_for = '2h'\n{fields}"))
    };
    assert_eq!(draft_campaign("not_before = '+55d'").unwrap().len(), 2);
    assert_eq!(draft_campaign("not_before = '+100d'\nindependent = true").unwrap().len(), 2);
    let message = draft_campaign("not_before = '+100d'").unwrap_err().to_string();
    assert!(message.contains("step 2") && message.contains("over 60 days"), "{message}");
}

#[test]
fn refuse_time_under_title_that_states_another_time_system() {
    let table = "satellite,packet,execute_at\n1,1100c00000000f,2030-01-02T00:00:00Z\n";
    let parse_table = |title| CampaignFile::parse_named("raise.csv", &format!("{title}\n{table}")).map(drop);
    assert!(parse_table("Time system: GPS").unwrap_err().to_string().contains("differs from UTC"));
    parse_table("Time zone: America/Denver").unwrap();
}

#[test]
fn order_routine_campaign_by_satellite_and_allow_it_many_timed_commands() {
    let fixture = Fixture::new();
    let steps =
        (1..=200).map(|minute| format!("[[step]]\npacket = \"1010c00000010100\"\nexecute_at = \"+{minute}min\"\n"));
    let text = format!("name = \"upload\"\nsatellites = [2, 4]\n{}", String::from_iter(steps));
    let orders = fixture.draft_orders(&text).unwrap();
    verify_campaign(orders[399].compute_id(), &Vec::from_iter(&orders)).unwrap();
    let sequences =
        split_sequences(&orders, &fixture.state.registry).map(|members| (members[0].satellite.0, members.len()));
    assert_eq!(Vec::from_iter(sequences), [(2, 64), (2, 64), (2, 64), (2, 8), (4, 64), (4, 64), (4, 64), (4, 8)]);
    assert_eq!([orders[200].predecessor, orders[201].predecessor], [None, Some(orders[200].compute_id())]);
    let with_burn = format!("{text}[[step]]\npacket = \"1100c0000001c000\"\n");
    let message = fixture.draft_orders(&with_burn).unwrap_err().to_string();
    assert!(message.contains("step 129: satellite 2 gets more than 128"), "{message}");
}

const ROLLOUT: &str = r#"
name = "rollout"
stages = [3, "1-2", "rest"]
[[step]]
packet = "1010c00000010100"
[[step]]
packet = "1010c00000010200"
satellites = [1, 3]
"#;

#[test]
fn link_first_steps_of_each_stage_to_last_steps_of_previous_stage() {
    let orders = Fixture::new().draft_orders(ROLLOUT).unwrap();
    let find_index = |id| orders.iter().position(|order| order.compute_id() == id).unwrap();
    let describe_order = |order: &CommandOrder| {
        let window_hours = order.not_after.get_ms_since(order.not_before) / 3_600_000;
        (order.satellite.0, window_hours, Vec::from_iter(order.list_required_commands().map(find_index)))
    };
    let expected =
        [(3, 48, vec![]), (3, 48, vec![0]), (1, 96, vec![1]), (2, 96, vec![1]), (1, 96, vec![2]), (4, 144, vec![3, 4])];
    assert_eq!(Vec::from_iter(orders.iter().map(describe_order)), expected);
    assert!(orders.iter().all(|order| order.extensions.needs_approver));
    assert_eq!(verify_campaign(orders[5].compute_id(), &Vec::from_iter(&orders)), Ok(()));
}

#[test]
fn refuse_stages_that_overlap_omit_a_satellite_or_cannot_run() {
    for (old, new, expected) in [
        ("rest", "all", "satellite 1 is in stages 2 and 3"),
        ("1-2", "1-2, 9", "stage 2: satellite 9 is not in the fleet"),
        ("1-2", "soon", "stage 2: satellites is \"soon\""),
        ("\"1-2\", \"rest\"", "2", "step 2: satellite 1 is in none of the stages"),
        ("\"rest\"", "4, \"rest\"", "no step is for a satellite of stage 4"),
        ("[1, 3]", "[1, 3]\nexecute_at = \"+5h\"", "stage 2 must start by 2030-01-01T05:00:01Z"),
    ] {
        let message = Fixture::new().draft_orders(&ROLLOUT.replace(old, new)).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}
