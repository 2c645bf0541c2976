//! Follows some moves until they are done. Stopping the command does not stop them.

use std::time::{Duration, Instant};

use anyhow::Result;
use hawser_model::text::escape_line;
use hawser_protocol::peer::admin::{MoveStatus, Status};
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;

use crate::remote::Target;
use crate::show;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How often a line is printed where there is no terminal to draw a bar on.
const LINE_INTERVAL: Duration = Duration::from_secs(5);

/// Once the moves `have_ended`, it says that they are done only if `confirm` succeeds.
pub fn follow(
    target: &Target,
    is_ours: impl Fn(&MoveStatus) -> bool,
    have_ended: impl Fn(&Status) -> bool,
    confirm: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let style = ProgressStyle::with_template("{bar:30} {wide_msg}").expect("the template is valid");
    let bar =
        if target.json { ProgressBar::hidden() } else { ProgressBar::new(1).with_style(style) };
    let (began, mut last_line) = (Instant::now(), Instant::now());
    loop {
        match target.status() {
            Ok(status) if have_ended(&status) => break,
            Ok(status) => {
                let ours: Vec<_> = status.moves.iter().filter(|it| is_ours(it)).collect();
                draw(&bar, &ours, status.move_obstacles.first());
                if target.json {
                    println!("{}", json!({ "moves": ours }));
                }
            }
            Err(error) => bar.set_message(escape_line(&format!("waiting: {error:#}"))),
        }
        if bar.is_hidden() && !target.json && last_line.elapsed() >= LINE_INTERVAL {
            last_line = Instant::now();
            eprintln!("{}", bar.message());
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    bar.finish_and_clear();
    confirm()?;
    let seconds = began.elapsed().as_secs_f64();
    target.print(&json!({ "done": true, "seconds": seconds }), |_| {
        format!("Done in {seconds:.1} s.")
    });
    Ok(())
}

fn draw(bar: &ProgressBar, moves: &[&MoveStatus], obstacle: Option<&String>) {
    let done: u64 = moves.iter().map(|it| it.done_bytes).sum();
    let total = done + moves.iter().map(|it| it.remaining_bytes).sum::<u64>();
    bar.set_length(total.max(1));
    bar.set_position(done);
    let slowest = moves.iter().max_by_key(|it| (it.stalled.is_some(), it.eta_seconds));
    bar.set_message(match slowest {
        None => obstacle.map_or_else(
            || "waiting for other moves to end; see `hawser status`".to_owned(),
            |it| escape_line(it),
        ),
        Some(slowest) => format!(
            "{} of {} in {}; {}: {}",
            show::bytes(done),
            show::bytes(total),
            show::count(moves.len(), "move"),
            show::partition(&slowest.plan),
            show::pace(slowest),
        ),
    });
}
