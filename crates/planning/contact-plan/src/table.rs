//! CSV tables as spreadsheets save them.
//!
//! Columns are found by name in any order and case. Empty rows and title rows are ignored, and the delimiter is a
//! comma, a semicolon or a tab.

use csv::StringRecord;
use std::io::Read;

const DELIMITERS: [u8; 3] = [b',', b';', b'\t'];
/// Word processors replace the hyphen of a negative number with this.
pub const MINUS_SIGN: char = '\u{2212}';
const LINE_ENDS: [char; 2] = ['\r', '\n'];

pub struct Table {
    header: StringRecord,
    /// The rows above the header: titles, unless the whole sheet was sorted.
    pub title_rows: Vec<Row>,
    pub rows: Vec<Row>,
}

pub struct Row {
    pub line_number: usize,
    record: StringRecord,
    has_decimal_comma: bool,
}

/// A column that may be absent, in which case all its fields are empty.
#[derive(Clone, Copy, Debug)]
pub struct Column {
    pub name: &'static str,
    index: Option<usize>,
}

/// Describes columns that must not be ignored, because they may change the meaning of a row.
pub struct Qualifier {
    /// The column's name has one of these words.
    pub words: &'static [&'static str],
    /// The values that change nothing, in the form of [`normalize_name`].
    pub neutral_values: &'static [&'static str],
    pub remedy: &'static str,
}

impl Column {
    pub fn is_present(self) -> bool {
        self.index.is_some()
    }
}

impl Table {
    /// The header is the first row with several fields of which one is among `key_columns`. Returns `None` without one.
    pub fn parse(text: &str, key_columns: &[&str]) -> Result<Option<Self>, String> {
        let keys: Vec<String> = key_columns.iter().map(|name| normalize_name(name)).collect();
        let is_key = |field: &str| keys.contains(&normalize_name(field));
        let find_delimiter = |line: &str| {
            let splits_key = |&byte: &u8| line.contains(byte as char) && line.split(byte as char).any(is_key);
            DELIMITERS.into_iter().filter(splits_key).max_by_key(|&byte| line.matches(byte as char).count())
        };
        let text = text.trim_start_matches('\u{feff}');
        let Some(delimiter) = text.split(LINE_ENDS).find_map(find_delimiter) else { return Ok(None) };
        let mut rows = split_rows(text, delimiter)?;
        let header_index = rows.iter().position(|row| row.record.len() > 1 && row.record.iter().any(is_key));
        let Some(header_index) = header_index else { return Ok(None) };
        let mut data_rows = rows.split_off(header_index + 1);
        let header = rows.swap_remove(header_index).record;
        // Concatenated files repeat their header.
        data_rows.retain(|row| row.record != header);
        Ok(Some(Self { header, title_rows: rows, rows: data_rows }))
    }

