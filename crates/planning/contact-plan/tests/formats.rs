use orbital_contact_plan::{
    ContactPlan, MissionTime, NodeId, PlanError, PlanFile, UNLIMITED_RATE, UnusablePlan, parse_utc_timestamp,
};
use proptest::prelude::*;
use std::path::PathBuf;

fn parse_intervals_s(text: &str, epoch_unix_s: Option<i64>) -> Vec<(u64, u64)> {
    let file = PlanFile::parse(text, epoch_unix_s).unwrap();
    file.contacts.iter().map(|contact| (contact.start_ms / 1000, contact.end_ms / 1000)).collect()
}

#[test]
fn accumulate_reference_time() {
    let text = "@ +100\na contact +0 +10 1 2 5\n@ +100\na contact +1 +2 1 2 5\n@ 0\na contact +3 +4 1 2 5";
    assert_eq!(parse_intervals_s(text, None), [(100, 110), (201, 202), (3, 4)]);
}

#[test]
fn skip_registrations_hypothetical_contacts_and_other_commands() {
    let text = "\u{feff}1 5 ionconfig\r\ns\r\n\r\n# a contact +1 +2 1 2 5\r\na range +0 +9 1 2 1\r\n\
                a contact -1 -1 1 1 0\r\na contact 0 0 2 3 0 0.0\r\na\tcontact +5 +9 1 2 100 0.9 # note\r\n";
    assert_eq!(parse_intervals_s(text, None), [(5, 9)]);
}

#[test]
fn apply_change_and_delete_commands() {
    let text = "a contact +0 +9 1 2 5\na contact +10 +19 1 2 5\na contact +0 +9 2 1 5\n\
                d contact +0 1 2\nd contact * 2 1\nc contact +10 1 2 7";
    assert_eq!(ContactPlan::parse(text).unwrap().format_ionrc(), "a contact +10 +19 1 2 7\n");
}

#[test]
fn require_epoch_for_absolute_times() {
    let text = "a contact +0 2009/01/01-00:10:00 1 2 5";
    assert!(matches!(ContactPlan::parse(text), Err(PlanError::MissingEpoch)));
    assert_eq!(parse_intervals_s(text, parse_utc_timestamp("2009-01-01T00:00:00Z").ok()), [(0, 600)]);
    assert_eq!(parse_intervals_s(text, None), [(0, 1_230_768_600)]);
}

#[test]
fn reject_ambiguous_and_malformed_lines() {
    for (line, expected) in [
        ("a contact +0060 +100 1 2 5", "octal"),
        ("a contact +0 +100 1 2 5 20", "light time"),
        ("a contact +0 +100 1 2 5 0", "light time"),
        ("a contact +0 +100 1 2 5 1.5", "light time"),
        ("a contact +100 +50 1 2 5", "before its start"),
        ("a contact 10 100 1 2 5", "neither +SECONDS"),
        ("a contact +0 2009/02/30-00:00:00 1 2 5", "timestamp"),
        ("a contact +0 +100 1 2", "found 4 fields"),
        ("a contact +0 +100 1 2 -5", "rate `-5`"),
        ("first,last,from,to", "not an ionrc command"),
    ] {
        let message = PlanFile::parse(&format!("\n{line}"), None).unwrap_err().to_string();
        assert!(message.starts_with("line 2: ") && message.contains(expected), "{line}: {message}");
    }
}

