use jiff::{SignedDuration, Timestamp};
use orbital_contact_plan::{NodeId, NodeNames};
use orbital_orbits::*;
use std::time::Duration;

/// The first orbit of `orbits.tle` every 5 minutes for 2 hours, as Skyfield 1.55 computes it in each frame.
const STATES: &str = include_str!("data/skyfield-states.csv");
const START: &str = "2027-03-01T00:00:00Z";

/// Returns the lines of the states in `frame`, with times that are `lead_ms` ahead of UTC.
fn list_states(frame: &str, lead_ms: i64) -> Vec<String> {
    let format_state = |row: &str| {
        let (time, values) = row.strip_prefix(frame)?.strip_prefix(',')?.split_once(',')?;
        let time = time.parse::<jiff::civil::DateTime>().unwrap() + SignedDuration::from_millis(lead_ms);
        Some(format!("{time} {}\n", values.replace(',', " ")))
    };
    STATES.lines().filter_map(format_state).collect()
}

fn format_message(states: &[String]) -> String {
    format!(
        "CCSDS_OEM_VERS = 2.0\nORIGINATOR = TEST\n\nMETA_START\nOBJECT_NAME = DOVE\nOBJECT_ID = 2027-001A\n\
         CENTER_NAME = EARTH\nREF_FRAME = EME2000\nTIME_SYSTEM = UTC\nMETA_STOP\nCOMMENT in km\n{}",
        states.concat()
    )
}

fn create_predictor(text: &str, names: &str) -> Result<Predictor, String> {
    let names = NodeNames::parse_table(&format!("node,name\n{names}")).unwrap();
    let start: Timestamp = START.parse().unwrap();
    let rows = (-60..=60).step_by(30).flat_map(|lat| (0..360).step_by(20).map(move |lon| format!("{lat},{lon},0,5\n")));
    let stations = parse_stations(&format!("lat,lon,alt_m,min_elevation\n{}", String::from_iter(rows)), &names)?;
    Ok(Predictor::new(&parse_satellites(text, &names, start)?, &stations, start, Duration::from_secs(7200)).unwrap())
}

fn assert_passes_of_tle(text: &str) {
    let tle = Vec::from_iter(include_str!("data/orbits.tle").lines().take(3)).join("\n");
    let [actual, expected] = [text, &tle].map(|text| {
        let mut passes = create_predictor(text, "").unwrap().find_ground_passes().unwrap().passes;
        passes.sort_by_key(|pass| pass.peer);
        passes
    });
    assert!(expected.len() > 10 && actual.len() == expected.len(), "{actual:?}, expected {expected:?}");
    for (actual, expected) in actual.iter().zip(expected) {
        let error_s = actual.start_s.abs_diff(expected.start_s).max(actual.end_s.abs_diff(expected.end_s));
        assert!(error_s <= 1, "{actual:?}, expected {expected:?}: {text:.300}");
    }
}

#[test]
fn predict_same_passes_from_each_frame() {
    for frame in ["EME2000", "MOD", "TOD", "TEME", "ITRF2014"] {
        assert_passes_of_tle(&format_message(&list_states(frame, 0)).replace("EME2000", frame));
    }
    let frozen_frame = "TOD\nREF_FRAME_EPOCH = 2020-001T00:00:00";
    assert_passes_of_tle(&format_message(&list_states("TOD2020", 0)).replace("EME2000", frozen_frame));
}

#[test]
fn predict_same_passes_from_each_time_system() {
    for (system, lead_ms) in [("TAI", 37_000), ("GPS", 18_000), ("TT", 69_184), ("TDB", 69_184)] {
        assert_passes_of_tle(&format_message(&list_states("EME2000", lead_ms)).replace("UTC", system));
    }
}

#[test]
fn predict_same_passes_from_each_layout() {
    let states = list_states("EME2000", 0);
    let covariance = "COVARIANCE_START\nEPOCH = 2027-03-01T00:00:00\n1.0\n0.1 1.0\nCOVARIANCE_STOP\n";
    let accelerations = Vec::from_iter(states.iter().map(|state| state.replace('\n', "\t0 0 0\r\n")));
    let format_xml_state = |state: &String| {
        let fields = ["EPOCH", "X", "Y", "Z", "X_DOT", "Y_DOT", "Z_DOT"].into_iter().zip(state.split_whitespace());
        let elements = String::from_iter(fields.map(|(tag, value)| format!("<{tag}>{value}</{tag}>")));
        format!("<stateVector>{}</stateVector>", elements.replace("<X>", "<X units='km'>"))
    };
    let xml = format!(
        "<oem id='CCSDS_OEM_VERS'><body><segment><metadata><OBJECT_NAME>DOVE</OBJECT_NAME><CENTER_NAME>Earth</CENTER_NAME>\
         <REF_FRAME>GCRF</REF_FRAME><TIME_SYSTEM>UTC</TIME_SYSTEM></metadata><data>{}<covarianceMatrix>\
         <EPOCH>2027-03-01T00:00:00</EPOCH><CX_X>1</CX_X></covarianceMatrix></data></segment></body></oem>",
        String::from_iter(states.iter().map(format_xml_state))
    );
    // A later segment replaces states that are 18 s off.
    let outdated = format_message(&[&states[..=10], &list_states("EME2000", 18_000)[11..]].concat());
    for text in [
        format_message(&states[10..]) + covariance + &format_message(&states[..=10]),
        format_message(&[&states[..=10], &states[10..]].concat()),
        format_message(&Vec::from_iter(states.iter().step_by(2).cloned())),
        format_message(&accelerations),
        outdated + &format_message(&states[9..]),
        xml,
    ] {
        assert_passes_of_tle(&text);
    }
}

