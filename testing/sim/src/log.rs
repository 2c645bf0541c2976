//! Prints what the simulator and the nodes log, under the simulated time and the running node.

use std::cell::Cell;
use std::fmt::{self, Write};

use hawser_model::NodeId;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::{FmtContext, FormatEvent, FormatFields};
use tracing_subscriber::registry::LookupSpan;

use crate::agenda::Time;

thread_local! {
    static SCENE: Cell<(Time, Option<NodeId>)> = const { Cell::new((Time::ZERO, None)) };
}

pub fn set_scene(now: Time, node: Option<NodeId>) {
    SCENE.set((now, node));
}

/// The time and the node, as they head each line.
pub fn scene() -> String {
    let (now, node) = SCENE.get();
    let node = node.map_or(String::new(), |node| format!("node {node}"));
    format!("{:10.6}s {node:9}", now.as_secs_f64())
}

/// `INFO` tells of faults and metadata, `DEBUG` of every message, request and disk command.
pub fn print(level: Level) {
    let subscriber = tracing_subscriber::fmt().with_max_level(level).with_test_writer();
    // Another story of this process may have been first.
    let _ = subscriber.event_format(Line).try_init();
}

struct Line;

impl<S, N> FormatEvent<S, N> for Line
where
    S: Subscriber + for<'a> LookupSpan<'a>,
    N: for<'a> FormatFields<'a> + 'static,
{
    fn format_event(
        &self,
        context: &FmtContext<'_, S, N>,
        mut writer: Writer<'_>,
        event: &Event<'_>,
    ) -> fmt::Result {
        let mut fields = String::new();
        context.format_fields(Writer::new(&mut fields), event)?;
        write!(writer, "{} ", scene())?;
        write_without_bytes(&mut writer, &fields)?;
        writeln!(writer)
    }
}

/// Leaves out byte strings, which are long and say little.
fn write_without_bytes(out: &mut impl Write, mut text: &str) -> fmt::Result {
    while let Some((before, bytes)) = text.split_once(" b\"") {
        let mut escaped = false;
        let end = bytes.find(|letter| {
            let is_end = letter == '"' && !escaped;
            escaped = letter == '\\' && !escaped;
            is_end
        });
        write!(out, "{before} ..")?;
        text = end.map_or("", |end| &bytes[end + 1..]);
    }
    out.write_str(text)
}