    /// Returns the column with the first of `names` that the header has. Messages call it by `names[0]`.
    pub fn find_column(&self, names: &[&'static str]) -> Result<Column, String> {
        for name in names {
            let key = normalize_name(name);
            let mut indexes = (0..self.header.len()).filter(|&index| normalize_name(&self.header[index]) == key);
            match (indexes.next(), indexes.next()) {
                (Some(_), Some(_)) => return Err(format!("the header has more than one column {name}")),
                (index @ Some(_), None) => return Ok(Column { name: names[0], index }),
                _ => {}
            }
        }
        Ok(Column { name: names[0], index: None })
    }

    pub fn require_column(&self, names: &[&'static str]) -> Result<Column, String> {
        let column = self.find_column(names)?;
        if column.is_present() { Ok(column) } else { Err(format!("the header has no column {}", column.name)) }
    }

    /// Refuses a column that is not among `read_columns` and matches one of `qualifiers`.
    pub fn reject_qualifiers(&self, read_columns: &[Column], qualifiers: &[Qualifier]) -> Result<(), String> {
        let is_read = |index| read_columns.iter().any(|column| column.index == Some(index));
        for (index, name) in self.header.iter().enumerate().filter(|(index, _)| !is_read(*index)) {
            let words = split_words(name);
            let has_word = |qualifier: &&Qualifier| words.iter().any(|word| qualifier.words.contains(&word.as_str()));
            let Some(Qualifier { neutral_values, remedy, .. }) = qualifiers.iter().find(has_word) else { continue };
            for row in &self.rows {
                let field = row.record.get(index).unwrap_or_default().trim();
                if !field.is_empty() && !neutral_values.contains(&normalize_name(field).as_str()) {
                    let line_number = row.line_number;
                    return Err(format!(
                        "line {line_number}: the column `{name:.40}` has `{field:.40}`, but is not read; {remedy}"
                    ));
                }
            }
        }
        Ok(())
    }

    /// Parses every row below the header. An error names its line.
    pub fn parse_rows<T>(&self, parse_row: impl Fn(&Row) -> Result<T, String>) -> Result<Vec<T>, String> {
        if let Some(row) = self.title_rows.iter().find(|row| parse_row(row).is_ok()) {
            return Err(format!("line {}: a row precedes the header; move the header above all rows", row.line_number));
        }
        let parse_checked_row = |row: &Row| {
            if row.record.iter().skip(self.header.len()).any(|field| !field.trim().is_empty()) {
                return Err(format!("the row has {} fields, and the header {}", row.record.len(), self.header.len()));
            }
            parse_row(row)
        };
        (self.rows.iter())
            .map(|row| parse_checked_row(row).map_err(|reason| format!("line {}: {reason}", row.line_number)))
            .collect()
    }

    /// Lists the names of the columns that are empty in every row.
    pub fn list_empty_columns(&self) -> impl Iterator<Item = &str> {
        let is_empty = |index| self.rows.iter().all(|row| row.record.get(index).unwrap_or_default().trim().is_empty());
        self.header.iter().enumerate().filter(move |(index, _)| is_empty(*index)).map(|(_, name)| name)
    }

    /// Returns each column's name with the field of `row`.
    pub fn list_fields<'a>(&'a self, row: &'a Row) -> impl Iterator<Item = (&'a str, &'a str)> {
        self.header.iter().map(str::trim).zip(row.list_fields())
    }
}

/// Returns the rows that are not empty.
fn split_rows(text: &str, delimiter: u8) -> Result<Vec<Row>, String> {
    // With a final line end, an unclosed quote always gives a field of several lines.
    let input = text.as_bytes().chain(&b"\n"[..]);
    let mut reader =
        csv::ReaderBuilder::new().delimiter(delimiter).has_headers(false).flexible(true).from_reader(input);
    let mut rows = Vec::new();
    let mut record = StringRecord::new();
    let mut previous_start = 0;
    let mut previous_end = 0;
    let mut line_number = 1;
    while reader.read_record(&mut record).expect("a flexible reader accepts any UTF-8 text") {
        let start = text.len() - text[previous_end..].trim_start_matches(LINE_ENDS).len();
        let end = text.len().min(reader.position().byte() as usize);
        line_number += text[previous_start..start].matches('\n').count();
        check_quotes(&record, &text[start..end], delimiter)
            .map_err(|reason| format!("line {line_number}: {reason}"))?;
        if record.iter().any(|field| !field.trim().is_empty()) {
            rows.push(Row { line_number, record: record.iter().collect(), has_decimal_comma: delimiter != b',' });
        }
        previous_start = start;
        previous_end = end;
    }
    Ok(rows)
}

/// The `csv` crate reports no stray quote, and reads the rows up to the next quote into one field.
fn check_quotes(record: &StringRecord, source: &str, delimiter: u8) -> Result<(), &'static str> {
    for field in record.iter().filter(|field| field.contains(LINE_ENDS)) {
        if !source.contains(&format!("\"{}\"", field.replace('"', "\"\""))) {
            return Err("a quote is not closed");
        }
        let is_row = |line: &str| line.split(delimiter as char).count() >= record.len().max(2);
        if field.split(LINE_ENDS).skip(1).any(is_row) {
            return Err("a quoted field includes a later line that looks like a row; close the quote on this line");
        }
    }
    Ok(())
}

impl Row {
    pub fn list_fields(&self) -> impl Iterator<Item = &str> {
        self.record.iter().map(str::trim)
    }

    pub fn get_field(&self, column: Column) -> &str {
        column.index.and_then(|index| self.record.get(index)).unwrap_or_default().trim()
    }

