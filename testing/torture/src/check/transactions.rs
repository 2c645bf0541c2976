//! A transaction's records and offsets appear together or not at all, as its writer was told.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::facts::Facts;
use crate::history::{Event, Outcome, Stored, Tag};

#[derive(Clone, Copy, Default)]
struct Tally {
    sent: usize,
    visible: usize,
}

pub fn torn(facts: &Facts) -> Vec<String> {
    if facts.was_cut_short() {
        // That no log could be read is evidence enough, and is given elsewhere.
        return Vec::new();
    }
    let tallies = tally(facts);
    let mut last_visible = HashMap::new();
    facts.evidence(|_, event| match event {
        Event::TransactionEnded { transaction, outcome } => {
            let Tally { sent, visible } = tallies.get(transaction).copied().unwrap_or_default();
            if visible > 0 {
                last_visible.insert(&transaction.owner, transaction.number);
            }
            let is_right = match outcome {
                Outcome::Committed => visible == sent,
                Outcome::Aborted => visible == 0,
                Outcome::Unknown => visible == sent || visible == 0,
            };
            (!is_right)
                .then(|| format!("{transaction} was {outcome:?}, and shows {visible} of {sent}"))
        }
        Event::Resumed { owner, number } => {
            let due = last_visible.get(owner).copied();
            (*number != due).then(|| format!("{owner} resumed from {number:?}, not from {due:?}"))
        }
        _ => None,
    })
}

fn tally<'a>(facts: &Facts<'a>) -> BTreeMap<&'a Tag, Tally> {
    let logs = facts.served.values();
    let visible: HashSet<_> =
        logs.flat_map(|it| it.log.visible()).filter_map(Stored::tag).collect();
    let mut tallies = BTreeMap::<_, Tally>::new();
    for (record, write) in &facts.writes {
        // What compaction may leave of one is judged with the tables.
        let is_kept = !facts.may_compact(write.partition);
        if let Some(transaction) = write.transaction.filter(|_| is_kept) {
            let tally = tallies.entry(transaction).or_default();
            tally.sent += 1;
            tally.visible += usize::from(visible.contains(record));
        }
    }
    tallies
}
