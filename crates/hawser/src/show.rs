//! Tables, sizes, lists and records, as people read them.

mod record;

use std::fmt::Display;
use std::time::{Duration, UNIX_EPOCH};

use comfy_table::{Table, presets};
use hawser_model::Timestamp;
use hawser_model::text::escape_line;
use hawser_protocol::peer::admin::{MoveStatus, Place, PlannedMove};
use indicatif::{DecimalBytes, HumanDuration};

pub use self::record::Format;

pub fn table<const N: usize>(
    headings: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows = rows.into_iter().map(|row| row.map(|cell| escape_line(&cell)));
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(headings).add_rows(rows);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt() + "\n"
}

pub fn bytes(count: u64) -> String {
    DecimalBytes(count).to_string()
}

pub fn rate(bytes_per_second: u64) -> String {
    format!("{}/s", bytes(bytes_per_second))
}

/// Such as `1 topic` or `2 topics`.
pub fn count(number: impl Display, noun: &str) -> String {
    let number = number.to_string();
    format!("{number} {noun}{}", if number == "1" { "" } else { "s" })
}

/// Such as `850ms` or `2h 5m 3s`.
pub fn milliseconds(count: u64) -> String {
    let rounded = if count < 1000 { count } else { count - count % 1000 };
    humantime::format_duration(Duration::from_millis(rounded)).to_string()
}

pub fn date(time: Timestamp) -> String {
    /// The last that RFC 3339 can write, in the year 9999.
    const LATEST_MS: u64 = 253_402_300_799_999;
    match u64::try_from(time.get()) {
        Ok(ms @ ..=LATEST_MS) => {
            humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(ms)).to_string()
        }
        _ => time.to_string(),
    }
}

pub fn list(items: impl IntoIterator<Item = impl Display>) -> String {
    let items: Vec<_> = items.into_iter().map(|item| item.to_string()).collect();
    if items.is_empty() { "-".to_owned() } else { items.join(", ") }
}

pub fn partition(planned: &PlannedMove) -> String {
    format!("{}-{}", planned.topic, planned.partition)
}

pub fn route(planned: &PlannedMove) -> String {
    let brokers = |places: &[Place]| list(places.iter().map(|place| place.broker));
    match (brokers(&planned.leaving), brokers(&planned.joining)) {
        (from, to) if from == to => format!("between disks of {from}"),
        (from, to) => format!("{from} -> {to}"),
    }
}

pub fn pace(moving: &MoveStatus) -> String {
    let pace = match (&moving.stalled, moving.eta_seconds.map(Duration::from_secs)) {
        (Some(reason), _) => return format!("stalled: {reason}"),
        (None, Some(eta)) => {
            format!("{}/s, {} left", bytes(moving.bytes_per_second), HumanDuration(eta))
        }
        (None, None) if moving.done_bytes == 0 => "starting".to_owned(),
        (None, None) => "waiting".to_owned(),
    };
    moving.limited_by.iter().fold(pace, |pace, limit| format!("{pace}, limited by {limit}"))
}
