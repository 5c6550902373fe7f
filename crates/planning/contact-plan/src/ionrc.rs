//! ION's `ionrc` command files. Rates are bytes per second.
//!
//! Several tools read this format with different rules. Input that they would read differently is refused.

use crate::file::{
    Booking, FileTime, MAX_TIME_MS, ParseError, PlanBuilder, PlanContext, PlanFile, PlanFormat, check_interval,
    convert_to_milliseconds,
};
use crate::{NodeId, NodeNames, Site, StatedZone, parse_timestamp};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// Starts the comment that declares the UTC time of `+0`. An `@` command would do so too, but few tools read one.
pub(crate) const EPOCH_COMMENT: &str = "# orbital-epoch";
/// Starts the comment `CENTER ANTENNA_COUNT NAME`, which declares the site of the center's contacts below it.
pub(crate) const SITE_COMMENT: &str = "# orbital-site";

/// The sender, the receiver, the start in milliseconds and the line number.
type ContactKey = (u64, u64, i64, usize);

pub(crate) fn parse(text: &str, context: &PlanContext) -> Result<PlanFile, ParseError> {
    let declared_epoch = text.lines().find_map(parse_epoch_comment).and_then(Result::ok);
    let mut builder = PlanBuilder::new(PlanFormat::Ionrc, context, declared_epoch);
    let reference_ms = builder.convert_time(FileTime::Relative(0));
    let comments = text.lines().filter_map(|line| Some(line.split_once('#')?.1));
    let stated_zones = comments.filter_map(StatedZone::find_in_comment).collect();
    let mut parser = Parser {
        builder,
        names: &context.names,
        stated_zones,
        reference_ms,
        contacts: BTreeMap::new(),
        site_indexes: BTreeMap::new(),
        line_number: 0,
    };
    for (line, line_number) in text.lines().zip(1..) {
        let create_error = |reason| ParseError::Line { line_number, reason };
        // Concatenated files each declare their own epoch.
        if let Some(epoch) = parse_epoch_comment(line) {
            parser.builder.declared_epoch = Some(epoch.map_err(create_error)?);
            parser.reset_reference_time();
            parser.site_indexes.clear();
        }
        if let Some(fields) = line.trim_start().strip_prefix(SITE_COMMENT).filter(|rest| rest.starts_with(' ')) {
            parser.declare_site(fields).map_err(create_error)?;
        }
        let command = line.split_once('#').map_or(line, |(command, _comment)| command);
        let tokens: Vec<&str> = command.split_whitespace().collect();
        // ION reads no line after the quit command.
        if tokens.first() == Some(&"q") {
            break;
        }
        parser.line_number = line_number;
        parser.apply_command(&tokens).map_err(create_error)?;
    }
    let mut contacts = Vec::from_iter(parser.contacts);
    contacts.sort_unstable_by_key(|((.., line_number), _)| *line_number);
    for ((sender, receiver, start_ms, line_number), (end_ms, bytes_per_s, site_index)) in contacts {
        (parser.builder.add_contact(
            [start_ms, end_ms],
            [sender, receiver],
            bytes_per_s,
            site_index,
            Booking::Scheduled,
        ))
        .map_err(|reason| ParseError::Line { line_number, reason })?;
    }
    Ok(parser.builder.finish_file())
}

fn parse_epoch_comment(line: &str) -> Option<Result<jiff::Timestamp, String>> {
    line.trim_start().strip_prefix(EPOCH_COMMENT).map(|time| parse_timestamp(time.trim()))
}

struct Parser<'a> {
    builder: PlanBuilder,
    names: &'a NodeNames,
    stated_zones: Vec<StatedZone>,
    /// The time that `+0` stands for. `@` commands move it.
    reference_ms: i64,
    /// The end in milliseconds, the rate and the site index of each contact.
    contacts: BTreeMap<ContactKey, (i64, f64, Option<u16>)>,
    /// The last declared site of each center.
    site_indexes: BTreeMap<u64, u16>,
    line_number: usize,
}

