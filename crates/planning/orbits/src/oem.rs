//! Orbit ephemeris messages in KVN and XML, as in CCSDS 502.0-B-3, and the interpolation of their states.

use crate::frames::{Frame, TimeSystem};
use crate::oem_conflicts::{check_designators, check_overlaps};
use crate::omm::{Fields, Message, split_kvn_line, split_xml};
use crate::satellite::{Orbit, Satellite, group_by_satellite};
use crate::station::EARTH_RADIUS_KM;
use glam::DVec3;
use jiff::Timestamp;
use orbital_contact_plan::NodeNames;
use std::collections::BTreeMap;
use std::ops::Range;

const STATE_KEYWORDS: [&str; 7] = ["EPOCH", "X", "Y", "Z", "X_DOT", "Y_DOT", "Z_DOT"];
/// From the polar radius to the Earth's Hill sphere. A position in meters is beyond it.
const RADII_KM: Range<f64> = EARTH_RADIUS_KM - 22.0..1.5e6;
const EARTH_GM_KM3_PER_S2: f64 = 398_600.441_8;
/// The arc of the orbit between two states. At this limit, four states interpolate a low orbit within 1 km.
const MAX_STEP_RAD: f64 = 1.0;
/// The trapezoidal rule is within 10% over [`MAX_STEP_RAD`], so a greater error shows a wrong unit or a damaged state.
const MAX_STEP_ERROR_RATIO: f64 = 0.25;
/// A state that is nearer to its neighbor than this part of the interpolated step would amplify the rounding of both.
const MIN_STEP_RATIO: f64 = 0.25;

/// States of one object without a discontinuity.
#[derive(Clone, Debug, PartialEq)]
pub struct Segment {
    /// `OBJECT_NAME` and `OBJECT_ID`.
    names: Vec<String>,
    pub(crate) header: Header,
    frame: Frame,
    pub validity: Range<Timestamp>,
    /// At least two, in ascending order of time.
    states: Vec<State>,
}

/// Identifies one of the OEMs of a file.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Header {
    /// From 1.
    pub number: usize,
    /// `CREATION_DATE`, if it is present and readable.
    pub created_at: Option<Timestamp>,
    pub has_creation_date: bool,
    /// The start of its first segment for the satellite.
    pub start: Timestamp,
}

impl Header {
    /// Of overlapping OEMs, the one with the greatest rank applies.
    pub fn get_rank(&self) -> (Option<Timestamp>, Timestamp) {
        (self.created_at, self.start)
    }

    fn start_message(&mut self) {
        *self = Self { number: self.number + 1, ..Self::default() };
    }

