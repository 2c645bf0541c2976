//! One record as one line: as a template says, or as JSON.

use std::str::FromStr;

use base64::prelude::{BASE64_STANDARD, Engine};
use hawser_protocol::batch::Record;
use serde_json::{Value, json};

use super::date;

#[derive(Clone)]
pub struct Format(Vec<Piece>);

#[derive(Clone, Copy)]
enum Piece {
    Letter(char),
    Value,
    Key,
    Partition,
    Offset,
    Date,
    Headers,
}

impl FromStr for Format {
    type Err = String;

    fn from_str(template: &str) -> Result<Self, String> {
        let (mut letters, mut pieces) = (template.chars(), Vec::new());
        while let Some(letter) = letters.next() {
            pieces.push(match (letter == '%').then(|| letters.next()) {
                None => Piece::Letter(letter),
                Some(Some('v')) => Piece::Value,
                Some(Some('k')) => Piece::Key,
                Some(Some('p')) => Piece::Partition,
                Some(Some('o')) => Piece::Offset,
                Some(Some('d')) => Piece::Date,
                Some(Some('h')) => Piece::Headers,
                Some(Some('t')) => Piece::Letter('\t'),
                Some(Some('%')) => Piece::Letter('%'),
                Some(_) => return Err("after % write one of v, k, p, o, d, h, t or %".to_owned()),
            });
        }
        Ok(Self(pieces))
    }
}

impl Format {
    pub fn write(&self, as_json: bool, partition: i32, record: &Record, out: &mut Vec<u8>) {
        if as_json {
            return write_json(partition, record, out);
        }
        for piece in &self.0 {
            match *piece {
                Piece::Letter(letter) => out.extend(letter.encode_utf8(&mut [0; 4]).bytes()),
                Piece::Value => out.extend(record.value.unwrap_or_default()),
                Piece::Key => out.extend(record.key.unwrap_or_default()),
                Piece::Partition => out.extend(partition.to_string().bytes()),
                Piece::Offset => out.extend(record.offset.to_string().bytes()),
                Piece::Date => out.extend(date(record.timestamp).bytes()),
                Piece::Headers => {
                    let pairs = record.headers().into_iter();
                    let pairs = pairs.map(|(name, it)| [name, it.unwrap_or_default()].join(&b'='));
                    out.extend(pairs.collect::<Vec<_>>().join(&b','));
                }
            }
        }
        out.push(b'\n');
    }
}

fn write_json(partition: i32, record: &Record, out: &mut Vec<u8>) {
    let headers = record.headers().into_iter();
    let headers = headers.map(|(name, value)| json!([field(Some(name)), field(value)]));
    let line = json!({
        "partition": partition,
        "offset": record.offset,
        "timestamp": record.timestamp,
        "key": field(record.key),
        "value": field(record.value),
        "headers": headers.collect::<Vec<_>>(),
    });
    out.extend(line.to_string().bytes().chain([b'\n']));
}

/// Null, a string, or for bytes that are not text, `{"base64": ...}`.
fn field(bytes: Option<&[u8]>) -> Value {
    bytes.map_or(Value::Null, |bytes| match str::from_utf8(bytes) {
        Ok(text) => text.into(),
        Err(_) => json!({ "base64": BASE64_STANDARD.encode(bytes) }),
    })
}
