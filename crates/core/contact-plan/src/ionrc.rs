//! ION's `ionrc` command files. Rates are bytes per second.
//!
//! Several tools read this format with different rules. Input that they would read differently is refused.

use crate::file::{
    MAX_TIME_MS, ParseError, PlanFile, PlanFormat, ScheduledContact, convert_to_milliseconds, parse_utc_timestamp,
};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// The sender, the receiver, the start in milliseconds and the position in the file.
type ContactKey = (u64, u64, u64, usize);

pub(crate) fn parse(text: &str, epoch_unix_s: Option<i64>) -> Result<PlanFile, ParseError> {
    let mut parser = Parser { epoch_unix_s, ..Parser::default() };
    let mut warnings = Vec::new();
    for (index, line) in text.lines().enumerate() {
        let command = line.split_once('#').map_or(line, |(command, _comment)| command);
        let tokens: Vec<&str> = command.split_whitespace().collect();
        // ION reads no line after the quit command.
        if tokens.first() == Some(&"q") {
            break;
        }
        parser.apply_command(&tokens).map_err(|reason| ParseError::Line { line_number: index + 1, reason })?;
        if let Some(command) = parser.skipped_command.take() {
            warnings.push(format!("line {} is skipped: `{command}` is not an ionrc command", index + 1));
        }
    }
    let mut contacts = Vec::from_iter(parser.contacts);
    contacts.sort_unstable_by_key(|((.., position), _)| *position);
    let contacts = contacts.into_iter().map(|(_, contact)| contact).collect();
    Ok(PlanFile { format: PlanFormat::Ionrc, contacts, has_unpinned_times: parser.has_unpinned_times, warnings })
}

#[derive(Default)]
struct Parser {
    epoch_unix_s: Option<i64>,
    /// The time that `+0` stands for. `@` commands move it.
    reference_ms: u64,
    contacts: BTreeMap<ContactKey, ScheduledContact>,
    added_count: usize,
    /// The start of the current line, if it looks like a misspelled change to the contacts.
    skipped_command: Option<String>,
    has_unpinned_times: bool,
}

impl Parser {
    fn apply_command(&mut self, tokens: &[&str]) -> Result<(), String> {
        match tokens {
            ["a", "contact", fields @ ..] => self.add_contact(fields)?,
            ["c", "contact", start, sender, receiver, rate, confidence @ ..] => {
                check_confidence(confidence)?;
                let (keys, rate) = (self.parse_selector(start, sender, receiver)?, parse_decimal("rate", rate)?);
                for (_, contact) in self.contacts.range_mut(keys) {
                    contact.bytes_per_s = rate;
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
                self.skipped_command = Some(format!("{command} {subject:.40}"));
            }
            ["@", "0"] => self.reference_ms = 0,
            ["@", time] => self.reference_ms = self.parse_time(time)?,
            [first, ..] if first.starts_with('@') => return Err("expected `@ TIME`".into()),
            // Every ION command is one character. The others (ranges, node management) schedule no contact.
            [first, ..] if first.len() > 1 => return Err(format!("`{first:.40}` is not an ionrc command")),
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
                let contact = ScheduledContact {
                    start_ms: self.parse_time(start)?,
                    end_ms: self.parse_time(end)?,
                    sender: parse_node(sender)?,
                    receiver: parse_node(receiver)?,
                    bytes_per_s: parse_decimal("rate", rate)?,
                };
                let key = (contact.sender, contact.receiver, contact.start_ms, self.added_count);
                self.contacts.insert(key, contact.validate()?);
                self.added_count += 1;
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
        let (sender, receiver) = (parse_node(sender)?, parse_node(receiver)?);
        Ok((sender, receiver, start_ms.unwrap_or(0), 0)..=(sender, receiver, start_ms.unwrap_or(u64::MAX), usize::MAX))
    }

    fn parse_time(&mut self, token: &str) -> Result<u64, String> {
        if let Some(offset) = token.strip_prefix('+') {
            let time_ms = self.reference_ms + convert_to_milliseconds(parse_decimal("relative time", offset)?)?;
            return if time_ms <= MAX_TIME_MS { Ok(time_ms) } else { Err(format!("time `{token}` is out of range")) };
        }
        if !token.contains('/') {
            return Err(format!("time `{token}` is neither +SECONDS nor yyyy/mm/dd-hh:mm:ss"));
        }
        let seconds = parse_utc_timestamp(token)?.saturating_sub(self.epoch_unix_s.unwrap_or(0));
        if seconds < 0 {
            return Err(format!("time `{token}` is {} s before the epoch", seconds.unsigned_abs()));
        }
        self.has_unpinned_times |= self.epoch_unix_s.is_none();
        convert_to_milliseconds(seconds as f64)
    }
}

/// Parses `NODE`, or `ALLOCATOR.NODE`, which ION packs into the high and low 32 bits.
fn parse_node(token: &str) -> Result<u64, String> {
    token.split('.').try_for_each(|part| check_not_octal("node number", part))?;
    let parse_half = |text: &str| text.parse::<u32>().ok().map(u64::from);
    let number = match token.split_once('.') {
        Some((allocator, node)) => parse_half(allocator).zip(parse_half(node)).map(|(high, low)| high << 32 | low),
        None => token.parse().ok(),
    };
    number.ok_or_else(|| format!("node number `{token}` is neither an unsigned integer nor ALLOCATOR.NODE"))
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
