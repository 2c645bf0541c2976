//! A record's key, value and headers, as the console shows them.
//!
//! # Invariant
//!
//! No text looks like other bytes. A field is a plain string only if it is all printable text. Any
//! other is a list of parts, alternately text and escapes, which the page draws differently.

use hawser_model::text::escape_lines;
use hawser_protocol::batch::Record;
use serde_json::{Value, json};

/// How much of a record is shown.
#[derive(Clone, Copy)]
pub struct Room {
    field_bytes: usize,
    headers: usize,
    /// For all the fields together, so that no record swells beyond an answer.
    record_bytes: usize,
}

impl Room {
    pub const IN_A_LIST: Self = Self { field_bytes: 2048, headers: 16, record_bytes: usize::MAX };
    pub const ALONE: Self = Self { field_bytes: 2 << 20, headers: 1000, record_bytes: 2 << 20 };

    pub fn show(mut self, record: &Record) -> Value {
        let key = record.key.map(|it| self.field(it));
        let value = record.value.map(|it| self.field(it));
        let mut all = record.headers().into_iter();
        let headers = all
            .by_ref()
            .take(self.headers)
            .map(|(name, value)| [Some(name), value].map(|bytes| bytes.map(|it| self.field(it))));
        let (headers, Record { offset, timestamp, .. }) = (Vec::from_iter(headers), record);
        json!({
            "offset": offset, "timestamp": timestamp, "key": key, "value": value,
            "headers": headers, "more_headers": all.count(),
        })
    }

    /// A field that is cut also has its whole size, as `bytes`.
    fn field(&mut self, bytes: &[u8]) -> Value {
        let most = self.field_bytes.min(self.record_bytes);
        let (mut parts, mut shown) = (vec![String::new()], 0);
        for (size, escape, text) in characters(bytes) {
            if shown + size > most {
                break;
            }
            shown += size;
            if escape != (parts.len() % 2 == 0) {
                parts.push(String::new());
            }
            parts.last_mut().expect("it starts with one").push_str(&text);
        }
        self.record_bytes -= shown;
        match (shown < bytes.len()).then_some(bytes.len()) {
            None if parts.len() == 1 => json!(parts[0]),
            size => json!({ "parts": parts, "bytes": size }),
        }
    }
}

/// Each character or stray byte: its size, whether it is escaped, and how it is written.
fn characters(bytes: &[u8]) -> impl Iterator<Item = (usize, bool, String)> {
    bytes.utf8_chunks().flat_map(|chunk| {
        let text = chunk.valid().matches(|_| true).map(|character| {
            let written = escape_lines(character);
            (character.len(), written != character, written)
        });
        text.chain(chunk.invalid().iter().map(|byte| (1, true, format!("\\x{byte:02x}"))))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn field(bytes: &[u8]) -> Value {
        Room { field_bytes: 8, ..Room::IN_A_LIST }.field(bytes)
    }

    #[test]
    fn stray_bytes_never_look_like_text_and_spoil_none_around_them() {
        assert_eq!(field(br"\xff"), json!(r"\xff"));
        assert_eq!(field(b"\xff\0"), json!({ "parts": ["", r"\xff\u0000"], "bytes": null }));
        assert_eq!(field(b"\xc3\xa9\xffa"), json!({ "parts": ["é", r"\xff", "a"], "bytes": null }));
    }

    #[test]
    fn a_long_field_is_cut_between_characters_and_gives_its_size() {
        assert_eq!(field("aéééé".as_bytes()), json!({ "parts": ["aééé"], "bytes": 9 }));
    }
}
