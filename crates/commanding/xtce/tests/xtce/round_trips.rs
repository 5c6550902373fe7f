//! A packet means what was given and what is shown, or its command is refused.

use super::*;
use orbital_xtce::XtceError;

const HEADER: &str = "<FixedValueEntry binaryValue='1100c000000001'/>";
const ENTRY: &str = "<ArgumentRefEntry argumentRef='level'/>";
const BYTE_TYPE: &str = "<IntegerArgumentType name='level'><IntegerDataEncoding sizeInBits='8'/></IntegerArgumentType>";
const DIMENSIONS: &str = "<DimensionList><Dimension><StartingIndex><FixedValue>0</FixedValue></StartingIndex>\
                          <EndingIndex><FixedValue>2</FixedValue></EndingIndex></Dimension></DimensionList>";

/// Returns a dictionary with the command `set`, whose argument `level` has the type `level` among `types`.
fn create_dictionary(types: &str) -> String {
    format!(
        "<SpaceSystem name='s'><CommandMetaData><ArgumentTypeSet>{types}</ArgumentTypeSet><MetaCommandSet>\
         <MetaCommand name='set'><ArgumentList><Argument name='level' argumentTypeRef='level'/></ArgumentList>\
         <CommandContainer name='set'><EntryList>{HEADER}{ENTRY}</EntryList></CommandContainer></MetaCommand>\
         </MetaCommandSet></CommandMetaData></SpaceSystem>"
    )
}

fn create_typed_dictionary(kind: &str, content: &str) -> String {
    create_dictionary(&format!("<{kind}ArgumentType name='level'>{content}</{kind}ArgumentType>"))
}

fn create_calibrated_dictionary(slope: f64, intercept: f64) -> String {
    let content = format!(
        "<UnitSet><Unit>A</Unit></UnitSet><IntegerDataEncoding sizeInBits='16'><DefaultCalibrator>\
         <PolynomialCalibrator><Term coefficient='{intercept}' exponent='0'/><Term coefficient='{slope}' exponent='1'/>\
         </PolynomialCalibrator></DefaultCalibrator></IntegerDataEncoding>"
    );
    create_typed_dictionary("Float", &content)
}

/// Returns the bytes after the header, or the error.
fn encode_level(text: &str, level: impl Into<Value>) -> String {
    let result = encode_hex(text, "set", json!({"level": level.into()}));
    result.map_or_else(|error| error, |digits| digits[14..].to_owned())
}

#[test]
fn calibrate_in_the_declared_direction_and_show_the_raw_value() {
    for (direction, raw) in [("raw-to-engineering", 100), ("engineering-to-raw", 1)] {
        let text = add_setting(&create_calibrated_dictionary(0.1, 0.0), "calibrators", direction);
        let dictionary = Dictionary::parse(&text).unwrap();
        assert_eq!(dictionary.check_completeness(), Ok(()));
        assert_eq!(encode_level(&text, 10), format!("{raw:04x}"));
        let decoded = json!(dictionary.decode_packet(&hex::decode(format!("1100c000000201{raw:04x}")).unwrap()));
        assert_eq!(decoded["text"], format!("/s/set(level = 10.0 A (raw {raw}))"));
        assert_eq!(decoded["arguments"][0]["raw"], raw);
    }
}

#[test]
fn refuse_calibrator_without_direction_and_show_both_readings() {
    let text = create_calibrated_dictionary(0.1, 0.0);
    let expected = XtceError::UndeclaredCalibratorDirection { command: "/s/set".into() };
    assert_eq!(Dictionary::parse(&text).unwrap().check_completeness(), Err(expected));
    assert_contains(&encode_level(&text, 10), "orbital:calibrators");
    let decoded = decode_hex(&text, "1100c0000002010001");
    assert_contains(&decoded, "/s/set(level = raw 1) WARNING");
    assert_contains(&decoded, "means 0.1 by XTCE and 10 by Yamcs");
}

#[test]
fn refuse_value_that_its_field_would_change() {
    let calibrated = add_setting(&create_calibrated_dictionary(0.1, 0.0), "calibrators", "engineering-to-raw");
    assert_contains(&encode_level(&calibrated, 255), "cannot represent 255; the nearest value is 260");
    let float = create_typed_dictionary("Float", "<FloatDataEncoding/>");
    assert_eq!(encode_level(&float, std::f64::consts::PI), "40490fdb");
    assert_contains(&encode_level(&float, 16_777_217), "the nearest value is 16777216");
    assert_contains(&encode_level(&float, 1e-60), "the nearest value is 0");
    let size = "<SizeInBits><FixedValue>24</FixedValue></SizeInBits>";
    let binary = create_typed_dictionary("Binary", &format!("<BinaryDataEncoding>{size}</BinaryDataEncoding>"));
    assert_contains(&encode_level(&binary, "abcd"), "is decoded as 0xabcd00");
    let arguments = json!({"scaled": 0, "time": "2020-01-01T00:00:01.2Z"});
    assert_contains(&encode_hex(ENCODINGS, "calibrated", arguments).unwrap_err(), "is 2020-01-01T00:00:01Z");
}

