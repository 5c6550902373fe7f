//! Encoding and decoding through the public API.

mod definitions;
mod long_names;
mod round_trips;
mod yamcs;

use orbital_xtce::{Decoding, Dictionary, FILE_SEPARATOR};
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

const EXAMPLE: &str = include_str!("../../../../../docs/example-dictionary.xml");
const ENCODINGS: &str = include_str!("encodings.xml");
const BURN_HEX: &str = "1100c0000005013fc0000001";

fn encode_hex(text: &str, name: &str, arguments: Value) -> Result<String, String> {
    let packet = Dictionary::parse(text).unwrap().encode_packet(name, arguments.as_object().unwrap());
    packet.map(hex::encode).map_err(|error| error.to_string())
}

fn decode_hex(text: &str, packet_hex: &str) -> String {
    Dictionary::parse(text).unwrap().decode_packet(&hex::decode(packet_hex).unwrap()).to_string()
}

fn add_setting(text: &str, name: &str, value: &str) -> String {
    let data =
        format!("<AncillaryDataSet><AncillaryData name='orbital:{name}'>{value}</AncillaryData></AncillaryDataSet>");
    format!("{text}{FILE_SEPARATOR}<SpaceSystem name='orbital'>{data}</SpaceSystem>")
}

fn create_burn() -> Value {
    json!({"delta_v": "1.5", "direction": "PROGRADE"})
}

#[track_caller]
fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "{text:?} lacks {expected:?}");
}

#[test]
fn encode_and_decode_known_packets() {
    let cases = [
        (EXAMPLE, "burn", create_burn(), BURN_HEX, "/fleet/burn(delta_v = 1.5 m/s, direction = PROGRADE)"),
        (EXAMPLE, "/fleet/set_heater", json!({"state": true}), "1010c00000010101", "/fleet/set_heater(state = ON)"),
        (ENCODINGS, "signs", json!({"magnitude": -2, "ones": -2}), "1103c000000182fd", "(magnitude = -2, ones = -2)"),
        (
            ENCODINGS,
            "calibrated",
            json!({"scaled": -0.7, "time": "2020-01-01T01:00:01.5+01:00"}),
            "1102c0000005fffe00000003",
            "(scaled = -0.7 m s^-2 (raw -2), time = 2020-01-01T00:00:01.5Z (raw 3))",
        ),
    ];
    for (text, name, arguments, expected_hex, expected_text) in cases {
        assert_eq!(encode_hex(text, name, arguments).unwrap(), expected_hex);
        assert_contains(&decode_hex(text, expected_hex), expected_text);
    }
}

#[test]
fn reject_invalid_arguments_by_name() {
    let cases = [
        ("burm", json!({}), "the most similar is /fleet/burn"),
        ("packet", json!({}), "no command `packet`"),
        ("burn", json!({"direction": "PROGRADE"}), "delta_v: a value is required (number, >= 0 and <= 5, in m/s)"),
        ("burn", json!({"delta_v": 5.01, "direction": "PROGRADE"}), "5.01 is outside the valid range"),
        ("burn", json!({"delta_v": "1,5", "direction": "PROGRADE"}), "expected a number"),
        ("burn", json!({"delta_v": "NaN", "direction": "PROGRADE"}), "expected a number"),
        ("burn", json!({"delta_v": 1, "direction": 1}), "one of PROGRADE | RETROGRADE"),
        ("set_heater", json!({"state": "ON", "apid": 256}), "\"apid\" is not one of its arguments (state)"),
        ("delete_file", json!({"path": "a".repeat(17)}), "the limit is 16"),
        ("delete_file", json!({"path": "a\0b"}), "contains its terminator"),
        ("signs", json!({"magnitude": -128, "ones": 0}), "does not fit 8 bits"),
        ("signs", json!({"magnitude": 1.5, "ones": 0}), "expected an integer"),
    ];
    for (name, arguments, expected) in cases {
        assert_contains(
            &encode_hex(&[EXAMPLE, ENCODINGS].join(FILE_SEPARATOR), name, arguments).unwrap_err(),
            expected,
        );
    }
}

