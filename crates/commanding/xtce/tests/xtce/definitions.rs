//! Definitions that could show a reviewer something other than the packet, or exhaust the reviewer's machine.

use super::*;

const CALIBRATOR: &str = "<DefaultCalibrator><PolynomialCalibrator><Term coefficient='2' exponent='1'/>\
                          </PolynomialCalibrator></DefaultCalibrator>";

pub fn add_types(text: &str, types: &str) -> String {
    text.replace("</ArgumentTypeSet>", &format!("{types}</ArgumentTypeSet>"))
}

pub fn add_commands(text: &str, commands: &str) -> String {
    text.replace("</MetaCommandSet>", &format!("{commands}</MetaCommandSet>"))
}

/// Returns a dictionary whose command `reset` restricts the header parameter `mode` to the raw value 3.
fn create_restricted_dictionary(calibrator: &str, argument_name: &str) -> String {
    let telemetry = format!(
        "<TelemetryMetaData><ParameterTypeSet><IntegerParameterType name='byte'>\
         <IntegerDataEncoding>{calibrator}</IntegerDataEncoding></IntegerParameterType></ParameterTypeSet>\
         <ParameterSet><Parameter name='mode' parameterTypeRef='byte'/></ParameterSet>\
         <ContainerSet><SequenceContainer name='header'><EntryList><FixedValueEntry binaryValue='1001c0000000'/>\
         <ParameterRefEntry parameterRef='mode'/></EntryList></SequenceContainer></ContainerSet></TelemetryMetaData>"
    );
    let command = format!(
        "<MetaCommand name='reset'><ArgumentList><Argument name='{argument_name}' argumentTypeRef='opcode'/>\
         </ArgumentList><CommandContainer name='reset'><EntryList><ArgumentRefEntry argumentRef='{argument_name}'/>\
         </EntryList><BaseContainer containerRef='header'><RestrictionCriteria>\
         <Comparison parameterRef='mode' value='3' useCalibratedValue='false'/>\
         </RestrictionCriteria></BaseContainer></CommandContainer></MetaCommand>"
    );
    add_commands(EXAMPLE, &command).replace("<CommandMetaData>", &format!("{telemetry}<CommandMetaData>"))
}

#[test]
fn never_calibrate_the_raw_value_of_a_restriction() {
    assert_eq!(decode_hex(&create_restricted_dictionary("", "unit"), "1001c00000010307"), "/fleet/reset(unit = 7)");
    let text = create_restricted_dictionary(CALIBRATOR, "unit");
    assert_contains(&decode_hex(&text, "1001c00000010607"), "NOT DECODED");
    assert_contains(&encode_hex(&text, "reset", json!({"unit": 7})).unwrap_err(), "useCalibratedValue");
    assert!(decode_hex(&text, BURN_HEX).starts_with("/fleet/burn("));
}

#[test]
fn never_hide_an_argument_that_has_the_name_of_a_parameter() {
    let text = create_restricted_dictionary("", "mode");
    assert_contains(&decode_hex(&text, "1001c00000010303"), "\"mode\" is defined twice");
}

#[test]
fn reject_calibrator_outside_the_encoding() {
    let text = EXAMPLE.replace("<ValidRangeSet>", &format!("{CALIBRATOR}<ValidRangeSet>"));
    assert_contains(&decode_hex(&text, BURN_HEX), "DefaultCalibrator is not supported");
}

#[test]
fn reject_size_without_fixed_value_element() {
    let text = EXAMPLE.replace("<FixedValue>128</FixedValue>", "128");
    assert_contains(&encode_hex(&text, "delete_file", json!({"path": "a"})).unwrap_err(), "FixedValue");
}

#[test]
fn report_ambiguity_despite_nonzero_padding() {
    let data_type = "<BinaryArgumentType name='data'><BinaryDataEncoding><SizeInBits><FixedValue>136</FixedValue>\
                     </SizeInBits></BinaryDataEncoding></BinaryArgumentType>";
    let command = "<MetaCommand name='echo'><ArgumentList><Argument name='data' argumentTypeRef='data'/></ArgumentList>\
                   <CommandContainer name='echo'><EntryList><FixedValueEntry binaryValue='1100c0000000'/>\
                   <ArgumentRefEntry argumentRef='data'/></EntryList></CommandContainer></MetaCommand>";
    let text = add_commands(&add_types(EXAMPLE, data_type), command);
    for last_byte in ["00", "01"] {
        let decoded = decode_hex(&text, &format!("1100c00000100261{}{last_byte}", "00".repeat(14)));
        assert_contains(&decoded, "AMBIGUOUS");
        assert_contains(&decoded, "/fleet/delete_file");
    }
}

#[test]
fn bound_description_of_nested_aggregates() {
    let create_aggregate = |level: usize| {
        let member_type = if level == 0 { "opcode".into() } else { format!("level{}", level - 1) };
        let members =
            String::from_iter((0..12).map(|index| format!("<Member name='m{index}' typeRef='{member_type}'/>")));
        format!("<AggregateArgumentType name='level{level}'><MemberList>{members}</MemberList></AggregateArgumentType>")
    };
    let text = add_types(EXAMPLE, &String::from_iter((0..5).map(create_aggregate)));
    let commands = Dictionary::parse(&text.replace("Ref=\"velocity\"", "Ref=\"level4\"")).unwrap().list_commands();
    let description_size = commands[0].arguments[0].values.len();
    assert!((1000..20_000).contains(&description_size), "{description_size}");
}