    pub fn parse_number(&self, column: Column) -> Result<f64, String> {
        let field = self.get_field(column);
        self.check_unambiguous(column.name, field)?;
        let number = self.normalize_number(field).parse();
        number.map_err(|_| format!("{} `{field:.40}` is not a number without units or digit grouping", column.name))
    }

    /// With a semicolon or tab as the delimiter, the locale is unknown: `1.500` and `1,500` are each 1.5 or 1500.
    pub fn check_unambiguous(&self, name: &str, field: &str) -> Result<(), String> {
        let is_digits = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit());
        if self.has_decimal_comma
            && let Some((left, right)) = field.split_once(['.', ','])
            && let magnitude = left.trim_start_matches(['+', '-', MINUS_SIGN])
            && (1..=3).contains(&magnitude.len())
            && !magnitude.starts_with('0')
            && right.len() == 3
            && is_digits(magnitude)
            && is_digits(right)
        {
            return Err(format!("{name} `{field}` is ambiguous; write {left}{right}, or {field}0 for a fraction"));
        }
        Ok(())
    }

    /// Returns `field` with a decimal point and an ASCII sign.
    pub fn normalize_number(&self, field: &str) -> String {
        let digits = field.replace(MINUS_SIGN, "-");
        if self.has_decimal_comma { digits.replace(',', ".") } else { digits }
    }
}

/// Writes CSV to memory.
pub struct TableWriter(csv::Writer<Vec<u8>>);

impl Default for TableWriter {
    fn default() -> Self {
        Self(csv::Writer::from_writer(Vec::new()))
    }
}

impl TableWriter {
    /// Every row must have the same number of fields.
    pub fn write_row(&mut self, fields: impl IntoIterator<Item = impl AsRef<str> + AsRef<[u8]>>) {
        self.0.write_record(fields).expect("every row has the same number of fields");
    }

    pub fn into_text(self) -> String {
        String::from_utf8(self.0.into_inner().expect("writing to memory does not fail")).expect("all fields are UTF-8")
    }
}

/// Maps `Submit S`, `submit (s)` and `submit_s` to one name. Symbols of units become words, so that none is lost.
pub fn normalize_name(name: &str) -> String {
    let name = name.to_lowercase().replace(['°', 'º'], "deg").replace('%', "percent").replace('/', "per");
    name.matches(char::is_alphanumeric).collect()
}

/// Splits `Delta V (m/s)` or `angle [°]` into the name and the unit.
pub fn split_unit(name: &str) -> (&str, Option<&str>) {
    match name.strip_suffix([')', ']']).and_then(|text| text.split_once(['(', '['])) {
        Some((name, unit)) => (name.trim_end(), Some(unit.trim())),
        None => (name, None),
    }
}

/// Splits `contactStatus` and `Contact status` into lowercase words.
fn split_words(name: &str) -> Vec<String> {
    let letters = Vec::from_iter(name.chars());
    let is_one_word = |left: &char, right: &char| {
        left.is_alphabetic() && right.is_alphabetic() && !(left.is_lowercase() && right.is_uppercase())
    };
    letters.chunk_by(is_one_word).map(|word| String::from_iter(word).to_lowercase()).collect()
}

/// Parses a flag. An empty field is false.
pub fn parse_flag(name: &str, field: &str) -> Result<bool, String> {
    match field.to_lowercase().as_str() {
        "" | "false" | "no" | "n" | "0" | "0.0" => Ok(false),
        "true" | "yes" | "y" | "x" | "1" | "1.0" => Ok(true),
        _ => Err(format!("{name} `{field:.40}` is neither true nor false")),
    }
}

/// Parses an unsigned integer. pandas exports a column with an empty cell as floating point, so `7.0` is 7.
/// `1.000` may be a thousand, and is refused.
pub fn parse_integer<T: std::str::FromStr>(field: &str) -> Option<T> {
    match field.parse() {
        Ok(integer) => Some(integer),
        Err(_) if field.ends_with(".000") => None,
        Err(_) => field.parse::<f64>().ok()?.to_string().parse().ok(),
    }
}

/// Prefixes an apostrophe to a field that a spreadsheet would evaluate.
pub fn escape_formula(field: String) -> String {
    if field.starts_with(['=', '+', '-', '@', '\t', '\r']) { format!("'{field}") } else { field }
}
