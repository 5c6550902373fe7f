use orbital_protocol::ccsds::{ApidSummary, CaptureError, CaptureLayout, CaptureReader, CaptureSummary};
use rand::{RngExt, SeedableRng};

const BARE: CaptureLayout =
    CaptureLayout { header_bytes: 0, prefix_bytes: 0, has_zero_fill: false, allows_any_truncation: false };

fn create_packet(identification: u16, sequence_count: u16, data_size: u16) -> Vec<u8> {
    let header = [identification, 0xc000 | sequence_count, data_size - 1].map(u16::to_be_bytes);
    [header.as_flattened(), &vec![0xaa; data_size.into()]].concat()
}

fn read_summary(input: &[u8], layout: CaptureLayout) -> CaptureSummary {
    CaptureReader::new(input, layout).unwrap().read_summary().unwrap()
}

fn read_counts(input: &[u8], layout: CaptureLayout) -> (u64, u64, u64) {
    let summary = read_summary(input, layout);
    (summary.packet_count, summary.padding_bytes, summary.truncated_bytes)
}

fn read_packets(input: &[u8], layout: CaptureLayout) -> Result<Vec<Vec<u8>>, CaptureError> {
    let mut reader = CaptureReader::new(input, layout)?;
    let mut packets = Vec::new();
    while let Some(packet) = reader.read_packet()? {
        packets.push(packet.get_bytes().to_vec());
    }
    Ok(packets)
}

#[test]
fn exclude_truncated_last_packet() {
    let input = [create_packet(300, 0, 4000), create_packet(300, 1, 50)].concat();
    for truncated_bytes in 0..56 {
        assert_eq!(read_counts(&input[..4006 + truncated_bytes as usize], BARE), (1, 0, truncated_bytes));
    }
}

#[test]
fn accept_truncated_packet_of_new_apid_only_on_request() {
    let input = &[create_packet(300, 0, 4), create_packet(301, 0, 50)].concat()[..30];
    assert!(matches!(read_packets(input, BARE), Err(CaptureError::AmbiguousEnd { offset: 10 })));
    assert_eq!(read_counts(input, CaptureLayout { allows_any_truncation: true, ..BARE }), (1, 0, 20));
}

#[test]
fn skip_fill_at_end_of_file() {
    for (fill_byte, fill_size) in
        [0x00, 0x55, 0xff].into_iter().flat_map(|byte| [1, 3, 7, 700].map(|size| (byte, size)))
    {
        let input = [create_packet(0, 0, 9), vec![fill_byte; fill_size]].concat();
        assert_eq!(read_counts(&input, BARE), (1, fill_size as u64, 0));
    }
    assert_eq!(read_counts(&[], BARE), (0, 0, 0));
}

#[test]
fn read_stated_layout_and_refuse_unstated_one() {
    let mut generator = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    for case_index in 0..3000 {
        let layout = match case_index % 3 {
            0 => CaptureLayout { header_bytes: generator.random_range(1..200), ..BARE },
            1 => CaptureLayout { prefix_bytes: generator.random_range(1..33), ..BARE },
            _ => CaptureLayout { has_zero_fill: true, ..BARE },
        };
        let mut input: Vec<u8> = (0..layout.header_bytes).map(|_| generator.random()).collect();
        let identification = generator.random_range(0x800..0x1000);
        let mut expected = Vec::new();
        for sequence_count in 0..generator.random_range(5..40) {
            let mut packet = create_packet(identification, sequence_count, generator.random_range(1..200));
            packet[6..].fill_with(|| if generator.random() { generator.random() } else { 0 });
            input.extend((0..layout.prefix_bytes).map(|_| generator.random::<u8>()));
            input.extend(&packet);
            input.resize(input.len() + usize::from(layout.has_zero_fill) * generator.random_range(1..9), 0);
            expected.push(packet);
        }
        assert!(read_packets(&input, layout).unwrap() == expected, "case {case_index}");
        assert!(read_packets(&input, BARE).is_err(), "case {case_index}");
    }
}

#[test]
fn name_cause_for_other_content() {
    let describe_error = |input: &[u8]| read_packets(input, BARE).unwrap_err().to_string();
    assert!(describe_error(b"this is text").contains("offset 0, after 0 packets: packet version is 3"));
    assert!(describe_error(b"\x1f\x8b\x08\0\0\0\0").contains("gzip"));
}

#[test]
fn count_gap_but_not_wrap() {
    let input = [16_382, 16_383, 0, 2].map(|count| create_packet(300, count, 1)).concat();
    let expected =
        ApidSummary { apid: 300, packet_count: 4, first_sequence_count: 16_382, last_sequence_count: 2, gap_count: 1 };
    assert_eq!(read_summary(&input, BARE).apids, [(300, expected)].into());
}

#[test]
fn count_no_gap_among_idle_packets_or_between_packet_types() {
    let headers = [(300, 7), (0x1000 | 300, 90), (0x7ff, 0), (300, 8), (0x7ff, 0), (0x1000 | 300, 91), (300, 10)];
    let input = headers.map(|(identification, count)| create_packet(identification, count, 1)).concat();
    let counts = read_summary(&input, BARE).apids.into_values().map(|row| (row.apid, row.packet_count, row.gap_count));
    assert_eq!(Vec::from_iter(counts), [(300, 5, 1), (0x7ff, 2, 0)]);
}

#[test]
#[ignore = "needs ORBITAL_TEST_DATA"]
fn count_packets_of_published_captures() {
    let directory = std::path::PathBuf::from(std::env::var_os("ORBITAL_TEST_DATA").unwrap()).join("ccsds");
    for (name, packet_count, prefix_bytes) in
        [("cygnss-f7-2022-086.tlm", 101, 0), ("europa-clipper-ecm.bin", 1030, 0), ("suda-2022-130-prefixed.spl", 13, 4)]
    {
        let input = std::fs::read(directory.join(name)).unwrap();
        let layout = CaptureLayout { prefix_bytes, ..BARE };
        assert_eq!(read_counts(&input, layout), (packet_count, 0, 0), "{name}");
        assert_eq!(read_counts(&[&input[..], &[0; 512]].concat(), layout), (packet_count, 512, 0), "{name}");
        for cut_size in 1..20 {
            assert_eq!(read_counts(&input[..input.len() - cut_size], layout).0, packet_count - 1, "{name}");
        }
    }
}
