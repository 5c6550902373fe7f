use orbital_contact_plan::{NodeId, NodeNames};
use orbital_orbits::{ElementSet, number_satellites, parse_elements, parse_selected_elements, parse_stations};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const LINES: [&str; 2] = [
    "1 A0001U 27001A   27060.50000000 +.00000073  00000-0 -16389-4 0  999",
    "2 A0001  97.5000  58.7104 0013218  22.8436 337.3366 15.10000000    1",
];
const FIELDS: [(&str, &str); 15] = [
    ("OBJECT_ID", "2027-001A"),
    ("OBJECT_NAME", "R&D [1]"),
    ("CENTER_NAME", "EARTH"),
    ("REF_FRAME", "TEME"),
    ("TIME_SYSTEM", "UTC"),
    ("MEAN_ELEMENT_THEORY", "SGP/SGP4"),
    ("EPOCH", "2027-060T12:00:00.000"),
    ("MEAN_MOTION", "15.1"),
    ("ECCENTRICITY", ".0013218"),
    ("INCLINATION", "97.5"),
    ("RA_OF_ASC_NODE", "58.7104"),
    ("ARG_OF_PERICENTER", "22.8436"),
    ("MEAN_ANOMALY", "337.3366"),
    ("NORAD_CAT_ID", "100001"),
    ("BSTAR", "-.16389E-4"),
];

fn append_checksum(line: &str) -> String {
    let sum: u32 = line.chars().map(|letter| letter.to_digit(10).unwrap_or((letter == '-').into())).sum();
    format!("{line}{}\n", sum % 10)
}

fn format_tle(pattern: &str, replacement: &str) -> String {
    LINES.map(|line| append_checksum(&line.replace(pattern, replacement))).concat()
}

fn format_kvn() -> String {
    let lines = FIELDS.map(|(keyword, value)| format!("{keyword:20} = {value}\n")).concat();
    format!("CCSDS_OMM_VERS = 3.0\nCOMMENT EPOCH = none\nORIGINATOR =\n\n{lines}").replace("97.5", "97.5 [deg]")
}

fn format_xml() -> String {
    let fields = FIELDS.map(|(keyword, value)| format!("<{keyword}>{}</{keyword}>", value.replace('&', "&amp;")));
    format!("<omm id=\"CCSDS_OMM_VERS\"><header><ORIGINATOR/></header><body>{}</body></omm>", fields.join("\n"))
}

#[test]
fn read_same_elements_from_each_format() {
    let expected = ElementSet {
        name: Some("R&D [1]".to_owned()),
        catalog_number: Some(100_001),
        designator: Some("27001A".to_owned()),
        epoch: "2027-03-01T12:00:00Z".parse().unwrap(),
        revolutions_per_day: 15.1,
        eccentricity: 0.0013218,
        inclination_deg: 97.5,
        right_ascension_deg: 58.7104,
        argument_of_perigee_deg: 22.8436,
        mean_anomaly_deg: 337.3366,
        drag_term: -0.16389e-4,
    };
    let json = FIELDS.map(|(keyword, value)| format!("{keyword:?}: {value:?}")).join(",").replace("\"15.1\"", "15.1");
    let row = FIELDS.map(|field| field.1).join(",");
    for text in [
        format!("# fleet\n0 R&D [1]\n{0}\nR&D [1]   \r\n{0}", format_tle("", "")),
        format_kvn().repeat(2),
        format!("<?xml version=\"1.0\"?>\n<ndm>{}</ndm>", format_xml().repeat(2)),
        format!("[{{{json}}}, {{{json}, \"DECAY_DATE\": null}}]"),
        format!("{}\n{row}\n{row}", FIELDS.map(|field| field.0).join(",")),
    ] {
        let element_sets = parse_elements(&text).unwrap();
        assert_eq!(element_sets.len(), 2, "{text}");
        for elements in element_sets {
            assert!((elements.drag_term - expected.drag_term).abs() < 1e-15);
            assert_eq!(ElementSet { drag_term: expected.drag_term, ..elements }, expected, "{text}");
        }
    }
}

