//! HDTN's JSON contact plans. Times are seconds; rates are bits per second, and 0 means unlimited.

use crate::file::{ParseError, PlanFile, PlanFormat, ScheduledContact, convert_to_milliseconds};
use serde::Deserialize;
use serde_with::{As, DisplayFromStr, PickFirst, Same};

#[derive(Deserialize)]
struct JsonPlan {
    contacts: Vec<JsonContact>,
}

/// HDTN reads JSON through a property tree, to which a number and its quoted form are the same.
type Number = PickFirst<(Same, DisplayFromStr)>;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct JsonContact {
    #[serde(with = "As::<Number>")]
    source: u64,
    #[serde(with = "As::<Number>")]
    dest: u64,
    #[serde(with = "As::<Number>")]
    start_time: f64,
    #[serde(with = "As::<Number>")]
    end_time: f64,
    #[serde(default, with = "As::<Option<Number>>")]
    rate_bits_per_sec: Option<f64>,
    /// The deprecated key, in Mbit/s. `rateBitsPerSec` takes precedence.
    #[serde(default, with = "As::<Option<Number>>")]
    rate: Option<f64>,
}

pub(crate) fn parse_json(text: &str) -> Result<PlanFile, ParseError> {
    let plan: JsonPlan = serde_json::from_str(text)?;
    let mut contacts = Vec::new();
    let mut warnings = Vec::new();
    for (index, contact @ JsonContact { start_time, end_time, .. }) in plan.contacts.iter().enumerate() {
        // Four of the plans that HDTN ships have such contacts.
        if end_time < start_time {
            warnings.push(format!(
                "contacts[{index}] is left out: it ends at {end_time} s, before its start at {start_time} s"
            ));
        } else {
            contacts.push(convert_contact(contact).map_err(|reason| ParseError::JsonContact { index, reason })?);
        }
    }
    Ok(PlanFile { contacts, warnings, ..PlanFile::new(PlanFormat::HdtnJson, None) })
}

fn convert_contact(contact: &JsonContact) -> Result<ScheduledContact, String> {
    let bits_per_s = (contact.rate_bits_per_sec.or(contact.rate.map(|megabits_per_s| megabits_per_s * 1e6)))
        .ok_or("missing field `rateBitsPerSec` (or the older `rate`, in Mbit/s)")?;
    ScheduledContact {
        site_index: None,
        start_ms: convert_to_milliseconds(contact.start_time)?,
        end_ms: convert_to_milliseconds(contact.end_time)?,
        sender: contact.source,
        receiver: contact.dest,
        bytes_per_s: if bits_per_s == 0.0 { f64::INFINITY } else { bits_per_s / 8.0 },
    }
    .validate_rate()
}
