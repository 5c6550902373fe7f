//! Builds argument and parameter types.

use super::*;
use crate::bits::MAX_BIT_COUNT;
use crate::model::*;
use std::ops::Bound;

/// A type's element, then those of its base types. The first that defines a property determines it.
struct TypeLineage<'a>(Vec<Node<'a>>);

impl<'a> Definitions<'a> {
    pub(super) fn build_field(
        &mut self,
        node: Node<'a>,
        namespace: Namespace,
        attribute: &str,
        depth: usize,
    ) -> Result<Field, String> {
        let data_type = self.get_type(node, namespace, attribute, depth);
        let default = node.attribute("initialValue").map(Into::into).or_else(|| data_type.default.clone());
        self.add_expanded_bytes(data_type.default.as_ref().and_then(|value| value.as_str()).map_or(0, str::len))?;
        Ok(Field { name: get_attribute(node, "name")?.into(), data_type, default })
    }

    fn get_type(&mut self, referrer: Node<'a>, namespace: Namespace, attribute: &str, depth: usize) -> Arc<DataType> {
        let create_unsupported = |reason| DataType {
            kind: TypeKind::Unsupported(reason),
            unit: None,
            default: None,
            ranges: Vec::new(),
            height: 0,
        };
        let node = match check_depth(depth).and_then(|()| self.resolve_reference(namespace, referrer, attribute)) {
            Ok(node) => node,
            Err(reason) => return Arc::new(create_unsupported(reason)),
        };
        if !self.types.contains_key(&node) {
            let data_type = self.build_type(node, namespace, depth + 1).unwrap_or_else(create_unsupported);
            self.types.insert(node, Arc::new(data_type));
        }
        self.types[&node].clone()
    }

    fn build_type(&mut self, node: Node<'a>, namespace: Namespace, depth: usize) -> Result<DataType, String> {
        let mut lineage = TypeLineage(vec![node]);
        while let Some(&derived) = lineage.0.last().filter(|node| node.has_attribute("baseType")) {
            check_depth(lineage.0.len())?;
            lineage.0.push(self.resolve_reference(namespace, derived, "baseType")?);
        }
        lineage
            .0
            .iter()
            .try_for_each(|node| reject_elements(*node, &["DefaultCalibrator", "ContextCalibratorList"]))
            .map_err(|reason| format!("{reason} outside a data encoding"))?;
        let (mut unit, mut height) = (lineage.format_unit(), 0);
        let tag = node.tag_name().name();
        let kind = match tag.trim_end_matches("ArgumentType").trim_end_matches("ParameterType") {
            "Integer" | "Float" => parse_scalar(lineage.get_encoding()?, Meaning::Number)?,
            "Enumerated" => parse_scalar(lineage.get_encoding()?, lineage.parse_enumeration()?)?,
            "Boolean" => {
                let get_label = |(name, default)| lineage.find_attribute(name).unwrap_or(default).to_owned();
                let labels = [("zeroStringValue", "False"), ("oneStringValue", "True")].map(get_label);
                parse_scalar(lineage.get_encoding()?, Meaning::Boolean(labels))?
            }
            "AbsoluteTime" => {
                let kind;
                (kind, unit) = parse_time(node)?;
                kind
            }
            "String" => TypeKind::String(parse_buffer(lineage.get_encoding()?)?),
            "Binary" => TypeKind::Binary(parse_buffer(lineage.get_encoding()?)?),
            "Aggregate" => {
                let mut members = Vec::new();
                for member in list_elements(node, "MemberList") {
                    let member = self.build_field(member, namespace, "typeRef", depth)?;
                    member.data_type.check_support()?;
                    height = height.max(member.data_type.height + 1);
                    members.push(member);
                }
                TypeKind::Aggregate(members)
            }
            "Array" => {
                let element = self.get_type(node, namespace, "arrayTypeRef", depth);
                element.check_support()?;
                height = element.height + 1;
                TypeKind::Array { element, length: parse_array_length(node)? }
            }
            _ => return Err(format!("{tag} is not supported")),
        };
        check_depth(height)?;
        let has_default_members =
            matches!(&kind, TypeKind::Aggregate(members) if members.iter().all(|member| member.default.is_some()));
        let default = lineage.find_attribute("initialValue").or(has_default_members.then_some("{}")).map(Into::into);
        Ok(DataType { kind, unit, default, ranges: lineage.parse_ranges()?, height })
    }
}

