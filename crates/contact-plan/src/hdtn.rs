//! HDTN's JSON contact plans. Times are seconds; rates are bits per second, and 0 means unlimited.

use crate::file::{ParseError, PlanFile, PlanFormat, ScheduledContact, convert_to_milliseconds};
use serde::Deserialize;

#[derive(Deserialize)]
struct JsonPlan {
    contacts: Vec<JsonContact>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct JsonContact {
    source: u64,
    dest: u64,
    start_time: f64,
    end_time: f64,
    rate_bits_per_sec: Option<f64>,
    /// The deprecated key, in Mbit/s. `rateBitsPerSec` takes precedence.
    rate: Option<f64>,
}

pub(crate) fn parse_json(text: &str) -> Result<PlanFile, ParseError> {
    let plan: JsonPlan = serde_json::from_str(text)?;
    let contacts = (plan.contacts.iter().enumerate())
        .map(|(index, contact)| convert_contact(contact).map_err(|reason| ParseError::JsonContact { index, reason }))
        .collect::<Result<_, _>>()?;
    Ok(PlanFile { format: PlanFormat::HdtnJson, contacts, has_unpinned_times: false })
}

fn convert_contact(contact: &JsonContact) -> Result<ScheduledContact, String> {
    let bits_per_s = (contact.rate_bits_per_sec.or(contact.rate.map(|megabits_per_s| megabits_per_s * 1e6)))
        .ok_or("missing field `rateBitsPerSec` (or the older `rate`, in Mbit/s)")?;
    ScheduledContact {
        start_ms: convert_to_milliseconds(contact.start_time)?,
        end_ms: convert_to_milliseconds(contact.end_time)?,
        sender: contact.source,
        receiver: contact.dest,
        bytes_per_s: if bits_per_s == 0.0 { f64::INFINITY } else { bits_per_s / 8.0 },
    }
    .validate()
}