#[test]
fn read_two_digit_years_from_1957_to_2056() {
    for (field, expected) in [("57060.5", "1957-03-01T12:00:00Z"), ("56060.5", "2056-02-29T12:00:00Z")] {
        assert_eq!(parse_elements(&format_tle("27060.5", field)).unwrap()[0].epoch.to_string(), expected);
    }
}

#[test]
fn name_cause_of_unusable_elements() {
    for (text, expected) in [
        (format_tle("", "").replace("97.5", "97.6"), "hecksum"),
        (format!("{}*\n{}0", LINES[0], LINES[1]), "line 1: the checksum is not a digit"),
        (format_tle("  ", " "), "line 1: a TLE line has 69"),
        (append_checksum(LINES[0]), "ends before line 2"),
        (format_tle("-4 0 ", "-4 4 "), "ephemeris type 4"),
        (format_kvn().replace("TEME", "EME2000"), "OMM 1: REF_FRAME is `EME2000`"),
        (format_kvn().replace("UTC", "TAI"), "TIME_SYSTEM is `TAI`"),
        (format_kvn().replace("SGP/SGP4", "SGP4-XP"), "MEAN_ELEMENT_THEORY is `SGP4-XP`"),
        (format_kvn().replace("[deg]", "[rad]"), "INCLINATION has the unit `rad`"),
        (format_kvn().replace("MEAN_MOTION", "SEMI_MAJOR_AXIS"), "MEAN_MOTION is missing"),
        (format_kvn().replace(".0013218", "NaN"), "eccentricity NaN is outside"),
        (format_kvn().replace("CCSDS", "X").repeat(2), "is repeated"),
        (format!("<ndm>{}", format_xml()), "ends inside an element"),
        ("<a>".repeat(100_000), "ends inside an element"),
        ("\n".to_owned(), "no element set"),
    ] {
        let message = parse_elements(&text).unwrap_err();
        assert!(message.contains(expected), "{expected}: {message}");
    }
}

#[test]
fn number_satellites_by_file_order_or_names() {
    let text = [format_tle("A0001", "50000"), format_tle("27060", "27050"), format_tle("", "")].concat();
    let list_satellites = |text: &str, names: &str| {
        let names = NodeNames::parse_table(&format!("node,name\n{names}")).unwrap();
        let start = "2027-03-01T12:00:00Z".parse().unwrap();
        let satellites = number_satellites(parse_elements(text).unwrap(), &names, start)?;
        assert!(satellites.iter().all(|satellite| satellite.orbit.get_epoch(start) == start));
        Ok::<Vec<(u16, u64)>, String>(
            satellites.iter().map(|item| (item.node.0, item.names[0].parse().unwrap())).collect(),
        )
    };
    assert_eq!(list_satellites(&text, ""), Ok(vec![(1, 50_000), (2, 100_001)]));
    assert_eq!(list_satellites(&text, "7,100001"), Ok(vec![(7, 100_001)]));
    assert_eq!(list_satellites(&text, "7,Dove").unwrap_err(), "no element set matches satellite 7, `Dove`");
    assert!(list_satellites(&(text + &format_tle("97.5", "53.0")), "").unwrap_err().contains("different objects"));
}

#[test]
fn check_units_attribute_of_xml() {
    let parse_with_unit =
        |unit| parse_elements(&format_xml().replace("<INCLINATION>", &format!("<INCLINATION units='{unit}'>")));
    assert_eq!(parse_with_unit("deg").unwrap(), parse_elements(&format_xml()).unwrap());
    assert!(parse_with_unit("rad").unwrap_err().contains("INCLINATION has the unit `rad`"));
}

