use orbital_contact_plan::{
    Contact, ContactPlan, MissionTime, NodeId, NodeNames, PlanContext, PlanFile, parse_timestamp,
};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const PASS: &str = "a contact +60 +540 7 1001 2000\na contact +60 +540 1001 7 2000\n";

fn create_context(epoch: &str) -> PlanContext {
    let table = "node,name\n7,FLOCK 3P-1\n7,41967\n8,=SUM(A1)\n9,Twin\n10,twin\n1001,\"Tromsø, Norway\"\n1001,TRO\n";
    PlanContext { epoch: Some(epoch.parse().unwrap()), names: NodeNames::parse_table(table).unwrap() }
}

fn convert_to_ionrc(text: &str) -> Result<String, String> {
    let result = ContactPlan::parse_in_context(text, &create_context("2027-03-01T00:00:00Z"));
    result.map(|(plan, _)| plan.format_ionrc()).map_err(|error| error.to_string())
}

/// Returns the plan as a pass list and as `ionrc`.
fn format_plan(plan: &ContactPlan, context: &PlanContext) -> [String; 2] {
    [ContactPlan::write_pass_list, ContactPlan::write_ionrc].map(|write_format| {
        let mut bytes = Vec::new();
        write_format(plan, context, &mut bytes).unwrap();
        String::from_utf8(bytes).unwrap()
    })
}

/// Reads the pass of [`PASS`] with one more column.
fn convert_with_column(name: &str, field: &str) -> Result<String, String> {
    convert_to_ionrc(&format!(
        "start,end,satellite,center,{name}\n2027-03-01 00:01:00,2027-03-01 00:09:00,7,1001,{field}"
    ))
}

#[test]
fn apply_or_refuse_each_column_that_qualifies_a_pass() {
    for (name, field) in
        [("Status", "Booked"), ("TZ", "UTC"), ("Cancelled?", "no"), ("bits/s", "16000"), ("note", "\"a,\nb\"")]
    {
        assert_eq!(convert_with_column(name, field).as_deref(), Ok(PASS), "{name}");
    }
    assert_eq!(convert_with_column("contactStatus", "CANCELLED").as_deref(), Ok(""));
    for (name, field, expected) in [
        ("status", "tentative", "does not tell whether the pass occurs"),
        ("isCancelled", "TRUE", "`isCancelled` has `TRUE`, but is not read"),
        ("time_zone", "America/New_York", "states the time zone `America/New_York`"),
        ("Time system", "TAI", "states the time zone `TAI`"),
        ("Rate (kbps)", "9.6", "bytes_per_s or bits_per_s"),
        ("bytes_per_s,bits_per_s", "2000,2000", "disagree"),
    ] {
        let message = convert_with_column(name, field).unwrap_err();
        assert!(message.starts_with("line 2: ") && message.contains(expected), "{message}");
    }
}

#[test]
fn refuse_local_times_that_a_title_announces() {
    let text = "All times UTC+2\nstart,end,satellite,center\n2027-03-01T02:01:00+02,2027-03-01T02:09:00+02,7,1001";
    assert_eq!(convert_to_ionrc(text).as_deref(), Ok(PASS));
    assert!(convert_to_ionrc(&text.replace("+02", "")).unwrap_err().contains("time zone `UTC+2`"));
}

#[test]
fn refuse_stray_quote_that_would_drop_rows() {
    for field in ["\"low", "\"low\nROW,high\n", "\"low\nROW,\"high\"\n", "\"low\nROW,high\"\n"] {
        let message = convert_with_column("note", &field.replace("ROW", "2027-060T02:00:00,2027-060T02:08:00,7,1001"))
            .unwrap_err();
        assert!(message.starts_with("line 2: ") && message.contains("quote"), "{message}");
    }
}

#[test]
fn parse_each_utc_notation() {
    for text in [
        "2027-03-01T00:01:00.5Z",
        "2027-03-01T02:01:00.500+02:00",
        "2027-03-01 00:01:00.5",
        "2027-03-01 00:01:00.5 UTC",
        "2027/03/01-00:01:00.5",
        "2027-060T00:01:00.500000Z",
        "2027/060 00:01:00.5",
        "2027:060:00:01:00.5",
        "1 Mar 2027 00:01:00.500",
    ] {
        assert_eq!(parse_timestamp(text).unwrap().as_millisecond(), 1_803_859_260_500, "{text}");
    }
    assert_eq!(parse_timestamp("2016-12-31T23:59:60Z"), parse_timestamp("2016/12/31-23:59:59"));
    for text in ["01/03/2027 00:01:00", "01/03/27 00:01:00", "2027-03-01", "2027-03-01T00:01:00[Asia/Tokyo]", "46447.5"]
    {
        assert!(parse_timestamp(text).is_err(), "{text}");
    }
}

