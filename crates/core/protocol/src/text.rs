//! Text that users type, or that is shown to them.

use std::ops::RangeInclusive;

/// Unicode's `Default_Ignorable_Code_Point`, and the blank Braille pattern. Rust takes some of them for printable.
const INVISIBLE_CHARACTERS: [RangeInclusive<char>; 18] = [
    '\u{ad}'..='\u{ad}',
    '\u{34f}'..='\u{34f}',
    '\u{61c}'..='\u{61c}',
    '\u{115f}'..='\u{1160}',
    '\u{17b4}'..='\u{17b5}',
    '\u{180b}'..='\u{180f}',
    '\u{200b}'..='\u{200f}',
    '\u{202a}'..='\u{202e}',
    '\u{2060}'..='\u{206f}',
    '\u{2800}'..='\u{2800}',
    '\u{3164}'..='\u{3164}',
    '\u{fe00}'..='\u{fe0f}',
    '\u{feff}'..='\u{feff}',
    '\u{ffa0}'..='\u{ffa0}',
    '\u{fff0}'..='\u{fff8}',
    '\u{1bca0}'..='\u{1bca3}',
    '\u{1d173}'..='\u{1d17a}',
    '\u{e0000}'..='\u{e0fff}',
];

/// Escapes backslashes and the characters that are invisible, reorder text or control a terminal, in Rust's notation.
pub fn escape_text(text: &str) -> String {
    let mut escaped = String::new();
    for character in text.escape_debug() {
        if INVISIBLE_CHARACTERS.iter().any(|range| range.contains(&character)) {
            escaped.extend(character.escape_unicode());
        } else {
            escaped.push(character);
        }
    }
    escaped.replace("\\'", "'").replace("\\\"", "\"")
}

/// Like [`escape_text`], within quotation marks that the text cannot close.
pub fn quote_text(text: &str) -> String {
    format!("\"{}\"", escape_text(text).replace('"', "\\\""))
}

/// Parses hexadecimal bytes. Spaces, colons and commas may separate groups of whole bytes, each with or without `0x`.
pub fn parse_hex_bytes(text: &str) -> Result<Box<[u8]>, String> {
    let mut bytes = Vec::new();
    for group in text.split(|character: char| character.is_whitespace() || ":,".contains(character)) {
        let digits = group.strip_prefix("0x").or_else(|| group.strip_prefix("0X")).unwrap_or(group);
        bytes.extend(
            hex::decode(digits).map_err(|error| format!("expected hexadecimal bytes in `{group:.20}`: {error}"))?,
        );
    }
    Ok(bytes.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escape_only_characters_that_hide_or_reorder_text() {
        assert_eq!(escape_text("Δv \"1\" it's 軌道"), "Δv \"1\" it's 軌道");
        assert_eq!(escape_text("a\n\x1b[2J\u{202e}\u{200b}\u{9b}\\n"), r"a\n\u{1b}[2J\u{202e}\u{200b}\u{9b}\\n");
        assert_eq!(escape_text("e\u{301}"), "e\u{301}");
        for code in [0x34f, 0x115f, 0x17b4, 0x180b, 0x2800, 0x3164, 0xfe0f, 0xffa0, 0xe0100] {
            assert_eq!(escape_text(&format!("a{}b", char::from_u32(code).unwrap())), format!("a\\u{{{code:x}}}b"));
        }
        assert_eq!(quote_text(r#"a\", b = "c"#), r#""a\\\", b = \"c""#);
    }
}