#[test]
fn predict_no_pass_outside_usable_states() {
    let states = list_states("EME2000", 0);
    let first =
        format_message(&states[..=10]).replace("META_STOP", "USEABLE_START_TIME = 2027-060T00:10:00\nMETA_STOP");
    let other = format_message(&states).replace("DOVE", "WREN").replace("001A", "001B").replace("EARTH", "MOON");
    let predictor = create_predictor(&(other + &first + &format_message(&states[12..20])), "7,2027-001A").unwrap();
    let gaps = [0..600, 3000..3600, 5700..7200];
    assert_eq!(Vec::from_iter(predictor.list_gaps()), gaps.clone().map(|gap| (NodeId(7), gap)));
    let passes = predictor.find_ground_passes().unwrap().passes;
    assert!(!passes.is_empty());
    assert!(passes.iter().all(|pass| gaps.iter().all(|gap| pass.end_s <= gap.start || gap.end <= pass.start_s)));
}

#[test]
fn name_cause_of_unusable_ephemeris() {
    let states = list_states("EME2000", 0);
    let text = format_message(&states);
    let replace_state = |state: &str| text.replace(&states[1], &format!("2027-03-01T00:05:00 {state}\n"));
    for (text, expected) in [
        (text.replace("EME2000", "RTN"), "REF_FRAME is `RTN`"),
        (text.replace("UTC", "MET"), "TIME_SYSTEM is `MET`"),
        (text.replace("EARTH", "MARS"), "CENTER_NAME is `MARS`"),
        (text.replace("META_STOP\n", ""), "line 11: "),
        (replace_state("7000000 0 0 0 7500 0"), "line 13: the radius is 7000000 km"),
        (replace_state("7000 0 0 0 7500 0"), "does not match the change of position"),
        (replace_state("7000 0 0"), "has 4 values"),
        (replace_state("7000 0 0 NaN 0 0"), "`NaN` is not a number"),
        (format_message(&[&states[..3], &states[9..]].concat()), "2100 s after the previous one"),
        (format_message(&[&states[..3], &states[1..]].concat()), "precedes"),
        (format_message(&states[..1]), "two or more states"),
        (text.clone() + &text.replace("001A", "001B"), "several values of OBJECT_ID"),
    ] {
        let message = create_predictor(&text, "").err().expect(expected);
        assert!(message.contains(expected), "{expected}: {message}");
    }
}

/// Returns the states of an orbit that is `lead_s` ahead.
fn list_shifted_states(lead_s: i64) -> Vec<String> {
    list_states("EME2000", -1000 * lead_s)
}

fn add_creation_date(message: &str, date: &str) -> String {
    message.replace("ORIGINATOR", &format!("CREATION_DATE = {date}\nORIGINATOR"))
}

#[test]
fn prefer_newest_message_to_later_segment_of_older_one() {
    let states = list_states("EME2000", 0);
    let maneuver = format_message(&list_shifted_states(60)[10..]);
    let older = format_message(&states[..11]) + &maneuver[maneuver.find("META_START").unwrap()..];
    let newer = format_message(&states[4..]);
    let dated = [add_creation_date(&older, "2027-02-27T00:00:00"), add_creation_date(&newer, "2027-059T00:00:00Z")];
    assert_passes_of_tle(&format!("{}{}", dated[0], dated[1]));
    assert_passes_of_tle(&format!("{}{}", dated[1], dated[0]));
    assert_passes_of_tle(&format!("{older}{newer}"));
    let unreadable = add_creation_date(&older, "Saturday") + &add_creation_date(&newer, "Sunday");
    for ambiguous in [unreadable, format!("{}{newer}", dated[0]), older + &format_message(&states)] {
        let error = create_predictor(&ambiguous, "").err().unwrap();
        assert!(error.contains("no readable CREATION_DATE tells which is newer"), "{error}");
    }
}

#[test]
fn refuse_two_orbits_under_one_name() {
    let first = add_creation_date(&format_message(&list_states("EME2000", 0)), "2027-02-27T00:00:00");
    let second = add_creation_date(&format_message(&list_shifted_states(900)), "2027-02-27T00:00:01");
    let error = create_predictor(&(first + &second), "").err().unwrap();
    assert!(error.contains("may describe two objects"), "{error}");
}

#[test]
fn give_one_designator_one_satellite() {
    let message = format_message(&list_states("EME2000", 0));
    assert_passes_of_tle(&(message.clone() + &message.replace("DOVE", "Dove")));
    let renamed = message.clone() + &message.replace("DOVE", "DOVE-1");
    for names in ["", "1,DOVE"] {
        let error = create_predictor(&renamed, names).err().unwrap();
        assert!(error.contains("the OBJECT_ID 2027-001A has the names"), "{error}");
    }
    for names in ["1,2027-001A", "1,DOVE\n2,DOVE-1"] {
        create_predictor(&renamed, names).unwrap();
    }
    create_predictor(&renamed.replace("2027-001A", "0000-000A"), "").unwrap();
}
