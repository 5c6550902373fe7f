//! Builds argument and parameter types.

use super::encodings::*;
use super::*;
use crate::model::*;
use serde_json::Value;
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
        schema::check_element(node)?;
        let data_type = self.get_type(node, namespace, attribute, depth)?;
        let default = node.attribute("initialValue").map(Into::into).or_else(|| data_type.default.clone());
        let name = get_attribute(node, "name")?;
        self.add_expanded_bytes(name.len() + default.as_ref().and_then(Value::as_str).map_or(0, str::len))?;
        Ok(Field { name: name.into(), data_type, default })
    }

    fn get_type(
        &mut self,
        referrer: Node<'a>,
        namespace: Namespace,
        attribute: &str,
        depth: usize,
    ) -> Result<Arc<DataType>, String> {
        let create_unsupported = |definitions: &mut Self, reason: String| {
            definitions.add_expanded_bytes(reason.len()).map(|()| DataType {
                kind: TypeKind::Unsupported(reason),
                unit: None,
                default: None,
                ranges: Vec::new(),
                height: 0,
                type_range: None,
                has_ambiguous_calibrator: false,
            })
        };
        let node = match check_depth(depth).and_then(|()| self.resolve_reference(namespace, referrer, attribute)) {
            Ok(node) => node,
            Err(reason) => return create_unsupported(self, reason).map(Arc::new),
        };
        if !self.types.contains_key(&node) {
            let data_type =
                self.build_type(node, namespace, None, depth + 1).or_else(|reason| create_unsupported(self, reason))?;
            self.types.insert(node, Arc::new(data_type));
        }
        Ok(self.types[&node].clone())
    }

    /// `array_entry` is an entry that states the dimensions of the array `node`.
    pub(super) fn build_type(
        &mut self,
        node: Node<'a>,
        namespace: Namespace,
        array_entry: Option<Node<'a>>,
        depth: usize,
    ) -> Result<DataType, String> {
        let mut lineage = TypeLineage(vec![node]);
        while let Some(&derived) = lineage.0.last().filter(|node| node.has_attribute("baseType")) {
            check_depth(lineage.0.len())?;
            lineage.0.push(self.resolve_reference(namespace, derived, "baseType")?);
        }
        self.add_expanded_bytes(lineage.0.iter().map(|node| node.range().len()).sum())?;
        lineage.0.iter().copied().try_for_each(schema::check_element)?;
        let direction = self.settings.calibrator_direction;
        let mut unit = lineage.format_unit();
        let mut height = 0;
        let kind = match schema::get_short_tag(node) {
            "Integer" | "Float" => parse_number(lineage.get_encoding()?, direction)?,
            "Enumerated" => parse_scalar(lineage.get_encoding()?, lineage.parse_enumeration()?)?,
            "Boolean" => {
                let get_label = |(name, default)| lineage.find_attribute(name).unwrap_or(default).to_owned();
                let labels = [("zeroStringValue", "False"), ("oneStringValue", "True")].map(get_label);
                parse_scalar(lineage.get_encoding()?, Meaning::Boolean(labels))?
            }
            "AbsoluteTime" => {
                let (kind, time_unit) = parse_time(node)?;
                unit = time_unit;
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
                if let Some(name) = members.iter().map(|member| &member.name).duplicates().next() {
                    return Err(format!("member {name:?} is defined twice"));
                }
                TypeKind::Aggregate(members)
            }
            "Array" => {
                let element = self.get_type(node, namespace, "arrayTypeRef", depth)?;
                element.check_support()?;
                height = element.height + 1;
                TypeKind::Array { element, length: parse_array_length(node, array_entry)? }
            }
            _ => return Err(format!("{} is not supported", node.tag_name().name())),
        };
        check_depth(height)?;
        let has_default_members =
            matches!(&kind, TypeKind::Aggregate(members) if members.iter().all(|member| member.default.is_some()));
        let default = lineage.find_attribute("initialValue").or(has_default_members.then_some("{}")).map(Into::into);
        let has_ambiguous_calibrator = match &kind {
            TypeKind::Scalar(scalar) => matches!(scalar.meaning, Meaning::AmbiguousCalibrator(_)),
            TypeKind::Aggregate(members) => members.iter().any(|member| member.data_type.has_ambiguous_calibrator),
            TypeKind::Array { element, .. } => element.has_ambiguous_calibrator,
            _ => false,
        };
        let type_range =
            if schema::get_short_tag(node) == "Integer" { Some(lineage.parse_type_range()?) } else { None };
        Ok(DataType {
            kind,
            unit,
            default,
            ranges: lineage.parse_ranges()?,
            height,
            type_range,
            has_ambiguous_calibrator,
        })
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
        let encoding = self.0.iter().copied().find_map(find_encoding);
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
            let value = Number::parse(get_attribute(node, "value")?)?.to_integer()?;
            let max_value = get_number(node, "maxValue", value)?.to_integer()?;
            if max_value < value {
                return Err(format!("maxValue {max_value} of an Enumeration is less than its value {value}"));
            }
            Ok((get_attribute(node, "label")?.to_owned(), value..=max_value))
        };
        Ok(Meaning::Enumeration(self.list_elements("EnumerationList").into_iter().map(parse_state).try_collect()?))
    }

    /// Only stated attributes count: many dictionaries leave the defaults, signed and 32 bits, over any encoding.
    fn parse_type_range(&self) -> Result<ValidRange, String> {
        let find_owner = |attribute| self.0.iter().copied().find(|node| node.has_attribute(attribute));
        let size_bits = find_owner("sizeInBits").map_or(Ok(64), |node| parse_integer_size(node, "sizeInBits", 64))?;
        let half_count = 1i128 << (size_bits - 1);
        let limits = match find_owner("signed").map(|node| get_flag(node, "signed", true)) {
            Some(false) => [0, 2 * half_count - 1],
            Some(true) => [-half_count, half_count - 1],
            None => [-half_count, 2 * half_count - 1],
        };
        let bounds = limits.map(|limit| Bound::Included(Number::Integer(limit))).into();
        Ok(ValidRange { bounds, applies_to_raw_value: false })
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
    // XML Schema spells the infinite values of a double in this way.
    let parse_limit = |text: &str| match text.trim() {
        "INF" | "+INF" => Ok(Number::Float(f64::INFINITY)),
        "-INF" => Ok(Number::Float(f64::NEG_INFINITY)),
        _ => Number::parse(text),
    };
    let parse_bound = |inclusive, exclusive| match (node.attribute(inclusive), node.attribute(exclusive)) {
        (Some(_), Some(_)) => Err(format!("a range has both {inclusive} and {exclusive}")),
        (Some(text), _) => parse_limit(text).map(Bound::Included),
        (_, Some(text)) => parse_limit(text).map(Bound::Excluded),
        _ => Ok(Bound::Unbounded),
    };
    Ok(ValidRange {
        bounds: (parse_bound("minInclusive", "minExclusive")?, parse_bound("maxInclusive", "maxExclusive")?),
        applies_to_raw_value: node.ancestors().any(|node| !get_flag(node, "validRangeAppliesToCalibrated", true)),
    })
}