impl Parser<'_> {
    fn reset_reference_time(&mut self) {
        self.reference_ms = self.builder.convert_time(FileTime::Relative(0));
    }

    fn declare_site(&mut self, fields: &str) -> Result<(), String> {
        let fields = Vec::from_iter(fields.trim().splitn(3, ' '));
        let [center, antenna_count, name] = fields[..] else {
            return Err(format!("expected `{SITE_COMMENT} CENTER ANTENNA_COUNT NAME`"));
        };
        let number = self.parse_node(center)?;
        let center = u16::try_from(number).map_err(|_| format!("center {number} is out of range"))?;
        let site = Site::parse_fields(NodeId(center), name.trim(), antenna_count)?;
        self.site_indexes.insert(number, site.insert_into(&mut self.builder.file.sites)?);
        Ok(())
    }

    fn apply_command(&mut self, tokens: &[&str]) -> Result<(), String> {
        match tokens {
            ["a", "contact", fields @ ..] => self.add_contact(fields)?,
            ["c", "contact", start, sender, receiver, rate, confidence @ ..] => {
                check_confidence(confidence)?;
                let keys = self.parse_selector(start, sender, receiver)?;
                let rate = parse_decimal("rate", rate)?;
                for (_, (_, bytes_per_s, _)) in self.contacts.range_mut(keys) {
                    *bytes_per_s = rate;
                }
            }
            // A hypothetical contact and a node registration, which `add_contact` skips.
            ["d", "contact", "0" | "-1", _, _] => {}
            ["d", "contact", start, sender, receiver] => {
                let keys = self.parse_selector(start, sender, receiver)?;
                self.contacts.extract_if(keys, |_, _| true).for_each(drop);
            }
            ["c", "contact", ..] => return Err("expected `c contact START FROM TO RATE [CONFIDENCE]`".into()),
            ["d", "contact", ..] => return Err("expected `d contact START FROM TO`".into()),
            ["a" | "d", "range", ..] => {}
            [command @ ("a" | "c" | "d" | "A" | "C" | "D"), rest @ ..] => {
                let subject = rest.first().unwrap_or(&"");
                self.builder.file.warnings.push(format!(
                    "line {} is skipped: `{command} {subject:.40}` is not an ionrc command",
                    self.line_number
                ));
            }
            ["@", "0"] => self.reset_reference_time(),
            ["@", time] => self.reference_ms = self.parse_time(time)?,
            [first, ..] if first.starts_with('@') => return Err("expected `@ TIME`".into()),
            // Every ION command is one character. The others (ranges, node management) schedule no contact.
            [first, ..] if first.len() > 1 => {
                return Err(format!(
                    "`{first:.40}` is not an ionrc command, and no CSV header has start_utc or start_s"
                ));
            }
            _ => {}
        }
        Ok(())
    }

    fn add_contact(&mut self, fields: &[&str]) -> Result<(), String> {
        match fields {
            // A node registration and a hypothetical contact.
            ["-1", _, _, _, ..] | ["0", "0", _, _, ..] => Ok(()),
            [start, end, sender, receiver, rate, confidence @ ..] => {
                check_confidence(confidence)?;
                let start_ms = self.parse_time(start)?;
                let end_ms = self.parse_time(end)?;
                check_interval(start_ms, end_ms)?;
                let key = (self.parse_node(sender)?, self.parse_node(receiver)?, start_ms, self.line_number);
                let has_satellite = [key.0, key.1].iter().any(|node| NodeId(*node as u16).is_satellite());
                let site_index = [key.0, key.1].iter().find_map(|node| self.site_indexes.get(node).copied());
                self.contacts.insert(key, (end_ms, parse_decimal("rate", rate)?, site_index.filter(|_| has_satellite)));
                Ok(())
            }
            _ => {
                Err(format!("expected `a contact START END FROM TO RATE [CONFIDENCE]`, found {} fields", fields.len()))
            }
        }
    }

    /// Returns the keys of the contacts that a change or delete command names. `*` matches any start.
    fn parse_selector(
        &mut self,
        start: &str,
        sender: &str,
        receiver: &str,
    ) -> Result<RangeInclusive<ContactKey>, String> {
        let start_ms = if start == "*" { None } else { Some(self.parse_time(start)?) };
        let sender = self.parse_node(sender)?;
        let receiver = self.parse_node(receiver)?;
        Ok((sender, receiver, start_ms.unwrap_or(i64::MIN), 0)
            ..=(sender, receiver, start_ms.unwrap_or(i64::MAX), usize::MAX))
    }

    fn parse_time(&mut self, token: &str) -> Result<i64, String> {
        if let Some(offset) = token.strip_prefix('+') {
            let offset_ms = convert_to_milliseconds(parse_decimal("relative time", offset)?)?;
            return Some(self.reference_ms + offset_ms.cast_signed())
                .filter(|&time_ms| time_ms <= MAX_TIME_MS.cast_signed())
                .ok_or_else(|| format!("time `{token}` is out of range"));
        }
        if !token.contains(['/', ':']) {
            return Err(format!("time `{token}` is neither +SECONDS nor yyyy/mm/dd-hh:mm:ss"));
        }
        self.stated_zones.iter().try_for_each(|zone| zone.check_time(token))?;
        Ok(self.builder.convert_time(FileTime::Utc(parse_timestamp(token)?)))
    }

    fn parse_node(&self, token: &str) -> Result<u64, String> {
        let named_node = if self.names.is_empty() { None } else { self.names.find_node(token)? };
        named_node.map_or_else(|| parse_node_number(token), |node| Ok(node.0.into()))
    }
}

