//! `hawser mirror reverse`: makes the site that was failed over from a copy of the one that took its place.
//!
//! # Invariant
//!
//! It deletes nothing. It sets aside only topics of which the other cluster has a promoted copy, and only by the id that
//! this copy names. It first closes them to writes, and replaces none unless each log still ends where it was compared.
//! It may be killed and run again.

use std::collections::{BTreeMap, BTreeSet};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hawser_mirror::history::{Digests, SharedHistory, Wanted};
use hawser_mirror::progress;
use hawser_mirror::survey::Survey;
use hawser_model::Offset;
use hawser_model::metadata::{MirrorState, Origin, Permits, Quota, SourceTopicId, Topic};
use hawser_model::mirroring;
use hawser_model::text::escape_line;
use hawser_node::api::{self, MirrorPlan, NewMirror};
use hawser_protocol::peer::admin::{MirrorChange, Unshared};
use serde::Serialize;

use super::promote::QUIET;
use super::status::{self, ASK_AGAIN_AFTER};
use super::{change, create, some_of};
use crate::remote::Target;
use crate::show;

const COMPARED_AT_ONCE: usize = 256;
/// For how long a leader at either site is asked again.
const PATIENCE: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
#[group(id = "reversal")]
pub struct Arguments {
    #[command(flatten)]
    mirror: create::Arguments,
    /// Go on although this cluster has records that the other lacks, if the last plan showed them all
    #[arg(long, conflicts_with = "plan")]
    accept_loss: bool,
}

#[derive(Serialize)]
struct Reversal {
    topics: Vec<String>,
    /// The name under which each of them is kept, once it has been replaced.
    set_aside: BTreeMap<String, String>,
    /// This cluster's other topics. The other cluster never had them, or has deleted them since.
    kept: Vec<String>,
    lost: Vec<Lost>,
    /// What will be different here, with the topics that it concerns.
    remarks: BTreeMap<String, Vec<String>>,
    /// The ACLs and quotas that the other cluster lacks: those that go, and those that other topics may need.
    revoked: Vec<String>,
    not_revoked: Vec<String>,
    is_done: bool,
}

/// Offsets that the other cluster never got from this one.
#[derive(Serialize)]
struct Lost {
    topic: String,
    partition: u32,
    from: Offset,
    /// `None` if the partition's leader does not answer.
    until: Option<Offset>,
}

pub fn run(target: &Target, Arguments { mirror, accept_loss }: Arguments) -> Result<()> {
    ensure!(
        target.status()?.features.level >= Origin::REVERSED_FROM,
        "a reversal needs feature level {}, to keep what it replaces; run `hawser features upgrade` first",
        Origin::REVERSED_FROM
    );
    let new = mirror.new_mirror(target)?;
    let plan = create::submit(target, &NewMirror { is_plan: true, ..new.clone() })?;
    let survey = || {
        let is_replaced =
            |name: &str, id| plan.promoted.get(name).is_some_and(|it| it.source_id == id);
        target.remote()?.survey(|name, it| is_replaced(name, it.id), |_| false)
    };
    let before = survey()?;
    ensure!(
        !before.topics.is_empty(),
        "--from has no promoted copy of any topic of this cluster; run this at the site that was failed \
         over from, or see `hawser mirror list` if that has been done"
    );
    let earlier = earlier_mirror(target, &new)?;
    sleep(QUIET);
    let own = survey()?;
    let written = progress::written(&before, &own);
    ensure!(
        written.is_empty(),
        "this cluster is still being written; stop the clients of {}",
        some_of(&written)
    );

    let lost = find_lost(target, &new, &plan, &own)?;
    let mut kept = target.remote()?.catalog(None)?;
    kept.retain(|name, it| !it.is_internal && !own.topics.contains_key(name));
    let kept = Vec::from_iter(kept.into_keys());
    let [revoked, not_revoked] = divide(plan.surplus, &own, &kept);
    let is_done = !new.is_plan && (accept_loss || lost.is_empty());
    let losses = Vec::from_iter(lost.iter().map(|it| Unshared {
        topic: own.topics[&it.topic].id,
        partition: it.partition,
        offsets: it.from..it.until.unwrap_or(Offset::MAX),
    }));
    let set_aside = if is_done {
        replace(target, &new, earlier, (&own, losses), revoked.clone())?;
        new_names(target, &own)
    } else {
        change(target, &new.name, MirrorChange::Show { topics: ids_of(&own), losses })?;
        BTreeMap::new()
    };
    let [revoked, not_revoked] = [revoked, not_revoked].map(lines_of);
    let mut remarks = BTreeMap::<_, Vec<_>>::new();
    for (topic, all) in plan.remarks_if_reversed.iter().filter(|it| own.topics.contains_key(it.0)) {
        all.iter().for_each(|it| remarks.entry(it.clone()).or_default().push(topic.clone()));
    }
    let reversal = Reversal {
        topics: own.topics.into_keys().collect(),
        set_aside,
        kept,
        lost,
        remarks,
        revoked,
        not_revoked,
        is_done,
    };
    target.print(&reversal, |it| describe(it, &new.name));
    ensure!(is_done || new.is_plan, "give --accept-loss to go on without those records");
    Ok(())
}

