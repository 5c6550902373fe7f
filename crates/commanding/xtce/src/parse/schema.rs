//! The elements and attributes that the parser implements. A definition with any other is not supported, so a
//! misspelled or unimplemented construct cannot change a packet unnoticed.

use super::{Node, get_qualified_name, has_tag};
use itertools::Itertools;
use std::collections::BTreeSet;

/// These affect neither the bytes of a command nor its valid values.
const DESCRIPTIVE_ELEMENTS: &str = "LongDescription AliasSet AncillaryDataSet Header SystemName ToString DefaultAlarm \
    ContextAlarmList BinaryContextAlarmList ParameterProperties DefaultRateInStream RateInStreamSet \
    FromBinaryTransformAlgorithm";
const DESCRIPTIVE_ATTRIBUTES: &str = "name shortDescription description changeThreshold";
/// These are rules for a mission control system. [`list_ignored_constructs`] reports them.
const UNEVALUATED_ELEMENTS: &str = "TransmissionConstraintList Interlock VerifierSet DefaultSignificance \
    ContextSignificanceList ParameterToSetList ParametersToSuspendAlarmsOnSet";
const BOOLEAN_ATTRIBUTES: &str = "abstract signed useCalibratedValue validRangeAppliesToCalibrated";
const REPEATABLE_ELEMENTS: &str =
    "Argument ArgumentAssignment Byte Comparison Dimension Enumeration Member Term Unit ValidRange";
const DATA_ENCODINGS: &str = "IntegerDataEncoding FloatDataEncoding StringDataEncoding BinaryDataEncoding";
const ENTRIES: &str = "FixedValueEntry ArgumentRefEntry ArrayArgumentRefEntry ParameterRefEntry";

/// Returns the attributes and the children of an element. A type's `tag` is without its suffix, as in `Integer`.
fn get_content_model(tag: &str) -> (&'static str, &'static str) {
    match tag {
        "MetaCommand" => ("abstract", "BaseMetaCommand ArgumentList CommandContainer"),
        "BaseMetaCommand" => ("metaCommandRef", "ArgumentAssignmentList"),
        "ArgumentAssignmentList" => ("", "ArgumentAssignment"),
        "ArgumentAssignment" => ("argumentName argumentValue", ""),
        "ArgumentList" => ("", "Argument"),
        "Argument" => ("argumentTypeRef initialValue", ""),
        "Parameter" => ("parameterTypeRef initialValue", ""),
        "CommandContainer" | "SequenceContainer" => ("abstract", "EntryList BaseContainer BinaryEncoding"),
        "BinaryEncoding" => ("", "SizeInBits"),
        "BaseContainer" => ("containerRef", "RestrictionCriteria"),
        "RestrictionCriteria" | "ComparisonList" => ("", "Comparison ComparisonList"),
        "Comparison" => ("parameterRef value comparisonOperator useCalibratedValue", ""),
        "FixedValueEntry" => ("binaryValue sizeInBits", "LocationInContainerInBits"),
        "ArgumentRefEntry" => ("argumentRef", "LocationInContainerInBits"),
        "ArrayArgumentRefEntry" => {
            ("argumentRef parameterRef lastEntryForThisArrayInstance", "LocationInContainerInBits DimensionList")
        }
        "ParameterRefEntry" => ("parameterRef", "LocationInContainerInBits"),
        "LocationInContainerInBits" => ("referenceLocation", "FixedValue"),
        "Integer" | "Float" => (
            "baseType initialValue sizeInBits signed validRangeAppliesToCalibrated",
            "UnitSet DataEncoding ValidRange ValidRangeSet",
        ),
        "Enumerated" => ("baseType initialValue", "UnitSet DataEncoding EnumerationList"),
        "Boolean" => ("baseType initialValue zeroStringValue oneStringValue", "UnitSet DataEncoding"),
        "String" => ("baseType initialValue", "UnitSet DataEncoding SizeRangeInCharacters"),
        "Binary" => ("baseType initialValue", "UnitSet DataEncoding"),
        "AbsoluteTime" => ("initialValue", "Encoding ReferenceTime"),
        "Aggregate" => ("initialValue", "MemberList"),
        "Array" => ("arrayTypeRef initialValue", "DimensionList"),
        "UnitSet" => ("", "Unit"),
        "Unit" => ("power factor form", ""),
        "ValidRangeSet" => ("validRangeAppliesToCalibrated", "ValidRange"),
        "ValidRange" | "SizeRangeInCharacters" => {
            ("minInclusive minExclusive maxInclusive maxExclusive validRangeAppliesToCalibrated", "")
        }
        "EnumerationList" => ("", "Enumeration"),
        "Enumeration" => ("label value maxValue", ""),
        "MemberList" => ("", "Member"),
        "Member" => ("typeRef initialValue", ""),
        "DimensionList" => ("", "Dimension"),
        "Dimension" => ("", "StartingIndex EndingIndex"),
        "Encoding" => ("units scale offset", "DataEncoding"),
        "ReferenceTime" => ("", "Epoch"),
        "IntegerDataEncoding" | "FloatDataEncoding" => {
            ("encoding sizeInBits bitOrder byteOrder", "ByteOrderList DefaultCalibrator")
        }
        "StringDataEncoding" | "BinaryDataEncoding" => ("encoding bitOrder byteOrder", "SizeInBits Variable"),
        "ByteOrderList" => ("", "Byte"),
        "Byte" => ("byteSignificance", ""),
        "DefaultCalibrator" => ("", "PolynomialCalibrator"),
        "PolynomialCalibrator" => ("", "Term"),
        "Term" => ("coefficient exponent", ""),
        "SizeInBits" | "Variable" => ("maxSizeInBits", "Fixed FixedValue DynamicValue LeadingSize TerminationChar"),
        "Fixed" | "StartingIndex" | "EndingIndex" => ("", "FixedValue DynamicValue"),
        "LeadingSize" => ("sizeInBitsOfSizeTag", ""),
        "DynamicValue" => ("", "ArgumentInstanceRef ParameterInstanceRef LinearAdjustment"),
        "ArgumentInstanceRef" | "ParameterInstanceRef" => ("argumentRef parameterRef useCalibratedValue", ""),
        "LinearAdjustment" => ("slope intercept", ""),
        _ => ("", ""),
    }
}

