use super::*;
use PacketFault::*;
use orbital_protocol::*;
use rand::{RngExt, SeedableRng, seq::SliceRandom};

/// The digests of one center. A character stands for a packet.
struct TestSource<'a> {
    packets: &'a str,
    time_ms: u64,
    copy_run: u32,
}

fn create_packet(name: char) -> Vec<u8> {
    create_telecommand_packet(16, &u32::from(name).to_be_bytes()).unwrap()
}

fn compare_sources(capture: &str, sources: &[TestSource]) -> CaptureReport {
    let mut comparison = CaptureComparison::default();
    for name in capture.chars() {
        comparison.add_packet(Packet::parse_first(&create_packet(name)).unwrap()).unwrap();
    }
    for (source, center) in sources.iter().zip(1001..) {
        for (name, index) in source.packets.chars().zip(0..) {
            let logged = LoggedDigest {
                location: EntryLocation { log: LogId { center: NodeId(center), epoch: 0 }, index },
                time: MissionTime(source.time_ms),
                client: PrincipalId(1),
                copy_run: source.copy_run,
                digest: Hash::compute(&create_packet(name)),
            };
            comparison.add_digest(logged).unwrap();
        }
    }
    comparison.create_report().unwrap()
}

fn compare_capture(capture: &str, sources: &[&str]) -> CaptureReport {
    let sources = sources.iter().map(|packets| TestSource { packets, time_ms: 0, copy_run: 0 });
    compare_sources(capture, &Vec::from_iter(sources))
}

/// Returns the kind, first packet and count of each fault, and the position and count of each missing range.
type Findings = (Vec<(PacketFault, u64, u64)>, Vec<(u64, u64)>);

fn list_findings(report: &CaptureReport) -> Findings {
    (
        report.faulty_packets.iter().map(|range| (range.kind, range.first_packet, range.packet_count)).collect(),
        report.missing_packets.iter().map(|range| (range.before_packet, range.packet_count)).collect(),
    )
}

#[test]
fn name_each_kind_of_fault() {
    let cases: [(&str, &[&str], Findings); 16] = [
        ("abcdef", &["abcdef"], (vec![], vec![])),
        ("abXYef", &["abcdef"], (vec![(Altered, 2, 2)], vec![])),
        ("abef", &["abcdef"], (vec![], vec![(2, 2)])),
        ("", &["abc"], (vec![], vec![(0, 3)])),
        ("abc", &[], (vec![(Added, 0, 3)], vec![])),
        ("abcXdef", &["abcdef"], (vec![(Added, 3, 1)], vec![])),
        ("abcdbef", &["abcdef"], (vec![(Added, 4, 1)], vec![])),
        ("fabcde", &["abcdef"], (vec![(Reordered, 0, 1)], vec![])),
        ("bcdefa", &["abcdef"], (vec![(Reordered, 5, 1)], vec![])),
        // Identical packets.
        ("aIbI", &["IaIbI"], (vec![], vec![(0, 1)])),
        ("abIIc", &["aIbIc"], (vec![(Reordered, 3, 1)], vec![])),
        ("abcdeadeabcde", &["abcdeabcdeabcde"], (vec![], vec![(6, 2)])),
        // Several centers.
        ("abde", &["abcd", "bcde"], (vec![], vec![(2, 1)])),
        ("abcXef", &["abc", "def"], (vec![(Altered, 3, 1)], vec![])),
        ("aIbIcd", &["aIbI", "cId"], (vec![], vec![(5, 1)])),
        // One `I` per center is also one packet that both have received, so the second center's order is violated.
        ("aIbcd", &["aIb", "cId"], (vec![(Reordered, 3, 1)], vec![])),
    ];
    for (capture, sources, expected) in cases {
        let report = compare_capture(capture, sources);
        assert_eq!(list_findings(&report), expected, "{capture} against {sources:?}");
        assert_eq!(report.is_match, expected == Findings::default());
    }
    let report = compare_capture("aXdYe", &["abcde"]);
    assert_eq!(
        [report.matching_count, report.unlogged_count, report.missing_count, report.altered_count],
        [3, 2, 2, 1]
    );
}

#[test]
fn accept_packet_once_per_center_that_logged_it() {
    let sources = ["abcd", "cdef"];
    for capture in ["abcdef", "abcdcdef", "abccddef"] {
        assert!(compare_capture(capture, &sources).is_match, "{capture}");
    }
    assert_eq!(compare_capture("abcdcdcef", &sources).unlogged_count, 1);
    assert!(compare_capture("aIbcId", &["aIb", "cId"]).is_match);
}

#[test]
fn order_sources_by_time_unless_they_overlap_or_are_copies() {
    let compare = |capture, time_ms, copy_run| {
        let first = TestSource { packets: "abc", time_ms: 0, copy_run: 0 };
        list_findings(&compare_sources(capture, &[first, TestSource { packets: "de", time_ms, copy_run }])).0
    };
    assert_eq!(compare("deabc", ORDER_TOLERANCE_MS, 0), []);
    assert_eq!(compare("deabc", ORDER_TOLERANCE_MS + 1, 0), [(Reordered, 0, 2)]);
    assert_eq!(compare("abdec", ORDER_TOLERANCE_MS + 1, 0), [(Reordered, 4, 1)]);
    assert_eq!(compare("deabc", ORDER_TOLERANCE_MS + 1, 1), []);
}

