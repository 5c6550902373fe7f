//! CSV tables as spreadsheets save them.
//!
//! Columns are found by name in any order and case. Empty rows and title rows are ignored, and the delimiter is a
//! comma, a semicolon or a tab.

use csv::StringRecord;

const DELIMITERS: [u8; 3] = [b',', b';', b'\t'];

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

impl Column {
    pub fn is_present(self) -> bool {
        self.index.is_some()
    }
}

impl Table {
    /// The header is the first row with several fields of which one is among `key_columns`. Returns `None` without one.
    pub fn parse(text: &str, key_columns: &[&str]) -> Option<Self> {
        let keys: Vec<String> = key_columns.iter().map(|name| normalize_name(name)).collect();
        let is_key = |field: &str| keys.contains(&normalize_name(field));
        let find_delimiter = |line: &str| {
            let splits_key = |&byte: &u8| line.contains(byte as char) && line.split(byte as char).any(is_key);
            DELIMITERS.into_iter().filter(splits_key).max_by_key(|&byte| line.matches(byte as char).count())
        };
        let delimiter = text.lines().find_map(find_delimiter)?;
        let mut builder = csv::ReaderBuilder::new();
        builder.delimiter(delimiter).has_headers(false).flexible(true);
        let (mut rows, mut counted_offset, mut line_number) = (Vec::new(), 0, 1);
        for record in builder.from_reader(text.as_bytes()).into_records() {
            let record = record.expect("a flexible reader accepts any UTF-8 text");
            // A record's position precedes the blank lines that the reader skipped.
            let offset = record.position().map_or(0, |position| position.byte() as usize);
            let start = text.len() - text[offset..].trim_start_matches(['\r', '\n']).len();
            line_number += text[counted_offset..start].matches('\n').count();
            counted_offset = start;
            if record.iter().any(|field| !field.trim().is_empty()) {
                rows.push(Row { line_number, record, has_decimal_comma: delimiter != b',' });
            }
        }
        let header_index = rows.iter().position(|row| row.record.len() > 1 && row.record.iter().any(is_key))?;
        let mut data_rows = rows.split_off(header_index + 1);
        let header = rows.pop()?.record;
        // Concatenated files repeat their header.
        data_rows.retain(|row| row.record != header);
        Some(Self { header, title_rows: rows, rows: data_rows })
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

    /// Returns each column's name with the field of `row`.
    pub fn list_fields<'a>(&'a self, row: &'a Row) -> impl Iterator<Item = (&'a str, &'a str)> {
        self.header.iter().map(str::trim).zip(row.record.iter().map(str::trim))
    }
}

impl Row {
    pub fn get_field(&self, column: Column) -> &str {
        column.index.and_then(|index| self.record.get(index)).unwrap_or_default().trim()
    }

    /// Parses a number that may reach 1000.
    pub fn parse_number(&self, column: Column) -> Result<f64, String> {
        self.check_unambiguous(column.name, self.get_field(column))?;
        self.parse_small_number(column)
    }

    /// With a semicolon or tab as the delimiter, the locale is unknown: `1.500` and `1,500` are each 1.5 or 1500.
    pub fn check_unambiguous(&self, name: &str, field: &str) -> Result<(), String> {
        let is_digits = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit());
        if let Some((left, right)) = field.split_once(['.', ',']).filter(|_| self.has_decimal_comma)
            && (1..=3).contains(&left.len())
            && !left.starts_with('0')
            && right.len() == 3
            && is_digits(left)
            && is_digits(right)
        {
            return Err(format!("{name} `{field}` is ambiguous; write {left}{right}, or {field}0 for a fraction"));
        }
        Ok(())
    }

    /// Parses a number whose range excludes digit grouping, such as an angle. The caller checks the range.
    pub fn parse_small_number(&self, column: Column) -> Result<f64, String> {
        let field = self.get_field(column);
        let digits = field.replace('\u{2212}', "-");
        let number = if self.has_decimal_comma { digits.replace(',', ".").parse() } else { digits.parse() };
        number.map_err(|_| format!("{} `{field:.40}` is not a number without units or digit grouping", column.name))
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

/// Maps `Submit S`, `submit (s)` and `submit_s` to one name.
pub fn normalize_name(name: &str) -> String {
    name.to_lowercase().matches(char::is_alphanumeric).collect()
}

/// Parses an unsigned integer. pandas exports a column with an empty cell as floating point, so `7.0` is 7.
/// `1.000` may be a thousand, and is refused.
pub fn parse_integer<T: std::str::FromStr>(field: &str) -> Option<T> {
    field
        .parse()
        .ok()
        .or_else(|| field.parse::<f64>().ok().filter(|_| !field.ends_with(".000"))?.to_string().parse().ok())
}

/// Prefixes an apostrophe to a field that a spreadsheet would evaluate.
pub fn escape_formula(field: String) -> String {
    if field.starts_with(['=', '+', '-', '@', '\t', '\r']) { format!("'{field}") } else { field }
}