/// Parses `NODE`, or `ALLOCATOR.NODE`, which ION packs into the high and low 32 bits.
fn parse_node_number(token: &str) -> Result<u64, String> {
    token.split('.').try_for_each(|part| check_not_octal("node number", part))?;
    let parse_half = |text: &str| text.parse::<u32>().ok().map(u64::from);
    let number = match token.split_once('.') {
        Some((allocator, node)) => parse_half(allocator).zip(parse_half(node)).map(|(high, low)| high << 32 | low),
        None => token.parse().ok(),
    };
    number
        .ok_or_else(|| format!("node `{token:.40}` is not an unsigned integer, ALLOCATOR.NODE or a name from --names"))
}

fn parse_decimal(name: &str, token: &str) -> Result<f64, String> {
    check_not_octal(name, token)?;
    let has_only_digits = token.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.');
    (token.parse().ok().filter(|value: &f64| has_only_digits && value.is_finite()))
        .ok_or_else(|| format!("{name} `{token}` is not an unsigned decimal number"))
}

fn check_not_octal(name: &str, token: &str) -> Result<(), String> {
    // Values below 8 are the same in both bases.
    if token.starts_with('0') && token.parse::<u64>().is_ok_and(|value| value >= 8) {
        return Err(format!(
            "{name} `{token}` is ambiguous: ION reads a leading zero as octal, pyCGR as decimal; remove the zero"
        ));
    }
    Ok(())
}

/// Accepts the field after the rate only if it can be nothing but a confidence, or is 1, for which all tools
/// schedule the contact.
fn check_confidence(fields: &[&str]) -> Result<(), String> {
    match fields {
        [] | ["1"] => Ok(()),
        [field] if field.contains('.') && field.parse().is_ok_and(|value: f64| (0.0..=1.0).contains(&value)) => Ok(()),
        _ => Err(format!(
            "`{}` after the rate is ambiguous: it is a confidence in ION, a light time in pyCGR and a failure \
             percentage in DtnSim; remove it, or write a confidence from 0.0 to 1.0",
            fields.join(" ")
        )),
    }
}
