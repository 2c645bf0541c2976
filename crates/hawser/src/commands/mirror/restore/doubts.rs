//! Puts the transactions that the store cannot prove whole into a restore's plan, and tells the operator of them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use hawser_model::metadata::{Doubts, Mirror, Origin, Source, SourceTopicId, TopicFolder};
use hawser_node::api::{self, Restore, RestorePlan};
use hawser_protocol::peer::admin::Doubted;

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
    let running: Vec<Restore> = target.get(&target.any_http_port()?, api::RESTORES, PATIENCE)?;
    let running = running.into_iter().map(|it| (it.source_id, it.mirror.source.losses));
    let ended = beside(target, id)?.into_iter().map(|(_, it)| (it.source_id, it.given_up));
    let given_up =
        running.chain(ended).flat_map(|(of, all)| all.into_iter().map(move |it| (of, it)));
    let given_up = given_up.filter(|it| is_beside(it.0, id)).collect();
    let source = Source { doubts: BTreeMap::new(), ..source.clone() };
    ask(target, &RestorePlan { id, source, is_forked, given_up })
}

fn ask(target: &Target, plan: &RestorePlan) -> Result<BTreeMap<u32, Doubts>> {
    target.post_within(&target.any_http_port()?, api::RESTORE_DOUBTS, plan, PATIENCE)
}

fn is_beside(other: SourceTopicId, own: SourceTopicId) -> bool {
    other != own && TopicFolder::from(other).cluster == TopicFolder::from(own).cluster
}

/// The topics here, by their ids, that were made from the other topics of this one's cluster.
fn beside(target: &Target, id: SourceTopicId) -> Result<Vec<(SourceTopicId, Origin)>> {
    let mut remote = target.remote()?;
    let catalog = remote.catalog(None)?;
    let origins = remote.origins(&Vec::from_iter(catalog.keys().map(String::as_str)))?.into_iter();
    let origins = origins.filter_map(|(name, it)| Some((catalog.get(&name)?.id, it)));
    Ok(origins.filter(|it| is_beside(it.1.source_id, id)).collect())
}

/// Puts in doubt what this restore's losses may have torn in the topics that were restored before it.
pub fn spread(target: &Target, id: SourceTopicId, mirror: &Mirror) -> Result<()> {
    let losses = mirror.source.losses.iter().filter(|it| !it.is_expired && !it.offsets.is_empty());
    let given_up = Vec::from_iter(losses.map(|it| (id, it.clone())));
    if given_up.is_empty() || target.status()?.features.level < Origin::DOUBTS_FROM {
        return Ok(());
    }
    let mut found = Vec::new();
    for (topic, origin) in beside(target, id)? {
        let (source, given_up) = (Source::default(), given_up.clone());
        let all =
            ask(target, &RestorePlan { id: origin.source_id, source, is_forked: false, given_up })?;
        found.extend(all.into_iter().map(|(partition, it)| Doubted {
            topic,
            partition,
            transactions: it.transactions,
        }));
    }
    if let count @ 1.. = super::super::doubts::record(target, &mirror.name, &found)? {
        eprintln!(
            "In doubt: {} in the topics that were restored before, since they may have had a part in what was given up.",
            show::count(count, "transaction")
        );
    }
    Ok(())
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