fn ids_of(own: &Survey) -> Vec<SourceTopicId> {
    own.topics.values().map(|it| it.id).collect()
}

/// Empty if no broker answers, since the reversal is done all the same.
fn new_names(target: &Target, own: &Survey) -> BTreeMap<String, String> {
    let listed = target.remote().and_then(|mut it| it.catalog(None)).unwrap_or_default();
    let aside = listed.into_iter().filter(|(name, _)| Topic::is_set_aside_name(name));
    let mut by_id = BTreeMap::from_iter(aside.map(|(name, it)| (it.id, name)));
    own.topics.iter().filter_map(|(name, it)| Some((name.clone(), by_id.remove(&it.id)?))).collect()
}

/// An interrupted run may have left a mirror of that name, and so may an earlier failover to this site.
fn earlier_mirror(target: &Target, new: &NewMirror) -> Result<Option<MirrorState>> {
    let reports = status::reports(target, &new.name).unwrap_or_default();
    let Some(it) = reports.first().and_then(|it| it.about.as_ref()) else { return Ok(None) };
    ensure!(
        it.state == MirrorState::Promoted
            || (&it.from, &it.selection) == (&new.source.bootstrap, &new.selection),
        "there is a mirror '{}' already, with other options; choose another name",
        new.name
    );
    Ok(Some(it.state))
}

/// Compares each partition up to its fork. Whatever cannot be compared counts as lost.
fn find_lost(
    target: &Target,
    new: &NewMirror,
    plan: &MirrorPlan,
    own: &Survey,
) -> Result<Vec<Lost>> {
    let mut all = Vec::new();
    for (name, topic) in &own.topics {
        for (partition, end) in (0..).zip(&topic.ends) {
            let fork =
                plan.promoted[name].forks.get(partition as usize).copied().unwrap_or_default();
            let (from, until) =
                (own.start(name, partition).unwrap_or_default(), end.map(|it| it.high_watermark));
            let history = SharedHistory::new(from..until.unwrap_or_default(), fork);
            all.push((Lost { topic: name.clone(), partition, from, until }, history));
        }
    }
    let (mut here, mut advanced_at) = (target.remote()?, Instant::now());
    while all.iter().any(|(_, it)| it.wants().is_some()) && advanced_at.elapsed() < PATIENCE {
        let mut open = Vec::from_iter(all.iter_mut().filter_map(|(it, history)| {
            Some((
                Wanted { topic: it.topic.clone(), index: it.partition, from: history.wants()? },
                history,
            ))
        }));
        for open in open.chunks_mut(COMPARED_AT_ONCE) {
            let wanted = Vec::from_iter(open.iter().map(|(it, _)| it.clone()));
            let theirs: Result<Vec<Option<Digests>>> = target
                .any_http_port()
                .and_then(|port| target.post(&port, api::MIRROR_DIGESTS, &(&new.source, &wanted)));
            let found =
                here.digests(&wanted).into_iter().flatten().zip(theirs.into_iter().flatten());
            for ((wanted, history), (ours, theirs)) in open.iter_mut().zip(found) {
                let tails = &plan.promoted[&wanted.topic].tails;
                ours.zip(theirs).inspect(|(ours, theirs)| history.take(ours, theirs, tails));
                if history.wants() != Some(wanted.from) {
                    advanced_at = Instant::now();
                }
            }
        }
        sleep(advanced_at.elapsed().min(ASK_AGAIN_AFTER));
    }
    let lost = all.into_iter().map(|(it, history)| Lost { from: history.end(), ..it });
    Ok(lost.filter(|it| it.until.is_none_or(|until| until > it.from)).collect())
}

/// Into those that serve only the topics that are replaced, and the rest.
fn divide(mut surplus: Permits, own: &Survey, kept: &[String]) -> [Permits; 2] {
    let replaced = Vec::from_iter(own.topics.keys().map(String::as_str));
    let others = Vec::from_iter(kept.iter().map(String::as_str));
    let mut acls = BTreeSet::from_iter(
        surplus.acls.extract_if(.., |it| mirroring::serves_only(it, &replaced, &others)),
    );
    let needed = Vec::from_iter(acls.extract_if(.., |it| mirroring::limits_any(it, &surplus.acls)));
    surplus.acls.extend(needed);
    let quotas = surplus.quotas.extract_if(.., |_| others.is_empty()).collect();
    surplus.acls.retain(|acl| replaced.iter().any(|it| mirroring::may_serve(acl, it)));
    [Permits { acls, quotas, ..Permits::default() }, surplus]
}