#[test]
fn never_count_renamed_object_as_two_satellites() {
    let count_satellites = |catalog_number, names: &str| {
        let text = format!("OBJECT A\n{}DOVE\n{}", format_tle("27060", "27050"), format_tle("", ""));
        let mut element_sets = parse_elements(&text).unwrap();
        element_sets.iter_mut().for_each(|elements| elements.catalog_number = Some(catalog_number));
        let start = element_sets[1].epoch;
        let names = NodeNames::parse_table(&format!("node,name\n{names}")).unwrap();
        number_satellites(element_sets, &names, start).map(|satellites| satellites.len())
    };
    assert!(count_satellites(50_000, "").unwrap_err().contains("catalog number 50000 has several names"));
    assert_eq!(count_satellites(50_000, "1,50000"), Ok(1));
    assert_eq!(count_satellites(99_999, ""), Ok(2));
}

#[test]
fn number_stations_by_column_names_or_file_order() {
    let list_centers = |first: &str, second: &str, names: &str| {
        let text = format!("Center;Lat;Lon;Alt (m);Min elevation\n{first};78,229;15,4;500;5\n{second};-72;2.5;1270;5");
        let stations = parse_stations(&text, &NodeNames::parse_table(&format!("node,name\n{names}")).unwrap())?;
        assert_eq!(stations[0].latitude_deg, 78.229);
        Ok::<_, String>([stations[0].center, stations[1].center].map(|NodeId(number)| number))
    };
    assert_eq!(list_centers("1004", "1002", ""), Ok([1004, 1002]));
    assert_eq!(list_centers("North", "South", ""), Ok([1001, 1002]));
    assert_eq!(list_centers("North", "South", "1009,north\n1003,south"), Ok([1009, 1003]));
    assert!(list_centers("1002", "South", "").unwrap_err().starts_with("line 3: the station has no center number"));
    assert!(list_centers("1002", "1002", "").unwrap_err().starts_with("line 3: center 1002 is repeated"));
    assert!(list_centers("1,001", "1,002", "").unwrap_err().contains("neither a node number nor a name"));
}

#[test]
fn read_tle_with_blank_fields_or_a_long_exponent() {
    let expected = parse_elements(&format_tle("", "")).unwrap();
    for (old, new) in [("-4 0  999", "-4       "), ("U 27001A", "        "), ("00000-0", "       ")] {
        let actual = parse_elements(&format_tle(old, new)).unwrap().remove(0);
        assert_eq!(vec![ElementSet { designator: expected[0].designator.clone(), ..actual }], expected, "{old}");
    }
    for (field, expected) in [("87000-10", 0.87e-10), ("        ", 0.0), (" 00000 0", 0.0), ("+12345+1", 1.2345)] {
        assert_eq!(parse_elements(&format_tle("-16389-4", field)).unwrap()[0].drag_term, expected);
    }
}

#[test]
fn skip_invalid_elements_only_of_unselected_objects() {
    let other = format_tle("A0001", "00005").replace("97.5", "97.6");
    let other_message = format_kvn().replace("100001", "5").replace("SGP/SGP4", "SGP4-XP");
    for text in [format_tle("", "") + &other, format_kvn() + &other_message] {
        let count_satellites = |names: &str| {
            let names = NodeNames::parse_table(&format!("node,name\n{names}")).unwrap();
            let element_sets = parse_selected_elements(&text, &names)?;
            number_satellites(element_sets, &names, Default::default()).map(|satellites| satellites.len())
        };
        assert_eq!(count_satellites("1,A0001"), Ok(1));
        assert_eq!(count_satellites("1,A0001\n2,00005"), Err(parse_elements(&text).unwrap_err()));
    }
}

#[test]
fn count_each_object_once() {
    let count_satellites = |second_name, old, new| {
        let text = format!("DOVE\n{}{second_name}\n{}", format_tle("", ""), format_tle(old, new));
        number_satellites(parse_elements(&text).unwrap(), &NodeNames::default(), Default::default())
            .map(|list| list.len())
    };
    assert_eq!(count_satellites("DOVE", "337.3366", "337.3367"), Ok(1));
    assert_eq!(count_satellites("DOVE 2", "337.3366", "157.3366"), Ok(2));
    assert!(count_satellites("DOVE (OSCAR)", "", "").unwrap_err().contains("100001 has several names"));
    assert!(count_satellites("DOVE", "A0001", "99999").unwrap_err().contains("temporary number"));
}

