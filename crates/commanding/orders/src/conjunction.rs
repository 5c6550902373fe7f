//! The key figures of a conjunction data message (CDM, CCSDS 508.0-B-1), in KVN or XML. Nothing else in it is validated.

use jiff::Timestamp;
use orbital_protocol::quote_text;
use serde::Serialize;
use std::fmt;

const VERSION_KEYWORD: &str = "CCSDS_CDM_VERS";

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Conjunction {
    /// The time of closest approach.
    #[serde(serialize_with = "serialize_timestamp")]
    pub tca: Timestamp,
    pub miss_distance_m: f64,
    pub collision_probability: Option<f64>,
    /// The text of a `COLLISION_PROBABILITY` that is no number from 0 to 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unreadable_probability: Option<String>,
    pub object_names: Vec<String>,
}

struct Field {
    keyword: String,
    value: String,
    /// Of XML, the attribute `units`. KVN has its unit in `value`.
    unit: Option<String>,
}

impl Conjunction {
    /// Returns `None` if `bytes` do not claim to be a CDM.
    pub fn parse_file(bytes: &[u8]) -> Option<Result<Self, String>> {
        // Only names can be outside ASCII.
        let text = orbital_xtce::decode_file(bytes).unwrap_or_else(|_| String::from_utf8_lossy(bytes).into_owned());
        let fields = if text.trim_start().starts_with('<') { list_xml_fields(&text) } else { list_kvn_fields(&text) };
        Some(fields?.and_then(|fields| Self::from_fields(&fields)))
    }

    fn from_fields(fields: &[Field]) -> Result<Self, String> {
        let list_fields = |keyword: &'static str| fields.iter().filter(move |field| field.keyword == keyword);
        let find_field = |keyword| match Vec::from_iter(list_fields(keyword).filter(|field| !field.value.is_empty()))[..]
        {
            [] => Ok(None),
            [field] => Ok(Some(field)),
            ref repeated => Err(format!("{keyword} occurs {} times; attach one message per file", repeated.len())),
        };
        let require_field = |keyword| find_field(keyword)?.ok_or_else(|| format!("{keyword} is missing"));
        let probability = find_field("COLLISION_PROBABILITY")?;
        // Fortran writes a D for the exponent.
        let number = probability.and_then(|field| field.value.replace(['D', 'd'], "e").parse().ok());
        let collision_probability = number.filter(|value| (0.0..=1.0).contains(value));
        Ok(Self {
            tca: orbital_contact_plan::parse_timestamp(&require_field("TCA")?.value)?,
            miss_distance_m: require_field("MISS_DISTANCE")?.parse_meters()?,
            collision_probability,
            unreadable_probability: probability
                .filter(|_| collision_probability.is_none())
                .map(|field| field.value.clone()),
            object_names: list_fields("OBJECT_NAME").take(2).map(|field| field.value.clone()).collect(),
        })
    }
}

impl Field {
    /// The standard allows only meters, so another unit is an error and is not converted.
    fn parse_meters(&self) -> Result<f64, String> {
        let bracketed = self.value.strip_suffix(']').and_then(|text| text.split_once('['));
        let (number, unit) = bracketed.unwrap_or((&self.value, self.unit.as_deref().unwrap_or("m")));
        if unit.trim() != "m" {
            return Err(format!("{} has the unit {unit:.20?}, expected m", self.keyword));
        }
        let meters = number.trim().parse().ok().filter(|meters: &f64| meters.is_finite() && *meters >= 0.0);
        meters.ok_or_else(|| format!("{} {number:.40?} is not a distance", self.keyword))
    }
}

fn list_kvn_fields(text: &str) -> Option<Result<Vec<Field>, String>> {
    let pairs = text.lines().filter_map(|line| line.split_once('='));
    let create_field = |(keyword, value): (&str, &str)| Field {
        keyword: keyword.trim().into(),
        value: value.trim().into(),
        unit: None,
    };
    let fields = Vec::from_iter(pairs.map(create_field));
    fields.iter().any(|field| field.keyword == VERSION_KEYWORD).then_some(Ok(fields))
}

