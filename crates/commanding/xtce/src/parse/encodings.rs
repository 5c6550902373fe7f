//! Parses how values are laid out in bits: numbers, times, buffers and array dimensions.

use super::*;
use crate::bits::MAX_BIT_COUNT;
use crate::model::*;

pub fn find_encoding(node: Node<'_>) -> Option<Node<'_>> {
    node.children().find(|child| child.tag_name().name().ends_with("DataEncoding"))
}

/// Returns whether a number, or each character of a buffer, of `size_bits` is little-endian.
fn parse_byte_order(encoding: Node, size_bits: usize) -> Result<bool, String> {
    let listed = list_elements(encoding, "ByteOrderList").map(|byte| get_attribute(byte, "byteSignificance"));
    let listed = listed.process_results(|mut significances| significances.join(","))?;
    let order = match (encoding.attribute("byteOrder"), listed.as_str()) {
        (None, "") => "mostSignificantByteFirst",
        (Some(order), "") | (None, order) => order,
        _ => return Err("an encoding has both byteOrder and ByteOrderList".into()),
    };
    let significances = || order.split(',').map(|text| text.trim().parse().ok());
    let is_little_endian = match order {
        "mostSignificantByteFirst" => false,
        "leastSignificantByteFirst" => true,
        _ if significances().eq((0..size_bits.div_ceil(8)).rev().map(Some)) => false,
        _ if significances().eq((0..size_bits.div_ceil(8)).map(Some)) => true,
        _ => return Err(format!("the byte order {order:?} is not supported for {size_bits} bits")),
    };
    match encoding.attribute("bitOrder") {
        None | Some("mostSignificantBitFirst") => Ok(is_little_endian),
        // Dictionaries of little-endian processors state their bit numbering in this way, and Yamcs reverses no bits.
        Some("leastSignificantBitFirst") if is_little_endian || size_bits == 8 => Ok(true),
        Some(order) => Err(format!("bitOrder {order:?} is not supported for a big-endian field of {size_bits} bits")),
    }
}

pub fn parse_number(encoding: Node, direction: Option<CalibratorDirection>) -> Result<TypeKind, String> {
    let calibrator = find_element(encoding, "DefaultCalibrator").map(parse_calibrator).transpose()?;
    let meaning = match (calibrator, direction) {
        (None, _) => Meaning::Number,
        (Some(calibrator), Some(direction)) => Meaning::Calibrated(calibrator, direction),
        (Some(Calibrator { slope: 1.0, intercept: 0.0 }), None) => Meaning::Number,
        (Some(calibrator), None) => Meaning::AmbiguousCalibrator(calibrator),
    };
    parse_number_encoding(encoding, meaning)
}

/// Parses the encoding of a label or a time.
pub fn parse_scalar(encoding: Node, meaning: Meaning) -> Result<TypeKind, String> {
    if find_element(encoding, "DefaultCalibrator").is_some() {
        return Err("a calibrator is supported only for numbers".into());
    }
    parse_number_encoding(encoding, meaning)
}

fn parse_number_encoding(node: Node, meaning: Meaning) -> Result<TypeKind, String> {
    let (encoding, default_bits) = match (node.tag_name().name(), node.attribute("encoding")) {
        ("IntegerDataEncoding", None | Some("unsigned")) => (NumberEncoding::Unsigned, 8),
        // XTCE 1.1 has the spelling "Compliment".
        ("IntegerDataEncoding", Some("twosComplement" | "twosCompliment")) => (NumberEncoding::TwosComplement, 8),
        ("IntegerDataEncoding", Some("onesComplement" | "onesCompliment")) => (NumberEncoding::OnesComplement, 8),
        ("IntegerDataEncoding", Some("signMagnitude")) => (NumberEncoding::SignMagnitude, 8),
        ("FloatDataEncoding", None | Some("IEEE754_1985" | "IEEE754")) => (NumberEncoding::Ieee754, 32),
        (tag, None) => return Err(format!("{tag} is not supported for a number, label or time")),
        (tag, Some(name)) => {
            return Err(format!("{tag} with encoding {name:?} is not supported for a number, label or time"));
        }
    };
    let size_bits = parse_integer_size(node, "sizeInBits", default_bits)?;
    let is_little_endian = parse_byte_order(node, size_bits)?;
    if (encoding == NumberEncoding::Ieee754 && ![32, 64].contains(&size_bits))
        || (is_little_endian && size_bits % 8 != 0)
    {
        return Err(format!("a float or little-endian field of {size_bits} bits is not supported"));
    }
    Ok(TypeKind::Scalar(Scalar { meaning, encoding, size_bits, is_little_endian }))
}

pub fn parse_integer_size(node: Node, attribute: &str, default_bits: i128) -> Result<usize, String> {
    match get_number(node, attribute, default_bits)?.to_integer()? {
        size_bits @ 1..=64 => Ok(size_bits as usize),
        size_bits => Err(format!("{attribute} is {size_bits}, expected 1 to 64")),
    }
}

/// Only a linear calibrator has an inverse for every raw value.
fn parse_calibrator(node: Node) -> Result<Calibrator, String> {
    let mut slope = 0.0;
    let mut intercept = 0.0;
    let mut is_linear = true;
    for term in list_elements(node, "PolynomialCalibrator").filter(|term| has_tag(*term, "Term")) {
        let coefficient = Number::parse(get_attribute(term, "coefficient")?)?.to_float();
        match Number::parse(get_attribute(term, "exponent")?)?.to_integer()? {
            0 => intercept += coefficient,
            1 => slope += coefficient,
            _ => is_linear &= coefficient == 0.0,
        }
    }
    if !is_linear || slope == 0.0 {
        return Err("a calibrator that is not a linear polynomial is not supported".into());
    }
    Ok(Calibrator { slope, intercept })
}

/// Returns the type and its unit. Other epochs than UNIX count leap seconds, so their times stay numbers of seconds.
pub fn parse_time(node: Node) -> Result<(TypeKind, Option<String>), String> {
    let encoding = get_element(node, "Encoding")?;
    let epoch = get_text(get_element(node, "ReferenceTime/Epoch")?);
    let scale_s = get_number(encoding, "scale", 1)?.to_float();
    let offset_s = get_number(encoding, "offset", 0)?.to_float();
    if scale_s <= 0.0 || encoding.attribute("units").is_some_and(|units| units != "seconds") {
        return Err("a time is supported only in seconds, with a positive scale".into());
    }
    let (meaning, unit) = match &*epoch {
        "UNIX" => (Meaning::UnixTime { scale_s, offset_s }, None),
        _ => (
            Meaning::Calibrated(
                Calibrator { slope: scale_s, intercept: offset_s },
                CalibratorDirection::RawToEngineering,
            ),
            Some(format!("s since epoch {epoch}")),
        ),
    };
    Ok((parse_scalar(find_encoding(encoding).ok_or("the time has no data encoding")?, meaning)?, unit))
}

pub fn parse_buffer(encoding: Node) -> Result<Buffer, String> {
    parse_byte_order(encoding, 8)?;
    let is_little_endian = encoding.attribute("byteOrder") == Some("leastSignificantByteFirst");
    if let Some(name) = encoding.attribute("encoding").filter(|name| !["UTF-8", "US-ASCII"].contains(name)) {
        return Err(format!("the string encoding {name:?} is not supported"));
    }
    let node = find_element(encoding, "Variable").map_or_else(|| get_element(encoding, "SizeInBits"), Ok)?;
    let delimiter = match (find_element(node, "LeadingSize"), find_element(node, "TerminationChar").map(get_text)) {
        (Some(tag), _) => {
            Delimiter::LeadingSize { size_bits: parse_integer_size(tag, "sizeInBitsOfSizeTag", 16)?, is_little_endian }
        }
        (_, Some(digits)) => match hex::decode(&digits).as_deref() {
            Ok([]) => Delimiter::Terminator(0),
            Ok([byte]) => Delimiter::Terminator(*byte),
            _ => return Err(format!("TerminationChar {digits:?} is not one hexadecimal byte")),
        },
        _ => Delimiter::None,
    };
    let max_size_bits = get_number(node, "maxSizeInBits", MAX_BIT_COUNT as i128)?.to_integer()?;
    Ok(Buffer {
        size_bits: parse_size(find_element(node, "Fixed").unwrap_or(node))?,
        max_size_bits: max_size_bits.clamp(0, MAX_BIT_COUNT as i128) as usize,
        delimiter,
        is_ascii: encoding.attribute("encoding") == Some("US-ASCII"),
    })
}

/// Returns `None` for an absent size, and for the reference `_yamcs_ignore`, with which Yamcs denotes one.
pub fn parse_size(node: Node) -> Result<Option<Size>, String> {
    if let Some(fixed) = find_element(node, "FixedValue") {
        let intercept = convert_to_offset(Number::parse(&get_text(fixed))?)?.into();
        return Ok((intercept >= 0).then_some(Size { argument: None, slope: 0, intercept }));
    }
    if !get_text(node).is_empty() {
        return Err(format!("{} has text instead of a FixedValue element", node.tag_name().name()));
    }
    let Some(reference) = list_elements(node, "DynamicValue").next() else { return Ok(None) };
    let name = reference.attribute("parameterRef").map_or_else(|| get_attribute(reference, "argumentRef"), Ok)?;
    let adjustment = find_element(node, "DynamicValue/LinearAdjustment").unwrap_or(node);
    let get_term = |name, default| convert_to_offset(get_number(adjustment, name, default)?).map(i128::from);
    let size = Size { argument: Some(name.into()), slope: get_term("slope", 1)?, intercept: get_term("intercept", 0)? };
    match name {
        "_yamcs_ignore" => Ok(None),
        _ if has_tag(reference, "ArgumentInstanceRef") && !name.contains(['.', '/']) => Ok(Some(size)),
        _ => Err(format!("a size that depends on {name:?} is not supported")),
    }
}

/// XTCE 1.1 has the dimensions in the entry, and later versions in the type or in both.
pub fn parse_array_length(array_type: Node, entry: Option<Node>) -> Result<Size, String> {
    let Some(entry) = entry else { return parse_dimension(array_type) };
    let length = parse_dimension(entry)?;
    if find_element(array_type, "DimensionList").is_some() && parse_dimension(array_type)? != length {
        return Err("an entry with other dimensions than those of its array type is not supported".into());
    }
    Ok(length)
}

fn parse_dimension(node: Node) -> Result<Size, String> {
    let dimension = list_elements(node, "DimensionList").exactly_one();
    let dimension = dimension.map_err(|_| "an array is supported only with one Dimension")?;
    match (parse_size(get_element(dimension, "StartingIndex")?)?, parse_size(get_element(dimension, "EndingIndex")?)?) {
        (Some(Size { argument: None, intercept: 0, .. }), Some(last)) => {
            Ok(Size { intercept: last.intercept + 1, ..last })
        }
        _ => Err("an array is supported only with StartingIndex 0 and an EndingIndex".into()),
    }
}
