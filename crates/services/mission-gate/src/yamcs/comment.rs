//! What an order takes from the user and the comment of a command.

use orbital_orders::{TimeArgument, parse_time};
use orbital_protocol::MAX_REASON_BYTES;

const EXECUTION_TIME_KEY: &str = "execute_at=";
/// Covers one transposition, or two other typing errors.
const MAX_KEY_DISTANCE: usize = 2;

/// Returns the time of the word `execute_at=TIME`. Anything that resembles that word is an error, since the command would
/// otherwise run at once.
pub(super) fn find_execution_time(comment: &str) -> Result<Option<TimeArgument>, String> {
    let lowercase = comment.to_lowercase();
    let is_attempt = |(offset, word): &(usize, &str)| {
        let rest = lowercase[offset + word.len()..].trim_start_matches([' ', '\t', '_', '-']);
        rest.strip_prefix("at").is_some_and(|rest| !rest.starts_with(char::is_alphabetic))
    };
    let other_words = Vec::from_iter(comment.split_whitespace().filter(|word| !word.starts_with(EXECUTION_TIME_KEY)));
    if has_misspelled_time(&other_words.join(" ")) {
        return Err(
            "its comment resembles execute_at=TIME; write that word, and no other `+DURATION` or `=TIME`".to_owned()
        );
    }
    let next_word = comment.split_whitespace().skip_while(|word| !word.starts_with(EXECUTION_TIME_KEY)).nth(1);
    if let Some(word) = next_word.filter(|word| word.starts_with(|character: char| character.is_ascii_digit())) {
        return Err(format!(
            "{word:.40?} may continue execute_at; write the time without spaces, and no number after it"
        ));
    }
    let attempt_count = lowercase.match_indices("execute").filter(is_attempt).count();
    match (attempt_count, comment.split_whitespace().find_map(|word| word.strip_prefix(EXECUTION_TIME_KEY))) {
        (0, _) => Ok(None),
        (1, Some(text)) => parse_time(text).map(Some).map_err(|error| format!("execute_at is {text:.40?}: {error}")),
        _ => Err("to time a command, its comment must have the word execute_at=TIME once, without spaces".to_owned()),
    }
}

/// Returns whether `text` has a relative time, assigns a time to any key, or has something like the key before a time or `=`.
fn has_misspelled_time(text: &str) -> bool {
    text.char_indices().any(|(offset, character)| {
        let (before, rest) = text.split_at(offset);
        let value = rest.split_whitespace().next().unwrap_or_default().trim_end_matches(|c: char| !c.is_alphanumeric());
        let is_value_start = character == '+' || (character.is_ascii_digit() && !before.ends_with(char::is_numeric));
        let is_time = is_value_start && value.contains(['+', ':']) && parse_time(value).is_ok();
        (is_time && (character == '+' || before.trim_end().ends_with('=')))
            || ((is_time || character == '=') && ends_with_key(before))
    })
}

/// Returns whether the last words of `text` are within `MAX_KEY_DISTANCE` of the key in their letters, or are a
/// synonym of it.
fn ends_with_key(text: &str) -> bool {
    let mut letters = String::new();
    text.rsplit(|character: char| !character.is_alphabetic()).filter(|word| !word.is_empty()).take(3).any(|word| {
        letters.insert_str(0, &word.to_lowercase());
        compute_edit_distance(letters.as_bytes(), b"executeat") <= MAX_KEY_DISTANCE
            || (letters.starts_with("exec") && ["at", "time", "after"].iter().any(|suffix| letters.ends_with(suffix)))
            || letters == "runat"
    })
}

fn compute_edit_distance(left: &[u8], right: &[u8]) -> usize {
    let mut row = Vec::from_iter(0..=right.len());
    for (left_index, left_byte) in left.iter().enumerate() {
        let mut diagonal = std::mem::replace(&mut row[0], left_index + 1);
        for (index, right_byte) in right.iter().enumerate() {
            let distance = (diagonal + usize::from(left_byte != right_byte)).min(row[index].min(row[index + 1]) + 1);
            diagonal = std::mem::replace(&mut row[index + 1], distance);
        }
    }
    row[right.len()]
}

pub(super) fn format_reason(username: Option<&str>, comment: Option<&str>) -> String {
    let comment = comment.map(str::trim).filter(|comment| !comment.is_empty());
    let suffix = comment.map(|comment| format!(": {comment}")).unwrap_or_default();
    truncate_reason(format!("Yamcs user {}{suffix}", username.unwrap_or("unknown")))
}

fn truncate_reason(mut reason: String) -> String {
    if reason.len() > MAX_REASON_BYTES {
        reason.truncate(reason.floor_char_boundary(MAX_REASON_BYTES - '…'.len_utf8()));
        reason.push('…');
    }
    reason
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuse_every_misspelled_execution_time() {
        for comment in ["", "execute attitude change", "executed at noon before", "duration=12 gain=+5 at 12:00"] {
            assert!(matches!(find_execution_time(comment), Ok(None)), "{comment}");
        }
        for comment in ["execute_at=+2h", "avoidance\r\nexecute_at=2031-05-04T12:00:00Z checked"] {
            assert!(matches!(find_execution_time(comment), Ok(Some(_))), "{comment}");
        }
        for comment in [
            "execute at 12:00",
            "Execute_At=+2h",
            "executeAt=+2h",
            "execute_at = +2h",
            "--execute-at +2h",
            "execute_at=2031-05-04T12:00:00",
            "execute_at=+1h execute_at=+2h",
            "excute_at=+12h",
            "exectue_at=noon",
            "execute_ta=+12h",
            "execute_att = +12h",
            "execute.at=+12h",
            "exeucte at +12h",
            "excute_at:2031-05-04T12:00:00Z,",
            "exec_at=12h",
            "execute after +12h",
            "run_at=2031-05-04T12:00:00Z",
            "execute_at=+1h at=+2h",
            "execute_at=+1h 30min",
            "execute_time=12h",
            "exec_time=2031-05-04 12:00:00Z",
            "run_at=2031-05-04T12:00:00",
        ] {
            assert!(find_execution_time(comment).is_err(), "{comment}");
        }
    }

    #[test]
    fn truncate_long_comment_at_a_character() {
        let reason = format_reason(Some("ada"), Some(&"é".repeat(200)));
        assert!(reason.starts_with("Yamcs user ada: é") && reason.ends_with("é…") && reason.len() <= MAX_REASON_BYTES);
    }
}