#[test]
fn convert_hdtn_rates_to_bytes() {
    let cases =
        [(r#""rateBitsPerSec": 16000"#, 2000), (r#""rate": 8"#, 1_000_000), (r#""rateBitsPerSec": 0"#, UNLIMITED_RATE)];
    for (rate_field, expected) in cases {
        let text =
            format!(r#"{{"contacts": [{{"source": 1, "dest": 2, "startTime": 0, "endTime": 9, {rate_field}}}]}}"#);
        assert_eq!(ContactPlan::parse(&text).unwrap().get_contacts()[0].bytes_per_s, expected);
    }
}

#[test]
fn encode_plan_independently_of_file_order() {
    let plan = ContactPlan::parse("a contact +2 +3 1 1001 2000\na contact +0.5 +1 1001 1 2000").unwrap();
    let reordered = "a contact +0.5 +1 1001 1 2000\na contact +2 +3 1 1001 2000\na contact +2 +3 1 1001 2000";
    assert_eq!(plan.compute_digest(), ContactPlan::parse(reordered).unwrap().compute_digest());
    assert_eq!(ContactPlan::parse(&plan.format_ionrc()).unwrap(), plan);

    let mut bytes = plan.encode();
    let first_contact = [244, 1, 0, 0, 0, 0, 0, 0, 232, 3, 0, 0, 0, 0, 0, 0, 233, 3, 1, 0, 208, 7, 0, 0];
    assert_eq!((&bytes[..5], &bytes[5..29]), (&[1, 2, 0, 0, 0][..], &first_contact[..]));
    assert_eq!(ContactPlan::decode(&bytes).unwrap(), plan);
    bytes[5..].rotate_left(first_contact.len());
    assert!(matches!(ContactPlan::decode(&bytes), Err(PlanError::NotCanonical)));
}

#[test]
#[ignore = "needs ORBITAL_TEST_DATA"]
fn count_contacts_of_published_plans() {
    let directory = PathBuf::from(std::env::var_os("ORBITAL_TEST_DATA").unwrap());
    for (name, expected) in [
        ("mars-relay-reference-time.ionrc", (678, 9, 0, 171_900)),
        ("registration-contacts.ionrc", (6, 4, 0, 30)),
        ("confidence-hypothetical.ionrc", (4, 4, 50, 600)),
        ("mixed-absolute-relative.ionrc", (4, 3, 0, 1_230_768_000)),
        ("ringroad-walker-16sat.ionrc", (3184, 48, 0, 86_400)),
        ("three-stations-small.ionrc", (16, 5, 0, 100)),
        ("rovers-scenario3.hdtn.json", (406, 8, 13, 9999)),
        ("unlimited-rate.hdtn.json", (2, 3, 0, 999_999)),
    ] {
        let text = std::fs::read_to_string(directory.join("contact-plans").join(name)).unwrap();
        let file = PlanFile::parse(&text, None).unwrap();
        let [start_s, end_s] = [file.get_first_start_ms(), file.get_last_end_ms()].map(|time| time.unwrap() / 1000);
        assert_eq!((file.contacts.len(), file.collect_nodes().len(), start_s, end_s), expected, "{name}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..Default::default() })]

    #[test]
    fn parse_arbitrary_commands_without_panic(text in r"((@|[acd] contact)( [+*-]?[0-9./:-]{0,22}){0,7}\n){0,4}") {
        if let Ok(plan) = ContactPlan::parse(&text) {
            prop_assert_eq!(&ContactPlan::decode(&plan.encode_compact()).unwrap(), &plan);
            prop_assert_eq!(ContactPlan::decode(&plan.encode()).unwrap(), plan);
        }
    }
}

#[test]
fn ignore_lines_after_quit_command() {
    assert_eq!(parse_intervals_s("a contact +5 +9 1 2 100\nq\na contact +15 +19 1 2 100", None), [(5, 9)]);
}

#[test]
fn accept_deletion_of_registration_and_hypothetical_contact() {
    assert_eq!(parse_intervals_s("a contact +0 +9 1 2 100\nd contact 0 1 2\nd contact -1 1 1", None), [(0, 9)]);
}

#[test]
fn encode_compact_plan_canonically() {
    let plan = ContactPlan::parse("a contact +2 +3 1 1001 2000\na contact +0.5 +1 1001 1 2000").unwrap();
    let expected = [2, 2, 244, 3, 244, 3, 233, 7, 1, 208, 15, 220, 11, 232, 7, 1, 233, 7, 208, 15];
    assert_eq!(plan.encode_compact(), expected);
    assert_eq!(ContactPlan::decode(&expected).unwrap(), plan);
    assert!(matches!(ContactPlan::decode(&[&expected[..], &[0]].concat()), Err(PlanError::NotCanonical)));
}

#[test]
fn read_quoted_numbers_and_leave_out_reversed_hdtn_contact() {
    let text = r#"{"contacts": [
        {"source": "1", "dest": 2, "startTime": "5", "endTime": 9, "rateBitsPerSec": "16000"},
        {"source": 1, "dest": 2, "startTime": 86400, "endTime": 0, "rateBitsPerSec": 16000}]}"#;
    let (plan, warnings) = ContactPlan::parse_with_warnings(text).unwrap();
    assert_eq!(plan.format_ionrc(), "a contact +5 +9 1 2 2000\n");
    assert_eq!(warnings, ["contacts[1] is left out: it ends at 0 s, before its start at 86400 s"]);
}

#[test]
fn read_node_number_with_allocator_and_name_misspelled_line() {
    let file = PlanFile::parse("a contact +0 +9 7.12 13 5\na Contact +0 +9 1 2 5\na range +0 +9 1 2 1", None).unwrap();
    assert_eq!(file.collect_nodes(), [13, 7 << 32 | 12].into());
    assert_eq!(file.warnings, ["line 2 is skipped: `a Contact` is not an ionrc command"]);
}

#[test]
fn refuse_plan_on_which_nothing_becomes_final() {
    let check_plan = |start_s: u64, pairs: &[&str], now_s| {
        let text: String =
            pairs.iter().map(|pair| format!("a contact +{start_s} +{} {pair} 5\n", start_s + 9)).collect();
        let now = MissionTime::from_seconds(now_s);
        ContactPlan::parse(&text).unwrap().check_usability(&[NodeId(1)], &[NodeId(1001)], true, now)
    };
    let pass = ["1 1001", "1001 1"];
    assert_eq!(check_plan(0, &pass, 5), Ok(()));
    assert!(matches!(check_plan(0, &pass, 9), Err(UnusablePlan::NoContact(_))));
    assert_eq!(check_plan(14 * 86_400, &pass, 0), Ok(()));
    assert!(matches!(check_plan(15 * 86_400, &pass, 0), Err(UnusablePlan::TooFarAhead(_))));
    assert!(matches!(check_plan(1_799_366_400, &pass, 0), Err(UnusablePlan::TooFarAhead(_))));
    assert!(matches!(check_plan(0, &pass[1..], 0), Err(UnusablePlan::NoQuorum { .. })));
    assert_eq!(check_plan(0, &["2 1001"], 0), Err(UnusablePlan::UnknownNode(NodeId(2))));
}