#[test]
fn refuse_member_that_is_given_twice() {
    let members = "<MemberList><Member name='a' typeRef='byte'/></MemberList>";
    let aggregate = format!("<AggregateArgumentType name='level'>{members}</AggregateArgumentType>");
    let text = create_dictionary(&(BYTE_TYPE.replace("level", "byte") + &aggregate));
    assert_eq!(encode_level(&text, r#"{"a": 1}"#), "01");
    assert_contains(&encode_level(&text, r#"{"a": 1, "a": 2}"#), "given twice");
}

#[test]
fn refuse_fixed_value_under_the_length_field() {
    let create_with_length = |digits| create_dictionary(BYTE_TYPE).replace("c0000000", &format!("c000{digits}"));
    assert_eq!(encode_level(&create_with_length("0001"), 9), "09");
    assert_contains(&encode_level(&create_with_length("0501"), 9), "length field, 0x0001, overwrites");
    assert_contains(&decode_hex(&create_with_length("0501"), "1100c00000010109"), "NOT DECODED");
}

#[test]
fn refuse_checksum_over_a_function_code() {
    let text = create_dictionary(BYTE_TYPE).replace("c000000001", "c00000000004");
    let expected = XtceError::ChecksumConflict { command: "/s/set".into(), byte_index: 7, value: 4 };
    assert_eq!(Dictionary::parse(&add_setting(&text, "checksum", "cfs")).unwrap_err(), expected);
    let packet = encode_hex(&add_setting(&text, "checksum", "cfs-swapped"), "set", json!({"level": 9}));
    assert_eq!(packet.unwrap(), "1100c0000002210409");
}

#[test]
fn refuse_command_with_a_construct_that_would_be_dropped() {
    let cases = [
        (ENTRY, "", "no entry of the container has the value of \"level\""),
        ("sizeInBits='8'", "sizeinbits='16'", "sizeinbits=\"16\" is not supported"),
        ("name='level'>", "name='level' signed='no'>", "expected true or false"),
        ("name='level'>", "name='level' sizeInBits='4'>", "200 does not fit its type"),
        ("</IntegerArgumentType>", "<include href='range.xml'/></IntegerArgumentType>", "include is not supported"),
        ("</IntegerArgumentType>", "<ValidRanges/></IntegerArgumentType>", "ValidRanges is not supported"),
        ("</IntegerArgumentType>", "<ValidRange max='9'/></IntegerArgumentType>", "max=\"9\" is not supported"),
        ("</IntegerArgumentType>", "<FloatDataEncoding/></IntegerArgumentType>", "conflicts with an earlier"),
        ("</EntryList>", "</EntryList><EntryList/>", "conflicts with an earlier"),
        ("</ArgumentList>", "</ArgumentList><ArgumentAssignmentList/>", "ArgumentAssignmentList is not supported"),
        (
            "<EntryList>",
            "<BinaryEncoding><SizeInBits><FixedValue>96</FixedValue></SizeInBits></BinaryEncoding><EntryList>",
            "declares 96 bits",
        ),
    ];
    assert_eq!(encode_level(&create_dictionary(BYTE_TYPE), 200), "c8");
    for (old, new, expected) in cases {
        assert_contains(&encode_level(&create_dictionary(BYTE_TYPE).replace(old, new), 200), expected);
    }
}

#[test]
fn report_constructs_without_effect_at_registration() {
    let parse_with = |old, new| Dictionary::parse(&create_dictionary(BYTE_TYPE).replace(old, new)).unwrap();
    let included = parse_with("</SpaceSystem>", "<include href='part.xml'/></SpaceSystem>");
    assert_eq!(included.check_completeness(), Err(XtceError::UnexpandedInclude("part.xml".into())));
    let extended = parse_with("</MetaCommand>", "<Interlock/></MetaCommand><BlockMetaCommand name='b'/><Metacommand/>");
    let warnings = extended.list_warnings().join("\n");
    for expected in ["Interlock is not evaluated", "BlockMetaCommand \"/s/b\"", "Metacommand in MetaCommandSet"] {
        assert_contains(&warnings, expected);
    }
    assert_contains(&Dictionary::parse(&add_setting(EXAMPLE, "checksun", "cfs")).unwrap_err().to_string(), "checksun");
}

#[test]
fn apply_restriction_of_a_member_in_each_notation() {
    let definitions = "<ParameterTypeSet><IntegerParameterType name='byte'><IntegerDataEncoding/></IntegerParameterType>\
        <AggregateParameterType name='pair'><MemberList><Member name='a' typeRef='byte' initialValue='1'/>\
        <Member name='b' typeRef='byte' initialValue='2'/></MemberList></AggregateParameterType></ParameterTypeSet>\
        <ParameterSet><Parameter name='pair' parameterTypeRef='pair' initialValue='{\"a\": 5}'/>\
        <Parameter name='other' parameterTypeRef='byte'/></ParameterSet><CommandContainerSet><CommandContainer name='base'>";
    let base = format!(
        "{definitions}<EntryList>{HEADER}<ParameterRefEntry parameterRef='pair'/></EntryList></CommandContainer>\
         </CommandContainerSet><ArgumentTypeSet>"
    );
    let encode_restricted = |reference| {
        let restriction = format!(
            "</EntryList><BaseContainer containerRef='base'><RestrictionCriteria>\
             <Comparison parameterRef='{reference}' value='7'/></RestrictionCriteria></BaseContainer>"
        );
        let text = create_dictionary(BYTE_TYPE).replace(HEADER, "").replace("</EntryList>", &restriction);
        encode_level(&text.replace("<ArgumentTypeSet>", &base), 9)
    };
    for reference in ["pair.b", "pair/b", "/s/pair/b", "../s/pair.b"] {
        assert_eq!(encode_restricted(reference), "050709", "{reference}");
    }
    assert_contains(&encode_restricted("other"), "no entry of the container has the value of \"other\"");
    assert_contains(&encode_restricted("pair/c"), "\"c\" is not one of");
}

#[test]
fn encode_each_notation_of_byte_order_range_and_dimension() {
    let list = "<ByteOrderList><Byte byteSignificance='0'/><Byte byteSignificance='1'/></ByteOrderList>";
    for (attributes, content, expected) in [
        ("", list, "0201"),
        ("byteOrder='0,1'", "", "0201"),
        ("byteOrder='1,0'", "", "0102"),
        ("byteOrder='leastSignificantByteFirst' bitOrder='leastSignificantBitFirst'", "", "0201"),
        ("bitOrder='leastSignificantBitFirst'", "", "not supported for a big-endian field"),
        ("byteOrder='0,1,2'", "", "not supported for 16 bits"),
    ] {
        let encoding = format!("<IntegerDataEncoding sizeInBits='16' {attributes}>{content}</IntegerDataEncoding>");
        assert_contains(&encode_level(&create_typed_dictionary("Integer", &encoding), 0x0102), expected);
    }
    let unbounded =
        create_typed_dictionary("Float", "<FloatDataEncoding/><ValidRange minInclusive='0' maxInclusive='INF'/>");
    assert_eq!(encode_level(&unbounded, 1), "3f800000");
    assert_contains(&encode_level(&unbounded, -1), "outside the valid range");
    for (dimensions, expected) in
        [("", "010203"), (DIMENSIONS, "010203"), (&DIMENSIONS.replace('2', "3"), "other dimensions")]
    {
        let array = format!("<ArrayArgumentType name='level' arrayTypeRef='byte'>{dimensions}</ArrayArgumentType>");
        let entry = format!("<ArrayArgumentRefEntry argumentRef='level'>{DIMENSIONS}</ArrayArgumentRefEntry>");
        let text = create_dictionary(&(BYTE_TYPE.replace("level", "byte") + &array)).replace(ENTRY, &entry);
        assert_contains(&encode_level(&text, "[1, 2, 3]"), expected);
    }
}

#[test]
fn decode_every_value_of_an_enumeration_range() {
    let states = "<EnumerationList><Enumeration value='1' maxValue='9' label='ON'/></EnumerationList>";
    let text = create_typed_dictionary("Enumerated", &format!("<IntegerDataEncoding/>{states}"));
    for (label, digits) in [("ON", "01"), ("ON (raw 5)", "05")] {
        assert_eq!(encode_level(&text, label), digits);
        assert_eq!(decode_hex(&text, &format!("1100c000000101{digits}")), format!("/s/set(level = {label})"));
    }
    assert_contains(&encode_level(&text, "ON (raw 10)"), "expected one of ON");
}

#[test]
fn decode_fixed_size_fields_after_a_value_without_a_size() {
    let encoding = "<BinaryDataEncoding><SizeInBits><FixedValue>-1</FixedValue></SizeInBits></BinaryDataEncoding>";
    let text = create_typed_dictionary("Binary", encoding)
        .replace("</EntryList>", "<FixedValueEntry binaryValue='ff'/></EntryList>");
    assert_eq!(encode_level(&text, "abcd"), "abcdff");
}

#[test]
fn decode_file_in_its_declared_encoding() {
    let text = orbital_xtce::decode_file(b"<?xml version='1.0' encoding='ISO-8859-1'?>\r\n<a>\xb0C</a>").unwrap();
    assert!(text.ends_with("?>\n<a>°C</a>"), "{text}");
    assert_contains(&orbital_xtce::decode_file(b"<a>\xb0C</a>").unwrap_err(), "not valid UTF-8");
}

#[test]
fn accept_exactly_the_representable_values_of_random_calibrators() {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(2);
    for _ in 0..500 {
        let sign = if random.random() { 1.0 } else { -1.0 };
        let slope = sign * f64::from(random.random_range(1..5000)) / 10f64.powi(random.random_range(0..6));
        let intercept = f64::from(random.random_range(-3000..3000)) / 10.0;
        let is_raw_input: bool = random.random();
        let direction = if is_raw_input { "raw-to-engineering" } else { "engineering-to-raw" };
        let text = add_setting(&create_calibrated_dictionary(slope, intercept), "calibrators", direction);
        let compute_value = |raw: f64| if is_raw_input { slope * raw + intercept } else { (raw - intercept) / slope };
        let raw: u16 = random.random();
        assert_eq!(encode_level(&text, compute_value(raw.into())), format!("{raw:04x}"), "{text}");
        let error = encode_level(&text, compute_value(f64::from(raw) + random.random_range(0.001..0.49)));
        let (_, nearest) = error.split_once("the nearest value is ").expect(&error);
        assert_eq!(encode_level(&text, nearest), format!("{raw:04x}"), "{text}");
    }
}

/// Fields at random positions overlap each other, the header, the length field and the checksum. The oracle writes
/// them into an integer and reads them back.
#[test]
fn accept_exactly_the_random_layouts_that_keep_every_value() {
    const HEADER_BITS: u128 = 0x1100_c000 << 96;
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(3);
    let mut accepted_count = 0;
    for _ in 0..2000 {
        let mut text = create_dictionary("").replace("<Argument name='level' argumentTypeRef='level'/>", "");
        let locate = |position| {
            format!(
                "<LocationInContainerInBits referenceLocation='containerStart'><FixedValue>{position}</FixedValue></LocationInContainerInBits>"
            )
        };
        let trailer = format!("<FixedValueEntry binaryValue='a5'>{}</FixedValueEntry>", locate(120));
        text = text.replace("1100c000000001", "1100c000").replace(ENTRY, &trailer);
        let mut expected = HEADER_BITS | 0xa5;
        let mut fields = vec![(0xff, 0xa5)];
        let mut arguments = json!({});
        for name in ["a", "b", "c"] {
            let size_bits = random.random_range(1..8);
            let position = random.random_range(32..=128 - size_bits);
            let value: u8 = random.random_range(0..1 << size_bits);
            for (end_tag, element) in [
                ("</ArgumentTypeSet>", BYTE_TYPE.replace("level", name).replace('8', &size_bits.to_string())),
                ("</ArgumentList>", format!("<Argument name='{name}' argumentTypeRef='{name}'/>")),
                (
                    "</EntryList>",
                    format!("<ArgumentRefEntry argumentRef='{name}'>{}</ArgumentRefEntry>", locate(position)),
                ),
            ] {
                text = text.replace(end_tag, &(element + end_tag));
            }
            arguments[name] = value.into();
            let shift = 128 - position - size_bits;
            let mask = ((1u128 << size_bits) - 1) << shift;
            expected = expected & !mask | u128::from(value) << shift;
            fields.push((mask, u128::from(value) << shift));
        }
        let mut packet = expected.to_be_bytes();
        let container = packet;
        packet[4..6].copy_from_slice(&[0, 9]);
        packet[7] ^= packet.iter().fold(0xff, |sum, byte| sum ^ byte);
        let has_placeholders = [4..6, 7..8].into_iter().all(|range| {
            container[range.clone()] == packet[range.clone()] || container[range].iter().all(|byte| *byte == 0)
        });
        let is_intact =
            has_placeholders && fields.iter().all(|(mask, bits)| u128::from_be_bytes(packet) & mask == *bits);
        let result = encode_hex(&add_setting(&text, "checksum", "cfs"), "set", arguments.clone());
        assert_eq!(result.clone().ok(), is_intact.then(|| hex::encode(packet)), "{result:?}: {arguments} {text}");
        accepted_count += usize::from(is_intact);
    }
    assert!((400..1600).contains(&accepted_count), "{accepted_count}");
}
