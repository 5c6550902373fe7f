//! What an order takes from the user and the comment of a command.

use orbital_orders::{TimeArgument, parse_time};
use orbital_protocol::MAX_REASON_BYTES;

const EXECUTION_TIME_KEY: &str = "execute_at=";

/// Returns the time of the word `execute_at=TIME`. Anything that resembles that word is an error, since the command would
/// otherwise run at once.
pub(super) fn find_execution_time(comment: &str) -> Result<Option<TimeArgument>, String> {
    let lowercase = comment.to_lowercase();
    let is_attempt = |(offset, word): &(usize, &str)| {
        let rest = lowercase[offset + word.len()..].trim_start_matches([' ', '\t', '_', '-']);
        rest.strip_prefix("at").is_some_and(|rest| !rest.starts_with(char::is_alphabetic))
    };
    let attempt_count = lowercase.match_indices("execute").filter(is_attempt).count();
    match (attempt_count, comment.split_whitespace().find_map(|word| word.strip_prefix(EXECUTION_TIME_KEY))) {
        (0, _) => Ok(None),
        (1, Some(text)) => parse_time(text).map(Some).map_err(|error| format!("execute_at is {text:.40?}: {error}")),
        _ => Err("to time a command, its comment must have the word execute_at=TIME once, without spaces".to_owned()),
    }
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
        for comment in ["", "execute attitude change", "executed at noon before"] {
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