fn lines_of(Permits { acls, quotas, .. }: Permits) -> Vec<String> {
    let quota = |it: &Quota| {
        let whose = it
            .entity
            .parts()
            .map(|(kind, name)| format!("{kind} {}", escape_line(name.unwrap_or("*"))));
        format!("the quota {} of {}", it.measure.key(), show::list(whose))
    };
    acls.iter().map(ToString::to_string).chain(quotas.iter().map(quota)).collect()
}

fn replace(
    target: &Target,
    new: &NewMirror,
    earlier: Option<MirrorState>,
    (own, losses): (&Survey, Vec<Unshared>),
    revoked: Permits,
) -> Result<()> {
    let (name, run) = (&new.name, rand::random());
    change(target, name, MirrorChange::Close { run, topics: ids_of(own), losses })?;
    // The mirror comes first, so that no topic is set aside unless it can be copied again.
    let prepared = check_ends(target, name, own).and_then(|()| match earlier {
        Some(MirrorState::Running | MirrorState::Paused) => Ok(()),
        Some(MirrorState::Promoted) => change(target, name, MirrorChange::Delete)
            .and_then(|()| create::submit(target, new).map(drop)),
        None => create::submit(target, new).map(drop),
    });
    if let Err(why) = prepared {
        let reopened = change(target, name, MirrorChange::Reopen { run });
        reopened.with_context(|| {
            format!("{why:#}, and the topics are left read-only; run this again")
        })?;
        return Err(why.context("nothing was replaced"));
    }
    change(target, name, MirrorChange::Discard { run, revoked })
}

/// Has each leader confirm that its log is closed, and ends where it did.
fn check_ends(target: &Target, name: &str, own: &Survey) -> Result<()> {
    let (began, mut reports) = (Instant::now(), Vec::<progress::Report>::new());
    for (topic, surveyed) in &own.topics {
        // One whose end is not known has been listed as lost, however far it goes.
        for (index, end) in
            (0..).zip(&surveyed.ends).filter_map(|(index, it)| Some((index, (*it)?)))
        {
            loop {
                match reports.iter().filter_map(|it| it.closed.get(topic)?.get(&index)).max() {
                    Some(now) if *now == end.high_watermark => break,
                    Some(_) => bail!(
                        "{topic}-{index} has just been written; stop its clients, and run this again"
                    ),
                    None => ensure!(
                        began.elapsed() < PATIENCE,
                        "the leader of {topic}-{index} does not answer"
                    ),
                }
                sleep(ASK_AGAIN_AFTER);
                reports = status::reports(target, name).unwrap_or_default();
            }
        }
    }
    Ok(())
}

fn describe(
    Reversal { topics, set_aside, kept, lost, remarks, revoked, not_revoked, is_done }: &Reversal,
    name: &str,
) -> String {
    let verb = if *is_done { "are" } else { "would be" };
    let mut lines = vec![format!(
        "These topics {verb} replaced by the other cluster's, with their configs and their groups' offsets: {}",
        some_of(topics)
    )];
    lines.extend(remarks.iter().map(|(what, topics)| format!("- {}: {what}", some_of(topics))));
    let row = |it: &Lost| {
        let until = it.until.map_or("?".to_owned(), |it| it.to_string());
        [it.topic.clone(), it.partition.to_string(), it.from.to_string(), until]
    };
    lines.push(match lost.is_empty() {
        true => "It has got all that was written to them here.".to_owned(),
        false => format!(
            "It never got, has aborted, or cannot be shown to have got, records at these offsets, which {verb} left out of them:\n{}",
            show::table(["TOPIC", "PARTITION", "FROM", "UNTIL"], lost.iter().map(row))
        ),
    });
    let names = match set_aside.is_empty() {
        true => format!("{}TOPIC.NUMBER", Topic::SET_ASIDE_PREFIX),
        false => some_of(&Vec::from_iter(set_aside.values().cloned())),
    };
    lines.push(format!(
        "All their old records {verb} kept, and take disk space until you delete these topics: {names}"
    ));
    lines.extend((!kept.is_empty()).then(|| {
        format!("These topics stay as they are, since it has no promoted copy of them. Delete any that it has deleted since: {}", kept.join(", "))
    }));
    for (fate, all) in [
        (format!("{verb} removed here"), revoked),
        ("stay, since other topics may need them".to_owned(), not_revoked),
    ] {
        lines.extend(
            (!all.is_empty()).then(|| format!("The other cluster lacks these, which {fate}:")),
        );
        lines.extend(all.iter().map(|it| format!("- {it}")));
    }
    lines.push(match is_done {
        true => format!("`hawser mirror status {name}` shows how far it has come."),
        false => "Nothing has changed.".to_owned(),
    });
    lines.join("\n")
}