#[test]
fn read_one_pass_in_each_layout() {
    for text in [
        "start_s,end_s,satellite,center\n60,540,7,1001\n",
        "Week 9;;\n\nSpacecraft;Station;AOS (UTC);LOS (UTC)\nflock 3p-1;tro;2027-03-01 00:01:00;2027-03-01 00:09:00\n;;;",
        "start,stop,satellite,center_name,bits_per_s\n2027-060T00:01:00,2027-060T00:09:00,41967,\"Tromsø, Norway\",16000",
        "# start,end\na contact 2027/03/01-00:01:00 2027-03-01T00:09:00Z FLOCK_3P-1 TRO 2000\n\
         @ 2027/02/28-23:59:00\na contact +120 +600 1001 41967 2000",
        "# orbital-epoch 2027-03-01T00:01:00Z\na contact +0 +480 7 1001 2000\na contact +0 +480 1001 7 2000",
        "start_s,end_s,start_utc,satellite,center\n0,480,2027-03-01T00:01:00Z,7.0,1001\n",
    ] {
        assert_eq!(convert_to_ionrc(text).as_deref(), Ok(PASS), "{text}");
    }
}

#[test]
fn name_line_and_cause_of_invalid_pass() {
    for (row, expected) in [
        ("60,540,Dove,1001", "satellite `Dove` is neither a node number nor a known name"),
        ("60,540,twin,1001", "names both node 9 and node 10"),
        ("60,540,7,2", "centers are numbered from 1001"),
        ("60,540,7", "either a center or a peer"),
        ("540,60,7,1001", "ends 480 s before its start"),
        ("60,540,7,1001,2027-03-01T00:05:00Z", "in seconds and in UTC disagree"),
        ("60,540,8,1001,,FLOCK 3P-1", "satellite is 8, but satellite_name `FLOCK 3P-1` is node 7"),
        ("60,5,540,5,7,1001,x", "the row has 7 fields"),
    ] {
        let header = "start_s,end_s,satellite,center,start_utc,satellite_name";
        let message = convert_to_ionrc(&format!("{header}\n0,9,7,1001,2027-03-01T00:00:00Z\n\n{row}")).unwrap_err();
        assert!(message.starts_with("line 4: ") && message.contains(expected), "{row}: {message}");
    }
}

#[test]
fn clip_passes_at_the_epoch() {
    let text = "# orbital-epoch 2027-02-28T23:00:00Z\na contact +0 +60 7 1001 5\na contact +3500 +3700 7 1001 5";
    let (plan, warnings) = ContactPlan::parse_in_context(text, &create_context("2027-03-01T00:00:00Z")).unwrap();
    assert_eq!(plan.format_ionrc(), "a contact +0 +100 7 1001 5\n");
    assert_eq!(warnings, ["1 contacts are left out: they end before the epoch, 2027-03-01T00:00:00Z"]);
}

#[test]
fn list_fixed_passes() {
    let file = PlanFile::parse("start_s,end_s,satellite,peer,fixed\n0,9,1,2,TRUE\n10,19,1,2,\n", None).unwrap();
    assert_eq!(file.fixed_contacts, file.contacts[..2]);
}

#[test]
fn write_names_as_text() {
    let plan = ContactPlan::parse(&PASS.replace(" 7 ", " 8 ")).unwrap();
    let expected = "start_s,end_s,satellite,center,start_utc,end_utc,satellite_name,center_name,bytes_per_s\n\
        60,540,8,1001,2027-03-01T00:01:00Z,2027-03-01T00:09:00Z,'=SUM(A1),\"Tromsø, Norway\",2000\n";
    assert_eq!(format_plan(&plan, &create_context("2027-03-01T00:00:00Z"))[0], expected);
}