impl<'a> TypeLineage<'a> {
    fn find_attribute(&self, name: &str) -> Option<&'a str> {
        self.0.iter().find_map(|node| node.attribute(name))
    }

    fn list_elements(&self, path: &str) -> Vec<Node<'a>> {
        self.0
            .iter()
            .map(|node| list_elements(*node, path).collect_vec())
            .find(|list| !list.is_empty())
            .unwrap_or_default()
    }

    fn get_encoding(&self) -> Result<Node<'a>, String> {
        let encoding =
            self.0.iter().flat_map(Node::children).find(|child| child.tag_name().name().ends_with("DataEncoding"));
        encoding.ok_or_else(|| format!("type {:?} has no data encoding", get_qualified_name(self.0[0])))
    }

    fn format_unit(&self) -> Option<String> {
        let format_factor = |unit: Node| {
            let get_modifier = |name| unit.attribute(name).filter(|text| text.parse() != Ok(1.0));
            let factor = get_modifier("factor").map_or(String::new(), |factor| format!("x {factor} "));
            let power = get_modifier("power").map_or(String::new(), |power| format!("^{power}"));
            format!("{factor}{}{power}", get_text(unit))
        };
        let is_calibrated = |unit: &Node| unit.attribute("form").is_none_or(|form| form == "calibrated");
        let text = self.list_elements("UnitSet").into_iter().filter(is_calibrated).map(format_factor).join(" ");
        Some(text).filter(|text| !text.is_empty())
    }

    fn parse_enumeration(&self) -> Result<Meaning, String> {
        let parse_state = |node| -> Result<_, String> {
            Ok((get_attribute(node, "label")?.to_owned(), Number::parse(get_attribute(node, "value")?)?.to_integer()?))
        };
        Ok(Meaning::Enumeration(self.list_elements("EnumerationList").into_iter().map(parse_state).try_collect()?))
    }

    fn parse_ranges(&self) -> Result<Vec<ValidRange>, String> {
        let is_range = |node: &Node| has_tag(*node, "ValidRange") || has_tag(*node, "SizeRangeInCharacters");
        let mut lists = self.0.iter().map(|node| node.descendants().filter(is_range).collect_vec());
        match lists.find(|ranges| !ranges.is_empty()) {
            Some(ranges) => ranges.into_iter().map(parse_range).collect(),
            None => self.parse_yamcs_length_range().map(Vec::from_iter),
        }
    }

    /// XTCE has no length range for binary values, so Yamcs reads one from ancillary data such as `maxLength=10`.
    fn parse_yamcs_length_range(&self) -> Result<Option<ValidRange>, String> {
        let texts = self.list_elements("AncillaryDataSet").into_iter().map(get_text).collect_vec();
        let parse_bound = |prefix| {
            let limit = texts.iter().find_map(|text| text.strip_prefix(prefix));
            limit.map_or(Ok(Bound::Unbounded), |text| Number::parse(text).map(Bound::Included))
        };
        let bounds = (parse_bound("minLength=")?, parse_bound("maxLength=")?);
        Ok((bounds != (Bound::Unbounded, Bound::Unbounded))
            .then_some(ValidRange { bounds, applies_to_raw_value: false }))
    }
}

fn parse_range(node: Node) -> Result<ValidRange, String> {
    let parse_bound = |inclusive, exclusive| match (node.attribute(inclusive), node.attribute(exclusive)) {
        (Some(text), _) => Number::parse(text).map(Bound::Included),
        (_, Some(text)) => Number::parse(text).map(Bound::Excluded),
        _ => Ok(Bound::Unbounded),
    };
    Ok(ValidRange {
        bounds: (parse_bound("minInclusive", "minExclusive")?, parse_bound("maxInclusive", "maxExclusive")?),
        applies_to_raw_value: node.ancestors().any(|node| !get_flag(node, "validRangeAppliesToCalibrated", true)),
    })
}

