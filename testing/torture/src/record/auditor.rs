//! Puts the same questions to every broker, leader or not, and notes whatever they dare to answer.
//!
//! A paused broker finds a fresh question waiting when it wakes, and one that is cut off from its
//! peers is asked throughout. So a deposed leader gets every chance to give a stale answer.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::Result;
use kafka_protocol::ResponseError;

use super::served::{EARLIEST_OFFSET, Isolation, LATEST_OFFSET, fetch, list_offsets};
use super::{Site, topics};
use crate::history::{Event, Moment, Partition};
use crate::wire::Connection;

pub const INTERVAL: Duration = Duration::from_millis(100);
/// Shorter than an fsync on a busy disk, so that a start that is named before it is durable is
/// seen.
const START_INTERVAL: Duration = Duration::from_millis(20);
/// Short, so that the question that waits for a paused broker is never an old one.
pub const FRESHNESS: Duration = Duration::from_millis(700);

pub(super) async fn watch_leaders(site: Site, address: String) {
    let mut noted = HashSet::new();
    let watch = site.survey.clone().keep_asking(address, move |view| {
        for (partition, placement) in &view.placements {
            let Some(broker) = placement.leader else { continue };
            if noted.insert((partition.clone(), placement.epoch, broker)) {
                let partition = partition.clone();
                site.pen.write(Event::Leader { partition, epoch: placement.epoch, broker });
            }
        }
    });
    watch.await;
}

pub(super) async fn question(site: Site, broker: i32, address: String) {
    let ends = async {
        let mut connection = site.survey.connect(&address).with_patience(FRESHNESS);
        while !site.is_stopping() {
            let _ = ask_for_ends(&site, broker, &mut connection).await;
            tokio::time::sleep(INTERVAL).await;
        }
    };
    let reads = async {
        let mut connection = site.survey.connect(&address).with_patience(FRESHNESS);
        while !site.is_stopping() {
            let _ = read_at_the_ends(&site, broker, &mut connection).await;
            tokio::time::sleep(INTERVAL).await;
        }
    };
    let starts = async {
        let mut connection = site.survey.connect(&address).with_patience(FRESHNESS);
        while !site.is_stopping() {
            let _ = ask_for_starts(&site, broker, &mut connection).await;
            tokio::time::sleep(START_INTERVAL).await;
        }
    };
    tokio::join!(starts, ends, reads);
}

/// Most answers repeat the greatest start so far. Those say nothing new, and are left out.
async fn ask_for_starts(site: &Site, broker: i32, connection: &mut Connection) -> Result<()> {
    let partitions: Vec<Partition> = topics::all(&site.load).collect();
    let asked = Moment::now();
    let answers =
        list_offsets(connection, &partitions, EARLIEST_OFFSET, Isolation::Uncommitted).await?;
    for (partition, answer) in answers {
        if let Ok(offset) = answer
            && offset != site.pen.progress(|progress| progress.start(&partition))
        {
            site.pen.write(Event::StartOffset { asked, broker, partition, offset });
        }
    }
    Ok(())
}

async fn ask_for_ends(site: &Site, broker: i32, connection: &mut Connection) -> Result<()> {
    let partitions: Vec<Partition> = topics::all(&site.load).collect();
    let asked = Moment::now();
    let answers =
        list_offsets(connection, &partitions, LATEST_OFFSET, Isolation::Uncommitted).await?;
    for (partition, answer) in answers {
        if let Ok(offset) = answer {
            site.pen.write(Event::EndOffset { asked, broker, partition, offset });
        }
    }
    Ok(())
}

/// A consumer that is told that its position is out of range throws the position away.
async fn read_at_the_ends(site: &Site, broker: i32, connection: &mut Connection) -> Result<()> {
    let end_of = |partition: Partition| {
        let end = site.pen.progress(|progress| progress.acked_end(&partition));
        (partition, end)
    };
    let positions: Vec<_> = topics::kept_whole().map(end_of).collect();
    for (partition, answer) in fetch(connection, &positions).await? {
        if answer == Err(ResponseError::OffsetOutOfRange) {
            let error = format!(
                "broker {broker} says that an acknowledged end of {partition} is out of range"
            );
            site.pen.write(Event::Complaint { client: "auditor".into(), error });
        }
    }
    Ok(())
}