#[test]
fn explain_each_packet_that_is_not_a_valid_command() {
    let cases = [
        ("1100c00000000f", "NOT DECODED: the packet matches no command"),
        ("1100c0000006013fc0000001", "NOT DECODED: the bytes are not exactly one CCSDS packet"),
        ("1100c0000006013fc000000100", "/fleet/burn, but it has 13 bytes instead of 12"),
        ("1100c0000002013fc0", "delta_v: the packet ends inside it"),
        ("1100c0000005013fc0000003", "direction: the raw value 3 has no label"),
        ("1100c0000005017fc0000001", "NaN is not a finite number"),
        ("1100c00000050142c8000001", "WARNING: delta_v: 100.0 is outside the valid range"),
        ("1100c00000100261006200000000000000000000000000", "do not account for the byte at offset 9"),
        ("1100c0000010021b0a2200000000000000000000000000", r#"(path = "\u{1b}\n\"")"#),
    ];
    for (packet_hex, expected) in cases {
        assert_contains(&decode_hex(EXAMPLE, packet_hex), expected);
    }
}

#[test]
fn report_ambiguity_also_with_an_unsupported_command() {
    let copy = EXAMPLE.replace("\"fleet\"", "\"copy\"");
    let both = [EXAMPLE, &copy].join(FILE_SEPARATOR);
    assert_contains(
        &decode_hex(&both, BURN_HEX),
        "AMBIGUOUS: /copy/burn(delta_v = 1.5 m/s, direction = PROGRADE) OR /fleet/",
    );
    assert_contains(&encode_hex(&both, "burn", create_burn()).unwrap_err(), "use one of /copy/burn, /fleet/burn");
    let unsupported = copy.replace("<FloatDataEncoding", "<FloatDataEncoding encoding=\"DEC\"");
    let both = [EXAMPLE, &unsupported].join(FILE_SEPARATOR);
    assert_contains(&decode_hex(&both, BURN_HEX), "OR possibly /copy/burn, but delta_v: FloatDataEncoding");
    assert_contains(&encode_hex(&both, "copy/burn", create_burn()).unwrap_err(), "is not supported");
}

#[test]
fn compute_and_verify_checksums() {
    let add_checksum = |name| add_setting(EXAMPLE, "checksum", name);
    let opcode = "<ArgumentRefEntry argumentRef=\"opcode\"/>";
    let cfs =
        add_checksum("cfs").replace(opcode, &format!("{opcode}<FixedValueEntry binaryValue='00' sizeInBits='8'/>"));
    for (text, expected) in [(add_checksum("crc-16-ccitt"), "1010c00000030101ff81"), (cfs, "1010c0000002013d01")] {
        assert_eq!(encode_hex(&text, "set_heater", json!({"state": "on"})).unwrap(), expected);
        assert_eq!(decode_hex(&text, expected), "/fleet/set_heater(state = ON)");
        assert_contains(&decode_hex(&text, &expected.replace("c000", "c001")), "checksum is wrong");
    }
    assert_contains(&encode_hex(&add_checksum("cfs"), "burn", create_burn()).unwrap_err(), "overwrites an argument");
}

#[test]
fn reject_invalid_and_circular_definitions() {
    let cases = [
        ("", "not XTCE"),
        ("<html/>", "expected SpaceSystem"),
        ("<SpaceSystem name='a'/>", "no MetaCommand"),
        ("<!DOCTYPE a [<!ENTITY b 'c'>]><SpaceSystem/>", "DTD"),
        (&"<a>".repeat(100_000), "deeper than 64"),
        (&[EXAMPLE; 2].join(FILE_SEPARATOR), "file 2 of the dictionary"),
    ];
    for (text, expected) in cases {
        assert_contains(&Dictionary::parse(text).unwrap_err().to_string(), expected);
    }
    for (old, new) in
        [("Ref=\"packet\"", "Ref=\"burn\""), ("name=\"velocity\"", "name=\"velocity\" baseType=\"velocity\"")]
    {
        assert_contains(&encode_hex(&EXAMPLE.replace(old, new), "burn", create_burn()).unwrap_err(), "circular");
    }
}

#[test]
fn show_every_bit_flip_outside_the_sequence_count() {
    let dictionary = Dictionary::parse(ENCODINGS).unwrap();
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let mut decoded_count = 0;
    for (apid, data_size) in [(256, 18), (257, 13), (258, 6), (259, 2)].repeat(25) {
        let data: Vec<u8> = (0..data_size).map(|_| random.random()).collect();
        let packet = orbital_protocol::create_telecommand_packet(apid, &data).unwrap();
        let Decoding::Decoded(command) = dictionary.decode_packet(&packet) else { continue };
        decoded_count += 1;
        for position in 0..8 * packet.len() {
            let mut changed = packet.clone();
            changed[position / 8] ^= 0x80 >> (position % 8);
            let is_text_equal = dictionary.decode_packet(&changed).to_string() == command.to_string();
            assert_eq!(is_text_equal, (18..32).contains(&position), "bit {position} of {command}");
        }
    }
    assert!(decoded_count > 90);
}

#[test]
fn omit_raw_value_of_uncalibrated_argument() {
    let decoded = json!(Dictionary::parse(EXAMPLE).unwrap().decode_packet(&hex::decode(BURN_HEX).unwrap()));
    assert_eq!(decoded["arguments"][0], json!({"name": "delta_v", "value": 1.5, "unit": "m/s", "text": "1.5 m/s"}));
}
