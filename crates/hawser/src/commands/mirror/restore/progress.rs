//! Waits until a restored topic has all that its plan gives it.
//!
//! # Invariant
//!
//! The brokers give nothing up by themselves. A loss that is met on the way goes into the plan first, so every later
//! run names it too. That takes the operator's consent, unless the source has deleted the records on purpose.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use hawser_model::Offset;
use hawser_model::metadata::{Loss, Mirror, MirrorState, SourceTopicId};
use hawser_model::text::escape_line;
use hawser_node::api;
use hawser_protocol::peer::admin::MirrorChange;
use indicatif::ProgressBar;

use super::super::{change, status};
use super::{PATIENCE, doubts};
use crate::remote::{Brokers, Target};

pub fn describe(Loss { partition, offsets, transactions, .. }: &Loss) -> String {
    let records = (!offsets.is_empty()).then(|| {
        format!(
            "offsets {} to {} of partition {partition}, with any transaction that is open there",
            offsets.start, offsets.end
        )
    });
    let transactions = transactions.iter().map(|(producer, offsets)| {
        format!(
            "the transaction of producer id {producer} from offset {} of partition {partition}",
            offsets.start
        )
    });
    let parts = records.into_iter().chain(transactions).reduce(|all, it| format!("{all}; {it}"));
    parts.unwrap_or_else(|| format!("what the last manifest of partition {partition} knew"))
}

pub fn ensure_accepted(loss: &Loss, accept_loss: bool) -> Result<()> {
    let (why, what) = (&loss.why, describe(loss));
    ensure!(
        accept_loss || loss.is_expired,
        "{why}. To go on without {what}, restore again with --accept-loss"
    );
    Ok(())
}

/// Returns the offsets that each partition has then.
pub fn wait(
    target: &Target,
    (mirror, source_id): (&mut Mirror, SourceTopicId),
    topic: &str,
    accept_loss: bool,
) -> Result<Vec<Range<Offset>>> {
    let planned = Vec::from_iter(mirror.source.histories.values().copied());
    let (bar, mut told) = (ProgressBar::new(planned.len() as u64), BTreeSet::new());
    let mut tell = |trouble: String| {
        if told.insert(trouble.clone()) {
            bar.suspend(|| eprintln!("{}", escape_line(&trouble)));
        }
    };
    let mut whole = Vec::new();
    while whole.len() < planned.len() {
        std::thread::sleep(Duration::from_secs(1));
        let mut brokers = Brokers::of(target)?;
        while let Some(manifest) = planned.get(whole.len()) {
            let found = brokers.bounds(topic, whole.len() as i32);
            match found
                .map_err(|why| tell(format!("waiting for partition {}: {why:#}", whole.len())))
            {
                Ok(it)
                    if manifest.is_none_or(|to| {
                        it.start >= to.start && it.end >= mirror.source.end_of(to)
                    }) =>
                {
                    whole.push(it)
                }
                _ => break,
            }
            bar.inc(1);
        }
        let reports = status::reports(target, &mirror.name)?;
        // Only `mirror promote --force` records forks. Later writes may have filled the log up to the plan's end.
        let mut forks = reports[0].forks.get(topic).into_iter().flatten().zip(&planned);
        ensure!(
            forks.all(|(fork, manifest)| manifest.is_none_or(|it| it.end <= *fork)),
            "'{topic}' was promoted by force before it was restored in full; restore it --as another name"
        );
        if whole.len() < planned.len() {
            status::ensure_running(&mirror.name, &reports)?;
        }
        let known = mirror.source.losses.len();
        for trouble in reports.iter().flat_map(|it| &it.troubles) {
            tell(trouble.clone());
            let Some(api::Obstacle { partition, offset }) = api::Obstacle::within(trouble) else {
                continue;
            };
            // A trouble is still listed for a while after it has passed.
            let is_ahead = brokers.bounds(topic, partition as i32).is_ok_and(|it| it.end <= offset);
            if !is_ahead
                || mirror.source.losses_of(partition).any(|it| it.offsets.contains(&offset))
            {
                continue;
            }
            let path = api::filled(api::RESTORE_LOSS, &[&mirror.name, &partition, &offset]);
            match target.any_http_port().and_then(|port| target.get(&port, &path, PATIENCE)) {
                Ok(Some(loss)) => {
                    ensure_accepted(&loss, accept_loss)?;
                    mirror.source.losses.push(loss);
                }
                Ok(None) => {}
                Err(why) => tell(format!("waiting for the object store: {why:#}")),
            }
        }
        if mirror.source.losses.len() > known {
            doubts::add(target, source_id, &mut mirror.source)?;
            change(target, &mirror.name, MirrorChange::Create(mirror.clone().into()))?;
        }
    }
    bar.finish_and_clear();
    if mirror.state != MirrorState::Promoted
        && mirror.source.doubts.values().any(|it| it.is_partial)
    {
        doubts::add(target, source_id, &mut mirror.source)?;
        change(target, &mirror.name, MirrorChange::Create(mirror.clone().into()))?;
    }
    Ok(whole)
}