#[test]
fn apply_hemispheres_of_stations() {
    let parse_position = |header, row| {
        let stations = parse_stations(&format!("{header},alt_m,min_horizon\n{row},1600,5"), &NodeNames::default())?;
        Ok::<_, String>([stations[0].latitude_deg, stations[0].longitude_deg])
    };
    for (header, row) in [
        ("lat,lng,band", "-40,-105,S"),
        ("lat,N/S,lon,E/W", "40,S,105,West"),
        ("Latitude (°),Longitude (°)", "40.0° S,W105"),
    ] {
        assert_eq!(parse_position(header, row), Ok([-40.0, -105.0]), "{header}");
    }
    for (header, row, expected) in [
        ("lat,lon,E/W", "40,-105,W", "both a sign and the hemisphere"),
        ("lat,lon", "40W,105", "expected north or south"),
        ("lat,lon,Hemisphere", "40,105,W", "`Hemisphere` has `W`"),
        ("lat,lon,units", "0.7,1.8,rad", "`units` has `rad`"),
        ("lat_deg,lat_min,lon", "40,30,105", "`lat_min` has `30`"),
    ] {
        let message = parse_position(header, row).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        failure_persistence: None, cases: 2000, rng_seed: RngSeed::Fixed(1), ..Default::default()
    })]

    #[test]
    fn read_tle_as_the_sgp4_crate_does(
        number in "[0-9A-HJ-NP-Z][0-9]{4}",
        epoch in "[0-9]{2}[0-2][0-9][1-9][.][0-9]{8}",
        drag_term in "[ +-][0-9]{5}[+-][0-8]",
        orbit in "([ 1][0-7][0-9][.][0-9]{4} ){2}[0-9]{7} ([ 12][0-9]{2}[.][0-9]{4} ){2}[ 1][1-9][.][0-9]{8}",
    ) {
        let first = append_checksum(&format!("1 {number}U 27001A   {epoch} +.00000073  00000-0 {drag_term} 0  999"));
        let second = append_checksum(&format!("2 {number} {orbit}    1"));
        let expected = sgp4::Elements::from_tle(None, first.trim().as_bytes(), second.trim().as_bytes()).unwrap();
        let actual = parse_elements(&(first + &second)).unwrap().remove(0);
        prop_assert!(actual.epoch.as_microsecond().abs_diff(expected.datetime.and_utc().timestamp_micros()) <= 1);
        prop_assert!((actual.drag_term - expected.drag_term).abs() <= 1e-14 * expected.drag_term.abs());
        let expected = ElementSet {
            catalog_number: Some(expected.norad_id),
            revolutions_per_day: expected.mean_motion,
            eccentricity: expected.eccentricity,
            inclination_deg: expected.inclination,
            right_ascension_deg: expected.right_ascension,
            argument_of_perigee_deg: expected.argument_of_perigee,
            mean_anomaly_deg: expected.mean_anomaly,
            ..actual.clone()
        };
        prop_assert_eq!(actual, expected);
    }

    #[test]
    fn predict_from_damaged_tle_without_panic(line_index in 0..2usize, offset in 2..62usize, patch in "[0-9 +.eA-]{1,6}") {
        let mut lines = LINES.map(str::to_owned);
        lines[line_index].replace_range(offset..offset + patch.len(), &patch);
        if let Ok(element_sets) = parse_elements(&lines.map(|line| append_checksum(&line)).concat()) {
            let start = element_sets[0].epoch;
            let names = NodeNames::default();
            let satellites = number_satellites(element_sets, &names, start).unwrap();
            let stations = parse_stations("lat,lon,alt_m,min_elevation\n78,15,0,5", &names).unwrap();
            let duration = std::time::Duration::from_secs(7200);
            orbital_orbits::Predictor::new(&satellites, &stations, start, duration).unwrap().find_ground_passes().unwrap();
        }
    }
}