/// Checks what all encodings share, and returns whether the byte order is little-endian.
fn parse_byte_order(encoding: Node) -> Result<bool, String> {
    reject_elements(
        encoding,
        &["ErrorDetectCorrect", "ByteOrderList", "ContextCalibratorList", "ToBinaryTransformAlgorithm"],
    )?;
    if let Some(order) = encoding.attribute("bitOrder").filter(|order| *order != "mostSignificantBitFirst") {
        return Err(format!("bitOrder {order:?} is not supported"));
    }
    match encoding.attribute("byteOrder") {
        None | Some("mostSignificantByteFirst") => Ok(false),
        Some("leastSignificantByteFirst") => Ok(true),
        Some(order) => Err(format!("byteOrder {order:?} is not supported")),
    }
}

fn parse_scalar(node: Node, meaning: Meaning) -> Result<TypeKind, String> {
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
    let (size_bits, is_little_endian) =
        (parse_integer_size(node, "sizeInBits", default_bits)?, parse_byte_order(node)?);
    if (encoding == NumberEncoding::Ieee754 && ![32, 64].contains(&size_bits))
        || (is_little_endian && size_bits % 8 != 0)
    {
        return Err(format!("a float or little-endian field of {size_bits} bits is not supported"));
    }
    let meaning = match (find_element(node, "DefaultCalibrator"), meaning) {
        (None, meaning) => meaning,
        (Some(calibrator), Meaning::Number) => parse_calibrator(calibrator)?,
        _ => return Err("a calibrator is supported only for numbers".into()),
    };
    Ok(TypeKind::Scalar(Scalar { meaning, encoding, size_bits, is_little_endian }))
}

fn parse_integer_size(node: Node, attribute: &str, default_bits: i128) -> Result<usize, String> {
    match get_number(node, attribute, default_bits)?.to_integer()? {
        size_bits @ 1..=64 => Ok(size_bits as usize),
        size_bits => Err(format!("{attribute} is {size_bits}, expected 1 to 64")),
    }
}

/// Only a linear calibrator has an inverse for every raw value.
fn parse_calibrator(node: Node) -> Result<Meaning, String> {
    let (mut slope, mut intercept, mut is_linear) = (0.0, 0.0, true);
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
    Ok(Meaning::Calibrated { slope, intercept })
}

/// Returns the type and its unit. Other epochs than UNIX count leap seconds, so their times stay numbers of seconds.
fn parse_time(node: Node) -> Result<(TypeKind, Option<String>), String> {
    let (encoding, epoch) = (get_element(node, "Encoding")?, get_text(get_element(node, "ReferenceTime/Epoch")?));
    let (scale_s, offset_s) =
        (get_number(encoding, "scale", 1)?.to_float(), get_number(encoding, "offset", 0)?.to_float());
    if scale_s <= 0.0 || encoding.attribute("units").is_some_and(|units| units != "seconds") {
        return Err("a time is supported only in seconds, with a positive scale".into());
    }
    let (meaning, unit) = match &*epoch {
        "UNIX" => (Meaning::UnixTime { scale_s, offset_s }, None),
        _ => (
            Meaning::Calibrated { slope: 1.0 / scale_s, intercept: -offset_s / scale_s },
            Some(format!("s since epoch {epoch}")),
        ),
    };
    Ok((parse_scalar(TypeLineage(vec![encoding]).get_encoding()?, meaning)?, unit))
}

fn parse_buffer(encoding: Node) -> Result<Buffer, String> {
    let is_little_endian = parse_byte_order(encoding)?;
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
fn parse_size(node: Node) -> Result<Option<Size>, String> {
    reject_elements(node, &["DiscreteLookupList"])?;
    if let Some(fixed) = find_element(node, "FixedValue") {
        let intercept = convert_to_offset(Number::parse(&get_text(fixed))?)?.into();
        return Ok(Some(Size { argument: None, slope: 0, intercept }).filter(|_| intercept >= 0));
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

fn parse_array_length(node: Node) -> Result<Size, String> {
    let dimension = list_elements(node, "DimensionList").exactly_one();
    let dimension = dimension.map_err(|_| "an array is supported only with one Dimension")?;
    match (parse_size(get_element(dimension, "StartingIndex")?)?, parse_size(get_element(dimension, "EndingIndex")?)?) {
        (Some(Size { argument: None, intercept: 0, .. }), Some(last)) => {
            Ok(Size { intercept: last.intercept + 1, ..last })
        }
        _ => Err("an array is supported only with StartingIndex 0 and an EndingIndex".into()),
    }
}
