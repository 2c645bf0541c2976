//! Large runs that the page cache lacks enter it only if somebody else may want them.

use std::time::Duration;

use hawser_model::Offset;
use hawser_protocol::batch::Batch;
use hawser_storage::{Change, Command, Completion, Options, Priority, ReadId, WorkQueue};

use crate::rig::*;

const BATCHES: u64 = 1500;
const READ_BYTES: u32 = 600_000;

fn large(offset: u64) -> Batch {
    batch(
        Offset::new(offset),
        &[offset as i64],
        format!("<parcel {offset}>{:16000}", "").as_bytes(),
    )
}

/// Batches of 16 KB, fifty to a group commit.
fn history() -> Rig {
    let mut rig = Rig::keeping_in(
        ".journal",
        Options { journal_file_bytes: 64 << 20, segment_bytes: 1 << 30, ..quiet() },
    );
    for first in (0..BATCHES).step_by(50) {
        let (batches, committed) =
            ((first..first + 50).map(large).collect(), Offset::new(first + 50));
        rig.write(Change::Append { replica_id: REPLICA, batches, committed });
    }
    rig.checkpoint();
    rig.pass(Duration::from_secs(2));
    rig
}

/// Checks one read, and moves the reader on.
fn read_on(rig: &mut Rig, next: &mut u64) {
    let (id, range, priority) = (ReadId(0), offsets(*next..BATCHES), Priority::Client);
    rig.submit(Command::Read { id, replica_id: REPLICA, range, max_bytes: READ_BYTES, priority });
    while rig.work(WorkQueue::Reads) {}
    let Some(Completion::Read { result: Ok(chunk), .. }) = rig.heard.pop() else { panic!() };
    assert_eq!(chunk.batches, Vec::from_iter((*next..chunk.range.end.get()).map(large)));
    *next = chunk.range.end.get();
}

/// The part of the history that readers who take turns read past the page cache.
fn replay(rig: &mut Rig, readers: usize) -> f64 {
    let (before, mut next) = (rig.memory.directly_read_bytes(), vec![0; readers]);
    while next[0] < BATCHES {
        next.iter_mut().for_each(|next| read_on(rig, next));
    }
    let direct_bytes = rig.memory.directly_read_bytes() - before;
    direct_bytes as f64 / (BATCHES * 16_000) as f64
}

#[test]
fn a_lone_reader_of_cold_history_reads_it_once_past_the_page_cache() {
    let mut rig = history();
    rig.memory.set_least_uncached_read(4096);
    let direct = replay(&mut rig, 1);
    assert!((0.7..1.1).contains(&direct), "{direct}");
}

#[test]
fn readers_that_replay_together_share_the_page_cache() {
    let mut rig = history();
    rig.memory.set_least_uncached_read(4096);
    let direct = replay(&mut rig, 2);
    assert!(direct < 0.05, "{direct}");
}

#[test]
fn a_file_system_that_does_not_say_what_it_has_cached_is_not_bypassed() {
    assert_eq!(replay(&mut history(), 1), 0.0);
}