#[test]
fn read_elements_between_header_and_trailer_of_bulletin() {
    let elements = format!("SAT\n{}\n{}\n", append_checksum(LINES[0]), append_checksum(LINES[1]));
    let bulletin = format!(
        "Weekly elements, issue 12\nFrom flight dynamics\n\n{elements}The next issue follows on Friday.\n/EX\n"
    );
    let names = NodeNames::parse_table("node,name\n1,SAT\n").unwrap();
    assert_eq!(parse_selected_elements(&bulletin, &names).unwrap(), parse_elements(&elements).unwrap());
    let error = parse_elements(&format!("{elements}NEXT-SAT\n")).unwrap_err();
    assert!(error.contains("the file ends before line 1"), "{error}");
}

#[test]
fn take_no_name_from_header_of_bulletin_without_name_lines() {
    let elements = format!("{}\n{}\n", append_checksum(LINES[0]), append_checksum(LINES[1]));
    let [first, second] = LINES.map(|line| append_checksum(&format!("{}99999{}", &line[..2], &line[7..])));
    for (header, expected) in [
        ("Weekly elements\nFrom flight dynamics\n", None),
        ("Weekly elements\n\n", None),
        ("Weekly elements of the whole fleet\n", None),
        ("Weekly elements\n0 SAT\n", Some("SAT")),
        ("SAT\n", Some("SAT")),
    ] {
        let element_sets = parse_elements(&format!("{header}{elements}{first}\n{second}\n")).unwrap();
        assert_eq!(element_sets[0].name.as_deref(), expected, "{header:?}");
    }
    assert_eq!(parse_elements(&format!("Weekly elements\nIssue 12\n\n{elements}")).unwrap()[0].name, None);
}

#[test]
fn take_no_damaged_element_set_for_header_or_trailer() {
    let [first, second] = LINES.map(append_checksum);
    for name in ["", "SAT\n"] {
        let valid = format!("{name}{first}\n{second}\n");
        let quoted = format!("{name}> {first}\n> {second}\n");
        let with_tabs = format!("{name}1\t{}\n2\t{}\n", &first[2..], &second[2..]);
        let truncated = format!("{name}{}\n{}\n", &first[..20], &second[..20]);
        for damaged in [quoted, with_tabs, truncated] {
            for text in [format!("{damaged}{valid}"), format!("{valid}{damaged}")] {
                assert!(parse_elements(&text).is_err_and(|error| error.contains("line")), "{text}");
            }
        }
    }
}

#[test]
fn read_bulletin_with_legend_or_short_trailer() {
    let elements = format!("SAT\n{}\n{}\n", append_checksum(LINES[0]), append_checksum(LINES[1]));
    let legend = "1 AAAAAU 00  0  0 BBBBB.BBBBBBBB  .CCCCCCCC  00000-0  00000-0 0  DDDZ\n\
                  2 AAAAA EEE.EEEE FFF.FFFF GGGGGGG HHH.HHHH III.IIII JJ.JJJJJJJJKKKKKZ\n";
    for (header, trailer) in [(legend, "/EX"), ("1 January 2030, weekly orbital elements\n", "NNNN"), ("", "----\nEnd")]
    {
        assert_eq!(parse_elements(&format!("{header}{elements}{trailer}")), parse_elements(&elements));
    }
}

#[test]
fn read_bulletin_with_many_digits_in_its_text() {
    let elements = format!("SAT\n{}\n{}\n", append_checksum(LINES[0]), append_checksum(LINES[1]));
    for text in [
        "Valid from 2030-01-01T00:00:00.000Z to 2030-01-08T00:00:00.000000000Z",
        "Objects 90001, 90002, 90003, 90004, 90005, 90006",
        "sha256 9f86d081884c7d659a2feaa0c55ad015a3bf4f1b2b0b822cd15d6c15b0f00a08",
    ] {
        assert_eq!(parse_elements(&format!("{text}\n{elements}{text}\n")), parse_elements(&elements));
    }
}