    fn read_field(&mut self, keyword: &str, value: &str) {
        if keyword == "CREATION_DATE" {
            self.has_creation_date = true;
            self.created_at = TimeSystem::parse_name("UTC").and_then(|utc| utc.parse_time(value.trim())).ok();
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct State {
    time: Timestamp,
    position_km: DVec3,
    velocity_km_per_s: DVec3,
}

/// A segment as the file has it. Only those of selected objects are converted.
#[derive(Default)]
pub(crate) struct SegmentText {
    header: Header,
    metadata: Fields,
    /// The location of each state for messages, and its values in the order of [`STATE_KEYWORDS`].
    states: Vec<(String, Vec<String>)>,
}

/// Returns `None` if `text` is no OEM.
pub(crate) fn parse_messages(text: &str) -> Result<Option<Vec<SegmentText>>, String> {
    let text = text.trim_start_matches('\u{feff}');
    if !text.contains("CCSDS_OEM_VERS") {
        return Ok(None);
    }
    let segments = if text.trim_start().starts_with('<') {
        let mut header = Header::default();
        let segments = split_xml(text.trim_start(), "segment")?.into_iter();
        segments.map(|fields| split_xml_segment(fields, &mut header)).collect()
    } else {
        split_kvn(text)?
    };
    if segments.is_empty() { Err("the OEM has no segment".to_owned()) } else { Ok(Some(segments)) }
}

fn split_kvn(text: &str) -> Result<Vec<SegmentText>, String> {
    #[derive(Clone, Copy, PartialEq)]
    enum Section {
        Header,
        Metadata,
        States,
        Covariance,
    }
    let mut segments: Vec<SegmentText> = Vec::new();
    let mut section = Section::Header;
    let mut header = Header::default();
    let text = text.replace("\r\n", "\n");
    for (line, number) in text.split(['\n', '\r']).map(|line| line.trim_start_matches('\u{feff}').trim()).zip(1..) {
        match (section, line, split_kvn_line(line), segments.last_mut()) {
            _ if line.is_empty() || line.starts_with("COMMENT") => {}
            (Section::Header | Section::States, "META_START", ..) => {
                segments.push(SegmentText { header, ..SegmentText::default() });
                section = Section::Metadata;
            }
            (Section::Metadata, "META_STOP", ..) | (Section::Covariance, "COVARIANCE_STOP", ..) => {
                section = Section::States
            }
            (Section::States, "COVARIANCE_START", ..) => section = Section::Covariance,
            (Section::Header | Section::States, _, Some(("CCSDS_OEM_VERS", _)), _) => {
                header.start_message();
                section = Section::Header;
            }
            (Section::Header, _, Some((keyword, value)), _) => header.read_field(keyword, value),
            (Section::Covariance, ..) if line != "META_START" => {}
            (Section::Metadata, _, Some((keyword, value)), Some(segment)) => {
                segment.metadata.push((keyword.to_owned(), value.to_owned()));
            }
            (Section::States, _, None, Some(segment)) => {
                segment.states.push((format!("line {number}"), line.split_whitespace().map(str::to_owned).collect()));
            }
            _ => return Err(format!("line {number}: `{line:.40}` does not belong at this position of an OEM")),
        }
    }
    Ok(segments)
}

/// The `fields` of a message's first segment include those of its header.
fn split_xml_segment(fields: Fields, header: &mut Header) -> SegmentText {
    if fields.iter().any(|(keyword, _)| ["CREATION_DATE", "ORIGINATOR"].contains(&keyword.as_str())) {
        header.start_message();
        fields.iter().for_each(|(keyword, value)| header.read_field(keyword, value));
    }
    let mut segment = SegmentText { header: *header, ..SegmentText::default() };
    for group in fields.chunk_by(|_, next| next.0 != "EPOCH") {
        if group[0].0 != "EPOCH" {
            segment.metadata = group.to_vec();
        } else if group.iter().all(|(keyword, _)| keyword != "CX_X") {
            let find_value = |name: &&str| {
                let value = group.iter().find(|(keyword, _)| keyword == name)?.1.as_str();
                Some(value.trim_end_matches(if name.ends_with("_DOT") { "[km/s]" } else { "[km]" }).trim().to_owned())
            };
            let location = format!("state {}", segment.states.len() + 1);
            segment.states.push((location, STATE_KEYWORDS.iter().filter_map(find_value).collect()));
        }
    }
    segment
}

pub(crate) fn number_satellites(segments: Vec<SegmentText>, names: &NodeNames) -> Result<Vec<Satellite>, String> {
    check_designators(segments.iter().map(SegmentText::list_names), names)?;
    let numbered = Vec::from_iter(segments.into_iter().zip(1..));
    let mut satellites: Vec<Satellite> = Vec::new();
    for (node, texts) in group_by_satellite(numbered, names, |(text, _)| text.list_names())? {
        let mut segments = Vec::new();
        for (text, number) in &texts {
            segments.extend(text.convert_states().map_err(|reason| format!("OEM segment {number}: {reason}"))?);
        }
        segments.sort_by_key(|segment| segment.validity.start);
        let mut starts = BTreeMap::new();
        for Segment { header, validity, .. } in &mut segments {
            header.start = *starts.entry(header.number).or_insert(validity.start);
        }
        let names = segments[0].names.clone();
        let is_known = |name: &String| names.iter().any(|known| known.eq_ignore_ascii_case(name));
        if segments.iter().any(|segment| !segment.names.iter().any(is_known)) {
            return Err(format!("satellite {node} matches different objects; give each its own name"));
        }
        if let Some(other) = satellites.iter().find(|other| other.names[0].eq_ignore_ascii_case(&names[0])) {
            return Err(format!(
                "the OBJECT_NAME of {other} has several values of OBJECT_ID; select each object once with --names"
            ));
        }
        check_overlaps(&segments)
            .map_err(|reason| format!("satellite {node} ({}): {reason}", names[0].escape_debug()))?;
        satellites.push(Satellite { node, names, orbit: Orbit::Ephemeris(segments) });
    }
    Ok(satellites)
}

impl SegmentText {
    fn list_names(&self) -> Vec<String> {
        let metadata = Message::new(self.metadata.clone());
        let values = ["OBJECT_NAME", "OBJECT_ID"].into_iter().filter_map(|keyword| metadata.get_value(keyword).ok());
        // The standard's value for an object without a name or a designator.
        values.filter(|value| !value.eq_ignore_ascii_case("UNKNOWN")).map(str::to_owned).collect()
    }

    /// Returns at least one segment. Some tools mark a maneuver by repeating a time, which starts another.
    fn convert_states(&self) -> Result<Vec<Segment>, String> {
        let metadata = Message::new(self.metadata.clone());
        let names = self.list_names();
        if names.is_empty() {
            return Err("neither OBJECT_NAME nor OBJECT_ID identifies the object".to_owned());
        }
        let center = metadata.get_value("CENTER_NAME")?;
        if !center.eq_ignore_ascii_case("EARTH") {
            return Err(format!("CENTER_NAME is `{center:.40}`; expected EARTH"));
        }
        let time_system = TimeSystem::parse_name(metadata.get_value("TIME_SYSTEM")?)?;
        let find_time = |keyword| metadata.find_value(keyword)?.map(|text| time_system.parse_time(text)).transpose();
        let frame = Frame::parse_name(metadata.get_value("REF_FRAME")?, find_time("REF_FRAME_EPOCH")?)?;
        let mut states: Vec<State> = Vec::new();
        for (location, values) in &self.states {
            let state = parse_state(values, time_system)
                .and_then(|state| states.last().map_or(Ok(()), |last| check_step(last, &state)).map(|()| state));
            states.push(state.map_err(|reason| format!("{location}: {reason}"))?);
        }
        let start = find_time("USEABLE_START_TIME")?.unwrap_or(Timestamp::MIN);
        let end = find_time("USEABLE_STOP_TIME")?.unwrap_or(Timestamp::MAX);
        let create_segment = |states: &[State]| Segment {
            names: names.clone(),
            header: self.header,
            frame,
            validity: states[0].time.max(start)..states[states.len() - 1].time.min(end),
            states: states.to_vec(),
        };
        let segments = states.chunk_by(|left, right| left.time < right.time).map(create_segment);
        let segments = Vec::from_iter(segments.filter(|segment| !segment.validity.is_empty()));
        if segments.is_empty() {
            Err("expected two or more states in the usable period".to_owned())
        } else {
            Ok(segments)
        }
    }
}

fn parse_state(values: &[String], time_system: TimeSystem) -> Result<State, String> {
    // The accelerations are optional.
    if ![7, 10].contains(&values.len()) {
        return Err(format!("the state has {} values; expected a time, a position and a velocity", values.len()));
    }
    let parse_number = |text: &String| {
        let number = text.replace(['D', 'd'], "e").parse().ok().filter(|number: &f64| number.is_finite());
        number.ok_or_else(|| format!("`{text:.40}` is not a number in km or km/s"))
    };
    let numbers = values[1..7].iter().map(parse_number).collect::<Result<Vec<_>, _>>()?;
    let position_km = DVec3::from_slice(&numbers);
    if !RADII_KM.contains(&position_km.length()) {
        return Err(format!("the radius is {:.0} km; expected an Earth orbit in km", position_km.length()));
    }
    Ok(State {
        time: time_system.parse_time(&values[0])?,
        position_km,
        velocity_km_per_s: DVec3::from_slice(&numbers[3..]),
    })
}

fn check_step(previous: &State, state: &State) -> Result<(), String> {
    let step_s = state.time.duration_since(previous.time).as_secs_f64();
    if step_s < 0.0 {
        return Err(format!("the time {} precedes that of the previous state", state.time));
    }
    let mean_velocity = (previous.velocity_km_per_s + state.velocity_km_per_s) / 2.0;
    let displacement = state.position_km - previous.position_km;
    let min_radius_km = previous.position_km.length().min(state.position_km.length());
    let max_step_s = MAX_STEP_RAD * (min_radius_km.powi(3) / EARTH_GM_KM3_PER_S2).sqrt();
    if step_s > max_step_s {
        return Err(format!(
            "the state is {step_s} s after the previous one; this orbit needs one every {max_step_s:.0} s"
        ));
    }
    // The second term allows for an Earth-fixed orbit that hardly moves, and for a leap second.
    if displacement.distance(mean_velocity * step_s) > MAX_STEP_ERROR_RATIO * displacement.length() + 20.0 {
        return Err("the velocity in km/s does not match the change of position since the previous state".to_owned());
    }
    Ok(())
}

impl Segment {
    /// Returns the Earth-fixed position at a `time` in `validity`.
    ///
    /// `INTERPOLATION` is only a recommendation. The Hermite polynomial through the four nearest states has degree 7.
    pub(crate) fn compute_position(&self, time: Timestamp) -> DVec3 {
        let states = &self.states;
        let index = states.partition_point(|state| state.time <= time).clamp(1, states.len() - 1) - 1;
        let get_step_s = |index: usize| states[index + 1].time.duration_since(states[index].time).as_secs_f64();
        let is_usable =
            |other: usize| other + 1 < states.len() && get_step_s(other) >= MIN_STEP_RATIO * get_step_s(index);
        let first = index - usize::from(index > 0 && is_usable(index - 1));
        let last = index + 1 + usize::from(is_usable(index + 1));
        self.frame.convert_to_fixed(interpolate_states(&states[first..=last], time), time)
    }
}

/// Evaluates the Hermite polynomial in its Lagrange form.
fn interpolate_states(states: &[State], time: Timestamp) -> DVec3 {
    let compute_term = |state: &State| {
        let elapsed_s = time.duration_since(state.time).as_secs_f64();
        let mut basis = 1.0;
        let mut basis_slope = 0.0;
        for other in states.iter().filter(|other| other.time != state.time) {
            let distance_s = state.time.duration_since(other.time).as_secs_f64();
            basis *= 1.0 + elapsed_s / distance_s;
            basis_slope += 1.0 / distance_s;
        }
        (state.position_km * (1.0 - 2.0 * basis_slope * elapsed_s) + state.velocity_km_per_s * elapsed_s)
            * basis
            * basis
    };
    states.iter().map(compute_term).sum()
}