fn generate_contact() -> impl Strategy<Value = Contact> {
    let generate_node = || prop::sample::select(&[7, 8, 9, 10, 1001, 1002][..]).prop_map(NodeId);
    (0..3u64, 1..3u64, generate_node(), generate_node(), 1..3u32).prop_map(
        |(start, duration, sender, receiver, bytes_per_s)| {
            let [start, end] = [start, start + duration].map(|time| MissionTime(time * 1250));
            Contact { start, end, sender, receiver, bytes_per_s }
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn read_written_plan_back(contacts in prop::collection::vec(generate_contact(), 0..80)) {
        let plan = ContactPlan::new(contacts);
        let context = create_context("2027-03-01T00:00:00.123Z");
        for text in format_plan(&plan, &context) {
            prop_assert_eq!(&ContactPlan::parse_in_context(&text, &context).unwrap().0, &plan);
            prop_assert_eq!(&ContactPlan::parse(&text).unwrap(), &plan);
        }
    }

    #[test]
    fn read_same_pass_from_any_spreadsheet_dialect(
        delimiter in "[,;\t]",
        line_end in "\n|\r\n|\r",
        prefix in "\u{feff}?(Week 9\n\n)?",
        note in "[a-z\"é;, ]{0,8}(\nmore)?",
        order in Just(vec![0, 1, 2, 3, 4]).prop_shuffle(),
        is_uppercase: bool,
        is_quoted: bool,
    ) {
        let rows = [["Start (s)", "end_s", "satellite", "station", "note"], [""; 5], ["60", "540", "7", "tro", &note]];
        let format_field = |field: &str, index| {
            if is_quoted || index == 4 { format!("\"{}\"", field.replace('"', "\"\"")) } else { field.to_owned() }
        };
        let lines = rows.map(|row| Vec::from_iter(order.iter().map(|&index| format_field(row[index], index))));
        let text = prefix + &lines.map(|fields| fields.join(&delimiter)).join(&line_end);
        let text = if is_uppercase { text.to_uppercase() } else { text };
        prop_assert_eq!(convert_to_ionrc(&text), Ok(PASS.to_owned()));
    }

    #[test]
    fn parse_arbitrary_rows_without_panic(rows in r#"(([0-9"é\r.:T-]{0,20}|2027-060T00:00:00|1e15)[,\n]){0,20}"#) {
        let _ = convert_to_ionrc(&format!("start_s,end_s,satellite,peer,start_utc\n{rows}"));
    }
}

#[test]
fn name_missing_column() {
    assert_eq!(
        convert_to_ionrc("start,end,from,to").unwrap_err(),
        "the header has no column satellite or satellite_name"
    );
}

const LOCAL_PASS: &str = "start,end,satellite,center\n2027-03-01 00:01:00,2027-03-01 00:09:00,7,1001\n";

#[test]
fn refuse_time_without_offset_under_any_stated_zone() {
    for title in [
        "Time zone: America/Denver",
        "Time zone,Denver",
        "Timezone=Kolkata",
        "Schedule (Europe/Oslo)",
        "TZ: W. Europe Standard Time",
        "All times are Mountain Time",
        "Times are shown in Perth time",
        "Week 9 (UTC+05:30)",
        "GMT \u{2212}7",
        "UTC + 2",
        "Passes (-0600)",
        "UTC offset: -6",
        "Passes in NZDT",
        "Passes (cet)",
        "Alle Zeiten MESZ",
        "Ortszeit",
        "# station local time",
        "Time zone: UTC\nTimes in SGT",
    ] {
        let message = convert_to_ionrc(&format!("{title}\n{LOCAL_PASS}")).expect_err(title);
        assert!(message.contains("states the time zone"), "{title}: {message}");
        for suffix in ["Z", "+00:00", " UTC"] {
            let text = format!("{title}\n{}", LOCAL_PASS.replace(":00,", &format!(":00{suffix},")));
            assert_eq!(convert_to_ionrc(&text).as_deref(), Ok(PASS), "{text}");
        }
    }
    assert!(convert_with_column("All times MDT", "").unwrap_err().contains("time zone `MDT`"));
}

#[test]
fn refuse_other_time_system_despite_offset() {
    for title in ["Time system: GPS", "Time scale,TT", "GPS time", "Passes (TAI)", "times in tai", "TDB"] {
        let message = convert_to_ionrc(&format!("{title}\n{}", LOCAL_PASS.replace(":00,", ":00Z,"))).expect_err(title);
        assert!(message.contains("differs from UTC"), "{title}: {message}");
    }
}

#[test]
fn read_utc_under_title_that_states_no_other_zone() {
    for title in [
        "Time zone: UTC",
        "Time zone,Etc/UTC",
        "Time zone: (UTC+00:00) Coordinated Universal Time",
        "All times in GMT",
        "Times are in Zulu",
        "Passes of GPS IIF-3 over the Pacific, 2027-03-01 - 2027-03-08",
        "Generated 2027-02-28T08:00:00-04:00",
        "Times in UTC - 1 March 2027",
    ] {
        assert_eq!(convert_to_ionrc(&format!("{title}\n{LOCAL_PASS}")).as_deref(), Ok(PASS), "{title}");
    }
}

#[test]
fn prefer_utc_columns_to_local_ones() {
    let text = "AOS,LOS,AOS (UTC),LOS (UTC),satellite,center\n\
                2027-03-01 02:01:00,2027-03-01 02:09:00,2027-03-01 00:01:00,2027-03-01 00:09:00,7,1001";
    assert_eq!(convert_to_ionrc(text).as_deref(), Ok(PASS));
}

#[test]
fn refuse_absolute_ionrc_time_under_comment_that_states_a_zone() {
    let contacts = PASS.replace("+60", "2027/03/01-00:01:00").replace("+540", "2027/03/01-00:09:00");
    assert!(convert_to_ionrc(&format!("# times in PST\n{contacts}")).unwrap_err().contains("time zone `PST`"));
    assert_eq!(convert_to_ionrc(&format!("# times in PST\n{PASS}")).as_deref(), Ok(PASS));
    assert_eq!(convert_to_ionrc(&format!("# the local node is 7\n{contacts}")).as_deref(), Ok(PASS));
}

#[test]
fn drop_no_row_of_names_table() {
    let names = NodeNames::parse_table("node,name,NORAD ID\n7,,41967.0\n8,Dove,41968\n").unwrap();
    assert_eq!(names, NodeNames::parse_table("node,name\n7,41967\n8,Dove\n").unwrap());
    for row in ["7,", "7", "7, - ", "1001,"] {
        let message = NodeNames::parse_table(&format!("node,name\n8,Dove\n{row}\n")).unwrap_err();
        assert!(message.starts_with("line 3: ") && message.contains("has no name"), "{message}");
    }
}