fn list_xml_fields(text: &str) -> Option<Result<Vec<Field>, String>> {
    let document = match orbital_xtce::parse_document(text) {
        Ok(document) => document,
        Err(error) => return text.contains(VERSION_KEYWORD).then_some(Err(error)),
    };
    let elements = || document.descendants().filter(|node| node.is_element());
    let fields = elements().map(|element| {
        let texts = element.children().filter(|child| child.is_text()).filter_map(|child| child.text());
        Field {
            keyword: element.tag_name().name().into(),
            value: String::from_iter(texts).trim().into(),
            unit: element.attribute("units").map(str::to_owned),
        }
    });
    elements().any(|element| element.tag_name().name() == "cdm").then(|| Ok(fields.collect()))
}

fn serialize_timestamp<S: serde::Serializer>(time: &Timestamp, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(time)
}

impl fmt::Display for Conjunction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "closest approach at {}, miss distance {} m", self.tca, self.miss_distance_m)?;
        if let Some(probability) = self.collision_probability {
            write!(formatter, ", collision probability {probability:e}")?;
        }
        if let Some(text) = &self.unreadable_probability {
            write!(formatter, ", collision probability UNREADABLE: {}", quote_text(&format!("{text:.40}")))?;
        }
        if let [first, second] = &self.object_names[..] {
            write!(formatter, ", between {} and {}", quote_text(first), quote_text(second))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KVN: &str = "CCSDS_CDM_VERS = 1.0\nCOMMENT TCA = soon\nCOMMENT = ID:7\nPREVIOUS_TCA = 2031-05-04T11:00:00\n\
        TCA   =2031-05-04T12:00:01.5\nMISS_DISTANCE =   55.5   [m]\nCOLLISION_PROBABILITY = 4.5E-03\n\
        OBJECT_NAME = A [1]\nOBJECT_NAME = B\n";
    const XML: &str = r#"<?xml version="1.0"?><ndm><n:cdm xmlns:n="urn:ccsds:schema:ndmxml" id="CCSDS_CDM_VERS" version="1.0"><body>
        <!-- <TCA>soon</TCA> --><TCA> 2031-124T12:00:01.500Z </TCA><MISS_DISTANCE units="m">55<!-- -->.5</MISS_DISTANCE>
        <COLLISION_PROBABILITY>0.0045</COLLISION_PROBABILITY><OBJECT_NAME>A [1]</OBJECT_NAME><OBJECT_NAME>B</OBJECT_NAME>
        </body></n:cdm></ndm>"#;

    #[test]
    fn read_both_syntaxes_as_editors_save_them() {
        let expected = r#"closest approach at 2031-05-04T12:00:01.5Z, miss distance 55.5 m, collision probability 4.5e-3, between "A [1]" and "B""#;
        for text in [KVN, XML] {
            let saved = format!("\u{feff}{}", text.replace('\n', "\r\n"));
            let utf_16 = Vec::from_iter(saved.encode_utf16().flat_map(u16::to_le_bytes));
            for bytes in [text.as_bytes(), saved.as_bytes(), &utf_16, text.replace('\n', "\r").as_bytes()] {
                assert_eq!(Conjunction::parse_file(bytes).unwrap().unwrap().to_string(), expected);
            }
        }
    }

    #[test]
    fn name_defect_instead_of_showing_a_figure() {
        for (text, expected) in [
            (KVN.replace("[m]", "[km]"), "expected m"),
            (XML.replace(r#""m""#, r#""km""#), "expected m"),
            (KVN.replace("55.5", "NaN"), "not a distance"),
            (KVN.replace("\nTCA ", "\nTOA "), "TCA is missing"),
            (KVN.replace("05-04T12", "13-04T12"), "not a valid UTC time"),
            (KVN.repeat(2), "occurs 2 times"),
            (XML.replace("</body>", ""), "body"),
        ] {
            let message = Conjunction::parse_file(text.as_bytes()).unwrap().unwrap_err();
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn show_every_stated_probability() {
        for (value, expected) in
            [("4.5D-03", "probability 4.5e-3"), ("0,45", "UNREADABLE: \"0,45\""), ("1.2", "UNREADABLE")]
        {
            let text = Conjunction::parse_file(KVN.replace("4.5E-03", value).as_bytes()).unwrap().unwrap().to_string();
            assert!(text.contains(expected), "{text}");
        }
    }

    #[test]
    fn ignore_other_files() {
        for bytes in [&b"TCA = 2031-05-04T12:00:00"[..], b"<opm/>", b"<a", b"%PDF\xff\x00"] {
            assert_eq!(Conjunction::parse_file(bytes), None);
        }
    }
}
