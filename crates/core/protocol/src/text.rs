//! Text that users type, or that is shown to them.

/// Escapes backslashes and the characters that are invisible, reorder text or control a terminal, as Rust does.
pub fn escape_text(text: &str) -> String {
    text.escape_debug().to_string().replace("\\'", "'").replace("\\\"", "\"")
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
        assert_eq!(quote_text(r#"a\", b = "c"#), r#""a\\\", b = \"c""#);
    }
}