#[test]
fn limit_the_lists_and_not_the_counts() {
    let create_names = |step| String::from_iter((0x1_0000..0x1_0000 + 20_010).step_by(step).flat_map(char::from_u32));
    let report = compare_capture(&create_names(2), &[&create_names(1)]);
    assert_eq!((report.missing_count, report.missing_packets.len(), report.is_truncated), (10_005, 10_000, true));
}

#[test]
fn agree_with_the_definition_on_random_edits() {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let mut match_count = 0;
    for _ in 0..1500 {
        let alphabet_size = [2, 8, 60, 1000][random.random_range(0..4)];
        let names = (0..random.random_range(0..60)).map(|_| 0x100 + random.random_range(0..alphabet_size));
        let mut capture = Vec::from_iter(names.flat_map(char::from_u32));
        let mut sources = vec![String::new(); random.random_range(1..4)];
        for name in &capture {
            let mask = random.random_range(1..1 << sources.len());
            (0..sources.len()).filter(|bit| mask >> bit & 1 == 1).for_each(|bit| sources[bit].push(*name));
        }
        for _ in 0..random.random_range(0..3).min(capture.len() / 2) {
            let [first, second] = [(); 2].map(|()| random.random_range(0..capture.len()));
            match random.random_range(0..5) {
                0 => drop(capture.remove(first)),
                1 => capture.insert(first, capture[second]),
                2 => capture[first] = 'X',
                3 => capture.swap(first, second),
                _ => capture[first.min(second)..second].shuffle(&mut random),
            }
        }
        let capture = String::from_iter(capture);
        let report = compare_capture(&capture, &Vec::from_iter(sources.iter().map(String::as_str)));
        let count_surplus = |text: &str, other: &str| -> u64 {
            let count_name = |text: &str, name| text.matches(name).count() as u64;
            let names = std::collections::BTreeSet::from_iter(text.chars());
            names.into_iter().map(|name| count_name(text, name).saturating_sub(count_name(other, name))).sum()
        };
        let is_subsequence = |source: &String| {
            let mut names = capture.chars();
            source.chars().all(|name| names.any(|other| other == name))
        };
        let case = format!("{capture} against {sources:?}");
        assert_eq!(report.unlogged_count, count_surplus(&capture, &sources.concat()), "{case}");
        assert_eq!(report.is_match, report.unlogged_count == 0 && sources.iter().all(is_subsequence), "{case}");
        if let [source] = &sources[..] {
            assert_eq!(report.missing_count, count_surplus(source, &capture), "{case}");
        }
        match_count += u32::from(report.is_match);
    }
    assert!((300..1200).contains(&match_count), "match_count is {match_count}");
}

/// Each logged packet comes with its client.
fn compare_packets(capture: &[&Vec<u8>], logged: &[(u32, &Vec<u8>)], trusted_clients: &[u32]) -> CaptureReport {
    let mut comparison = CaptureComparison::default();
    comparison.set_trusted_clients(trusted_clients.iter().copied().map(PrincipalId).collect());
    capture.iter().for_each(|bytes| comparison.add_packet(Packet::parse_first(bytes).unwrap()).unwrap());
    for ((client, bytes), index) in logged.iter().zip(0..) {
        let location = EntryLocation { log: LogId { center: NodeId(1001), epoch: 0 }, index };
        let (client, digest) = (PrincipalId(*client), Hash::compute(bytes));
        comparison.add_digest(LoggedDigest { location, time: MissionTime::ZERO, client, copy_run: 0, digest }).unwrap();
    }
    comparison.create_report().unwrap()
}

#[test]
fn count_unlogged_idle_packets_as_fill_and_require_logged_ones() {
    let (packet, idle) = (&create_packet('a'), &vec![0x07, 0xff, 0xc0, 0, 0, 0, 0x55]);
    let report = compare_packets(&[idle, packet, idle], &[(1, packet)], &[]);
    assert_eq!((report.is_match, report.matching_count, report.idle_count), (true, 1, 2));
    assert_eq!(compare_packets(&[packet], &[(1, packet), (1, idle)], &[]).missing_count, 1);
    assert_eq!(compare_packets(&[idle], &[(1, packet)], &[]).missing_count, 1);
}

#[test]
fn ignore_digests_of_untrusted_clients() {
    let [authentic, forged] = &['a', 'b'].map(create_packet);
    let logged = [(1, authentic), (2, forged)];
    assert!(compare_packets(&[authentic], &logged, &[1]).is_match);
    assert_eq!(compare_packets(&[authentic, forged], &logged, &[1]).unlogged_count, 1);
}