/// Returns whether an attribute that the parser does not read states what it assumes anyway.
fn is_assumed_value(tag: &str, attribute: &str, value: &str) -> bool {
    matches!(
        (tag, attribute.to_ascii_lowercase().as_str(), value.trim()),
        ("IntegerDataEncoding", "sizeinbits", "8")
            | ("String", "characterwidth", "8")
            | ("Array", "numberofdimensions", "1")
            | (_, "instance", "0")
            | (_, "idlepattern", "0" | "0x0")
            | (_, "bitorder", "mostSignificantBitFirst")
            | (_, "byteorder", "mostSignificantByteFirst")
    )
}

/// Returns one name for the elements that exclude each other.
fn get_choice_name(tag: &str) -> &str {
    match tag {
        "Variable" => "SizeInBits",
        "Fixed" | "DynamicValue" => "FixedValue",
        "LeadingSize" => "TerminationChar",
        "ParameterInstanceRef" => "ArgumentInstanceRef",
        _ => tag,
    }
}

fn contains_word(words: &str, word: &str) -> bool {
    words.split_whitespace().contains(&word)
}

/// Returns the tag of `node`, without the suffix of a type.
pub fn get_short_tag(node: Node<'_>) -> &str {
    node.tag_name().name().trim_end_matches("ArgumentType").trim_end_matches("ParameterType")
}

/// Checks `node` and its descendants, apart from containers and entries. Those are checked in their order in the
/// packet, so that the entries before an unsupported one still identify the command.
pub fn check_element(node: Node) -> Result<(), String> {
    let tag = node.tag_name().name();
    let (attributes, children) = get_content_model(get_short_tag(node));
    for attribute in node.attributes().filter(|attribute| attribute.namespace().is_none()) {
        let name = attribute.name();
        let value = attribute.value();
        let is_known = contains_word(attributes, name) || contains_word(DESCRIPTIVE_ATTRIBUTES, name);
        if !is_known && !is_assumed_value(get_short_tag(node), name, value) {
            return Err(format!("{name}={value:?} is not supported in {tag}"));
        }
        if contains_word(BOOLEAN_ATTRIBUTES, name) && !contains_word("true false 1 0", &value.trim().to_lowercase()) {
            return Err(format!("{name} of {tag} is {value:?}, expected true or false"));
        }
    }
    let mut choices = BTreeSet::new();
    for child in node.children().filter(Node::is_element) {
        let child_tag = child.tag_name().name();
        let name = match child_tag {
            name if contains_word(DESCRIPTIVE_ELEMENTS, name) || contains_word(UNEVALUATED_ELEMENTS, name) => continue,
            _ if tag == "EntryList" => continue,
            name if contains_word(DATA_ENCODINGS, name) => "DataEncoding",
            name => name,
        };
        if !contains_word(children, name) {
            return Err(format!("{child_tag} is not supported in {tag}"));
        }
        let is_first = choices.insert(get_choice_name(name));
        if !is_first && !contains_word(REPEATABLE_ELEMENTS, name) {
            return Err(format!("{child_tag} conflicts with an earlier element of {tag}"));
        }
        if name != "CommandContainer" {
            check_element(child)?;
        }
    }
    Ok(())
}

pub fn check_entry(node: Node) -> Result<(), String> {
    match node.tag_name().name() {
        tag if contains_word(ENTRIES, tag) => check_element(node),
        tag => Err(format!("{tag} is not supported")),
    }
}

/// Describes each element below `root` that has no effect, although no command is unsupported because of it.
pub fn list_ignored_constructs(root: Node<'_>) -> impl Iterator<Item = String> {
    root.descendants().skip(1).filter(Node::is_element).filter_map(|node| {
        let tag = node.tag_name().name();
        if contains_word(UNEVALUATED_ELEMENTS, tag) {
            return Some(format!("{tag} is not evaluated"));
        }
        if node.attribute("bitOrder") == Some("leastSignificantBitFirst") {
            return Some("leastSignificantBitFirst reverses no bits, as in Yamcs".into());
        }
        if has_tag(node, "BlockMetaCommand") {
            return Some(format!(
                "{tag} {:?} is not supported; issue its steps as a campaign",
                get_qualified_name(node)
            ));
        }
        let parent_tag = node.parent()?.tag_name().name();
        let children = match parent_tag {
            "SpaceSystem" => "SpaceSystem TelemetryMetaData CommandMetaData",
            "CommandMetaData" => "ParameterTypeSet ParameterSet ArgumentTypeSet MetaCommandSet CommandContainerSet",
            "MetaCommandSet" => "MetaCommand",
            _ => return None,
        };
        let is_known = contains_word(children, tag) || contains_word(DESCRIPTIVE_ELEMENTS, tag);
        (!is_known).then(|| format!("{tag} in {parent_tag} is ignored"))
    })
}
