//! Turns the bytes of a file into text, and text into an XML tree.

use super::check_depth;
use encoding_rs::{Encoding, UTF_8};
use roxmltree::Document;
use xmlparser::{ElementEnd, Token, Tokenizer};

/// roxmltree compares each attribute of an element with all earlier ones.
const MAX_ATTRIBUTE_COUNT: usize = 64;

/// Decodes an XML file in the encoding that its byte order mark or its declaration states. Line ends become LF.
pub fn decode_file(bytes: &[u8]) -> Result<String, String> {
    let declared = match Tokenizer::from(String::from_utf8_lossy(bytes).trim_start()).next() {
        Some(Ok(Token::Declaration { encoding: Some(label), .. })) => {
            Encoding::for_label(label.as_bytes()).ok_or_else(|| format!("the encoding {label:?} is unknown"))?
        }
        _ => UTF_8,
    };
    // `output_encoding` maps UTF-16 to UTF-8, because a declaration that reads as ASCII is not in UTF-16.
    let (text, encoding, has_errors) = declared.output_encoding().decode(bytes);
    if has_errors {
        return Err(format!("the file is not valid {} text", encoding.name()));
    }
    Ok(text.replace("\r\n", "\n").replace('\r', "\n"))
}

/// The depth is checked first, because roxmltree recurses for each level.
pub fn parse_document(text: &str) -> Result<Document<'_>, String> {
    let text = text.trim_start();
    let mut depth = 0usize;
    let mut attribute_count = 0;
    for token in Tokenizer::from(text) {
        match token.map_err(|error| error.to_string())? {
            Token::ElementEnd { end: ElementEnd::Open, .. } => depth += 1,
            Token::ElementEnd { end: ElementEnd::Close(..), .. } => depth = depth.saturating_sub(1),
            Token::ElementStart { .. } => attribute_count = 0,
            Token::Attribute { .. } if attribute_count == MAX_ATTRIBUTE_COUNT => {
                return Err(format!("an element has more than {MAX_ATTRIBUTE_COUNT} attributes"));
            }
            Token::Attribute { .. } => attribute_count += 1,
            _ => {}
        }
        check_depth(depth)?;
    }
    Document::parse(text).map_err(|error| error.to_string())
}