#[test]
fn take_no_name_without_elements_for_header() {
    let elements = format!("SAT-2\n{}\n{}\n", append_checksum(LINES[0]), append_checksum(LINES[1]));
    for text in ["SAT-1\n", "Weekly elements\nSAT-1\n", "0 OTHER\n", "OTHER\nNo GP data found\n"] {
        let result = parse_elements(&format!("{text}{elements}"));
        assert!(result.is_err_and(|error| error.contains("expected line 1")), "{text}");
    }
}

#[test]
fn refuse_line_that_is_either_a_header_or_a_name_without_elements() {
    let elements = format!("KESTREL\n{}\n{}\n", append_checksum(LINES[0]), append_checksum(LINES[1]));
    let names = NodeNames::parse_table("node,name\n2,KESTREL\n").unwrap();
    for text in [
        format!("OSPREY\n{elements}"),
        format!("Weekly elements:\n\nOSPREY\n{elements}"),
        format!("OSPREY\n\n{elements}"),
        format!("OSPREY\r\n\r\n\r\n{elements}{elements}"),
        format!("OSPREY\n\nThe catalog has no object with that number\n\n{elements}"),
        format!("TO ALL RADIO AMATEURS BT\n\nOSPREY\n\n{elements}"),
        format!("OSPREY\nThe catalog has no object with that number\n{elements}"),
        format!("OSPREY\n\n{elements}\n{elements}"),
    ] {
        let error = parse_elements(&text).unwrap_err();
        assert!(error.contains("`OSPREY` is either a header or the name of a satellite without elements"), "{error}");
        assert!(parse_selected_elements(&text, &names).is_ok());
        assert!(parse_elements(&text.replace("OSPREY", "# OSPREY")).is_ok());
    }
}

#[test]
fn describe_header_that_precedes_satellites_in_file_order() {
    let elements = format!("AO-07\n{}\n{}\n", append_checksum(LINES[0]), append_checksum(LINES[1]));
    let describe_header = |text: &str| orbital_orbits::describe_skipped_header(text, &NodeNames::default());
    for header in ["SB KEPS @ AMSAT\nTO ALL RADIO AMATEURS BT\n\n", "Fleet:\r\n\r\n", "Fleet:\n", "2030-01-01\n"] {
        let text = format!("{header}{elements}");
        assert_eq!(parse_elements(&text), parse_elements(&elements));
        assert!(describe_header(&text).unwrap().contains("is read as a header"));
    }
    assert_eq!(describe_header(&format!("\u{feff}# Fleet\n{elements}")), None);
}

#[test]
fn read_station_headers_with_units_and_hemispheres() {
    let parse_table =
        |header: &str| parse_stations(&format!("{header}\nSvalbard,78.2,15.4,450,5\n"), &NodeNames::default());
    let expected = parse_table("name,latitude_deg,longitude_deg,altitude_m,min_elevation_deg").unwrap();
    assert_eq!(parse_table("Name,Latitude (°N),Longitude (°E),Elevation (m),Min elevation (°)").unwrap(), expected);
    assert!(parse_table("Name,Latitude (°N),Longitude (°W),Elevation (m),Min elevation (°)").is_err());
}

#[test]
fn refuse_epoch_under_title_that_states_a_zone() {
    let [header, row] = [FIELDS.map(|field| field.0), FIELDS.map(|field| field.1)].map(|fields| fields.join(","));
    let table = format!("{header}\n{row}").replace("TIME_SYSTEM,", "").replace("UTC,", "");
    assert!(parse_elements(&format!("Epochs in Asia/Tokyo\n{table}")).unwrap_err().contains("zone `Asia/Tokyo`"));
    assert_eq!(parse_elements(&format!("Epochs in UTC\n{table}")).unwrap(), parse_elements(&table).unwrap());
}

