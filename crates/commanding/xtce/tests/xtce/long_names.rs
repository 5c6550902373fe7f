//! Each use of a definition copies its texts, so a file of 2 MB could take gigabytes.

use super::definitions::{add_commands, add_types, create_command};
use super::*;

const TEXT_BYTES: usize = 1 << 20;
const USE_COUNT: usize = 400;

fn repeat_numbered(template: &str) -> String {
    String::from_iter((0..USE_COUNT).map(|index| template.replace('#', &index.to_string())))
}

/// Returns the example with `types` and `commands`, in which each `LONG` has become a long text.
fn create_dictionary(types: &str, commands: &str) -> String {
    add_commands(&add_types(EXAMPLE, types), commands).replace("LONG", &"x".repeat(TEXT_BYTES))
}

#[track_caller]
fn assert_refused(text: &str, expected: &str) {
    assert_contains(&Dictionary::parse(text).map(drop).unwrap_err().to_string(), expected);
}

const LONG_LABEL: &str = "<EnumeratedArgumentType name='long'><IntegerDataEncoding/><EnumerationList>\
                          <Enumeration value='0' label='LONG'/></EnumerationList></EnumeratedArgumentType>";
const LONG_UNIT: &str =
    "<IntegerArgumentType name='long'><UnitSet><Unit>LONG</Unit></UnitSet><IntegerDataEncoding/></IntegerArgumentType>";
const LONG_MEMBER: &str = "<AggregateArgumentType name='long'><MemberList><Member name='LONG' typeRef='opcode'/>\
                           </MemberList></AggregateArgumentType>";

#[test]
fn reject_long_name_of_space_system() {
    let text = EXAMPLE.replace("name=\"fleet\"", &format!("name='{}'", "x".repeat(TEXT_BYTES)));
    assert_refused(&text, "the limit is 4096");
}

#[test]
fn reject_long_text_that_many_commands_list() {
    let unsupported = "<IntegerArgumentType name='long' size='LONG'/>";
    for types in [LONG_LABEL, LONG_UNIT, LONG_MEMBER, unsupported] {
        let commands = repeat_numbered(&create_command("c#", "", "01", &["long"]));
        assert_refused(&create_dictionary(types, &commands), "inherited definitions");
    }
}

#[test]
fn reject_long_text_that_many_types_inherit() {
    let types = LONG_LABEL.to_owned()
        + &repeat_numbered("<EnumeratedArgumentType name='t#' baseType='long'/>")
        + "<AggregateArgumentType name='all'><MemberList>"
        + &repeat_numbered("<Member name='m#' typeRef='t#'/>")
        + "</MemberList></AggregateArgumentType>";
    assert_refused(&create_dictionary(&types, &create_command("c", "", "01", &["all"])), "inherited definitions");
}

#[test]
fn reject_long_reference_that_many_commands_inherit() {
    let commands = "<MetaCommand name='base'><BaseMetaCommand metaCommandRef='LONG'/></MetaCommand>".to_owned()
        + &repeat_numbered("<MetaCommand name='c#'><BaseMetaCommand metaCommandRef='base'/></MetaCommand>");
    assert_refused(&create_dictionary("", &commands), "inherited definitions");
}

#[test]
fn bound_text_of_packet_and_of_description() {
    let aggregate = format!(
        "<AggregateArgumentType name='all'><MemberList>{}</MemberList></AggregateArgumentType>",
        repeat_numbered("<Member name='m#' typeRef='long'/>")
    );
    for types in [LONG_LABEL, LONG_UNIT, LONG_MEMBER] {
        let text = create_dictionary(&(types.to_owned() + &aggregate), &create_command("c", "", "01", &["all"]));
        let dictionary = Dictionary::parse(&text).unwrap();
        assert!(dictionary.list_arguments("c").unwrap()[0].values.len() < 2 * TEXT_BYTES);
        let packet = hex::decode(format!("1001c000{USE_COUNT:04x}01{}", "00".repeat(USE_COUNT))).unwrap();
        let text = dictionary.decode_packet(&packet).to_string();
        assert!(text.len() < 4 * TEXT_BYTES && text.contains("exceed 16777216 bytes"), "{text:.200}");
    }
}

#[test]
fn bound_text_of_all_commands_that_packet_matches() {
    let commands = String::from_iter((0..50).map(|index| create_command(&format!("c{index}"), "", "01", &["long"])));
    let text = decode_hex(&create_dictionary(LONG_LABEL, &commands), "1001c00000010100");
    assert!(text.starts_with("NOT DECODED") && text.contains("exceeds 16777216 bytes"), "{text:.200}");
}
