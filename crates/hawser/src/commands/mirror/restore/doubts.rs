//! Puts the transactions that the store cannot prove whole into a restore's plan, and tells the operator of them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use hawser_model::metadata::{Doubts, Source, SourceTopicId};
use hawser_node::api::{self, RestorePlan};

use crate::remote::Target;
use crate::show;

/// Objects that no horizon comes with may all have to be read.
const PATIENCE: Duration = Duration::from_secs(24 * 3600);

/// For a new plan.
pub fn find(
    target: &Target,
    id: SourceTopicId,
    source: &Source,
    is_forked: bool,
) -> Result<BTreeMap<u32, Doubts>> {
    let source = Source { doubts: BTreeMap::new(), ..source.clone() };
    let plan = RestorePlan { id, source, is_forked };
    target.post_within(&target.any_http_port()?, api::RESTORE_DOUBTS, &plan, PATIENCE)
}

/// For a plan that has gained a loss, or has got past damage. What was in doubt stays so, and the copy ends where it did.
pub fn add(target: &Target, id: SourceTopicId, source: &mut Source) -> Result<()> {
    for (index, mut new) in find(target, id, source, false)? {
        let listed = &mut source.doubts.entry(index).or_default().transactions;
        let is_among = |(producer, part): &(_, Range<_>), all: &[(_, Range<_>)]| {
            all.iter()
                .any(|(by, it)| by == producer && it.start <= part.start && part.end <= it.end)
        };
        new.transactions.retain(|it| !is_among(it, listed));
        listed.retain(|it| !is_among(it, &new.transactions));
        listed.extend(new.transactions);
    }
    Ok(())
}

pub fn count(source: &Source) -> usize {
    source.doubts.values().map(|it| it.transactions.len()).sum()
}

pub fn advise(topic: &str, source: &Source) {
    if count(source) > 0 {
        eprintln!(
            "In doubt: {} in {}. They were committed, but the store may lack parts of them, in this topic or \
             another. read_committed consumers wait there. `hawser transaction list` shows them. `hawser transaction \
             abort --restored --topic {topic}` hides them all, and `commit` in place of `abort` shows what there is of them.",
            show::count(count(source), "transaction"),
            show::count(
                source.doubts.values().filter(|it| !it.transactions.is_empty()).count(),
                "partition"
            ),
        );
    }
}