#[test]
fn never_count_object_with_temporary_number_twice() {
    let count_satellites = |objects: [(&str, u64, &str); 2], names: &str| {
        let messages = objects.into_iter().zip(["050T", "060T"]).map(|((name, number, designator), day)| {
            let message = format_kvn().replace("R&D [1]", name).replace("100001", &number.to_string());
            message.replace("2027-001A", designator).replace("060T", day)
        });
        let names = NodeNames::parse_table(&format!("node,name\n{names}")).unwrap();
        let element_sets = parse_elements(&String::from_iter(messages)).unwrap();
        number_satellites(element_sets, &names, Default::default()).map(|satellites| satellites.len())
    };
    let cataloged = ("DOVE", 100_321, "2027-001A");
    for number in [0, 70_123, 270_001, 799_500_123, 900_000_001] {
        for objects in [
            [("DOVE", number, "UNKNOWN"), cataloged],
            [("OBJECT A", number, "2027-001A"), cataloged],
            [("DOVE", number, "2027-001A"), ("DOVE", 80_000, "2027-001A")],
        ] {
            assert!(count_satellites(objects, "").unwrap_err().contains("may be one object"), "{objects:?}");
        }
        assert_eq!(count_satellites([("DOVE", number, "2027-001A"), cataloged], "1,DOVE"), Ok(1));
        assert_eq!(count_satellites([("OBJECT B", number, "2027-001B"), cataloged], ""), Ok(2));
    }
}

#[test]
fn read_tles_in_json_and_csv() {
    let [first, second] = LINES.map(|line| append_checksum(line).trim().to_owned());
    let expected = parse_elements(&format!("DOVE\n{first}\n{second}\n").repeat(2)).unwrap();
    for record in [
        r#"{"tle0": "0 DOVE", "tle1": "L1", "tle2": "L2", "tle_source": "Operator", "norad_cat_id": 100001}"#,
        r#"{"@id": "1", "name": "DOVE", "date": "2027-03-01T12:00:00+00:00", "line1": "L1", "line2": "L2"}"#,
        r#"{"OBJECT_NAME": "DOVE", "EPOCH": "2027-03-01", "TLE_LINE1": "L1", "TLE_LINE2": "L2"}"#,
        r#"{"info": {"satid": 100001, "satname": "DOVE"}, "tle": "L1\r\nL2"}"#,
        r#"{"tle": ["DOVE", "L1", "L2"]}"#,
        r#"{"name": "DOVE", "tle": {"line1": "L1", "line2": "L2"}}"#,
        r#""DOVE\nL1\nL2""#,
    ] {
        let record = record.replace("L1", &first).replace("L2", &second);
        for document in ["[R, R]", r#"{"totalItems": 2, "view": {"page": 1}, "member": [R, R]}"#] {
            if record.starts_with('{') || document.starts_with('[') {
                assert_eq!(parse_elements(&document.replace('R', &record)).as_ref(), Ok(&expected), "{record}");
            }
        }
        assert!(parse_elements(&format!("[{record}, {{\"name\": \"WREN\"}}]")).is_err());
        assert!(
            parse_elements(&format!("[{}]", record.replace("97.5", "97.6"))).unwrap_err().contains("record 1: line 2")
        );
    }
    let rows = format!("DOVE,{first},{second}\n").repeat(2);
    assert_eq!(parse_elements(&format!("Name,Line 1,Line 2\n{rows}")), Ok(expected));
}

#[test]
fn read_tles_in_mail_with_remarks() {
    let header = "From: Flight dynamics <fd@example.org>\nSubject: Elements\n\nHi all,\n\nHere they are:\n";
    for name in ["", "DOVE\n"] {
        let [first, second] = [format_tle("", ""), format_tle("27060", "27061")].map(|tle| format!("{name}{tle}"));
        let expected = parse_elements(&format!("{first}{second}")).unwrap();
        for remark in ["\nAfter the burn:\n\n", "Please use the next one from noon on\n", "Updated.\n", "-----\n"] {
            for signature in ["", "\nBest,\nAnna\n", "Kind regards\nAnna\n", "-- \nAnna\nFlight dynamics\n"] {
                let mail = format!("{header}{first}{remark}{second}{signature}");
                assert_eq!(parse_elements(&mail).as_ref(), Ok(&expected), "{mail}");
            }
        }
    }
    let text = format!("DOVE\n{0}WREN\nNo elements yet.\nLARK\n{0}", format_tle("", ""));
    assert!(parse_elements(&text).unwrap_err().contains("expected line 1"));
}