#[test]
fn reject_excessive_expansion_by_inheritance() {
    let entries = "<FixedValueEntry binaryValue='00' sizeInBits='1'/>".repeat(2000);
    let text = EXAMPLE.replacen("</EntryList>", &format!("{entries}</EntryList>"), 1);
    let create_command =
        |index| format!("<MetaCommand name='c{index}'><BaseMetaCommand metaCommandRef='packet'/></MetaCommand>");
    let result = Dictionary::parse(&add_commands(&text, &String::from_iter((0..3000).map(create_command))));
    assert_contains(&result.map(drop).unwrap_err().to_string(), "inherited definitions");
}

#[test]
fn reject_excessive_attribute_count() {
    let attributes = String::from_iter((0..1000).map(|index| format!(" a{index}=''")));
    let result = Dictionary::parse(&EXAMPLE.replace("<CommandMetaData", &format!("<CommandMetaData{attributes}")));
    assert_contains(&result.map(drop).unwrap_err().to_string(), "attributes");
}

#[test]
fn reject_deep_member_path() {
    let path = format!("parameterRef='mode{}' value", ".a".repeat(100_000));
    let text = create_restricted_dictionary("", "unit").replace("parameterRef='mode' value", &path);
    assert_contains(&encode_hex(&text, "reset", json!({"unit": 7})).unwrap_err(), "deeper than 64");
}

/// Returns a command with the opcode `opcode_hex` and one argument of each of `types`, which is named as its type.
pub fn create_command(name: &str, attributes: &str, opcode_hex: &str, types: &[&str]) -> String {
    let arguments =
        String::from_iter(types.iter().map(|name| format!("<Argument name='{name}' argumentTypeRef='{name}'/>")));
    let entries = String::from_iter(types.iter().map(|name| format!("<ArgumentRefEntry argumentRef='{name}'/>")));
    format!(
        "<MetaCommand name='{name}' {attributes}><ArgumentList>{arguments}</ArgumentList><CommandContainer name='{name}'>\
         <EntryList><FixedValueEntry binaryValue='1001c0000000{opcode_hex}'/>{entries}</EntryList></CommandContainer>\
         </MetaCommand>"
    )
}

#[test]
fn show_and_accept_unassigned_members_of_aggregate() {
    let types = "<AggregateArgumentType name='maneuver'><MemberList><Member name='thruster' typeRef='opcode'/>\
                 <Member name='duration_s' typeRef='opcode' initialValue='200'/></MemberList></AggregateArgumentType>";
    for (name, value) in [("maneuver.thruster", "2"), ("maneuver", r#"{"thruster": 2}"#)] {
        let derived = format!(
            "<MetaCommand name='fire_2'><BaseMetaCommand metaCommandRef='fire'><ArgumentAssignmentList>\
             <ArgumentAssignment argumentName='{name}' argumentValue='{value}'/></ArgumentAssignmentList></BaseMetaCommand>\
             <CommandContainer name='fire_2'><EntryList/><BaseContainer containerRef='fire'/></CommandContainer></MetaCommand>"
        );
        let commands = create_command("fire", "abstract='true'", "01", &["maneuver"]) + &derived;
        let text = add_commands(&add_types(EXAMPLE, types), &commands);
        for (arguments, packet_hex, duration_s) in
            [(json!({}), "1001c00000020102c8", 200), (json!({"maneuver": {"duration_s": 5}}), "1001c0000002010205", 5)]
        {
            assert_eq!(encode_hex(&text, "fire_2", arguments).unwrap(), packet_hex);
            let expected = format!("/fleet/fire_2(maneuver = {{thruster = 2, duration_s = {duration_s}}})");
            assert_eq!(decode_hex(&text, packet_hex), expected);
        }
        assert_contains(&decode_hex(&text, "1001c0000002010305"), "matches no command");
        assert_contains(&encode_hex(&text, "fire_2", json!({"maneuver": {"thruster": 3}})).unwrap_err(), "contradicts");
    }
}

#[test]
fn name_command_that_differs_only_by_label_or_length() {
    let types = "<EnumeratedArgumentType name='thruster'><IntegerDataEncoding/><EnumerationList>\
                 <Enumeration value='1' label='A'/></EnumerationList></EnumeratedArgumentType>";
    let commands = [
        create_command("set_level", "", "01", &["opcode"]),
        create_command("fire", "", "01", &["thruster"]),
        create_command("set_mask", "", "02", &["opcode", "thruster"]),
        create_command("open_valve", "", "02", &["opcode"]),
    ];
    let text = add_commands(&add_types(EXAMPLE, types), &commands.concat());
    assert_contains(&decode_hex(&text, "1001c00000010103"), "(opcode = 3) WARNING: it also starts like /fleet/fire,");
    assert_contains(&decode_hex(&text, "1001c0000002020701"), "WARNING: it also starts like /fleet/open_valve,");
}
