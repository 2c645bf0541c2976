//! `hawser mirror promote`.
//!
//! # Invariant
//!
//! Unless it is forced, a promotion is asked for only once the source has stood still for a while, with no
//! transaction open, and the copy has been seen to equal it. The source must be known to hide nothing, and the operator
//! must have named each group that cannot work here. The promotion itself is one decision of the
//! controller's, which refuses it if the mirror has changed since, and keeps what it says is missing. So this command
//! may be killed and run again at any moment.

use std::collections::{BTreeMap, BTreeSet};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use hawser_mirror::progress::{self, Progress, Report, Surveys};
use hawser_mirror::survey::Survey;
use hawser_model::Offset;
use hawser_model::metadata::{Acl, MirrorState, Origin};
use hawser_protocol::kafka::messages::describe_producers_request::TopicRequest;
use hawser_protocol::kafka::messages::{DescribeProducersRequest, TopicName};
use hawser_protocol::peer::admin::{CutOver, Judged, MirrorChange};
use hawser_protocol::peer::control::LEASE;
use serde::Serialize;

use super::bans::{self, Choice};
use super::missing::{Forks, concluded, from_on, stored};
use super::status::{self, ASK_AGAIN_AFTER, Look, ensure_running, state_of};
use super::{change, doubts, some_of};
use crate::remote::http::OtherRelease;
use crate::remote::{Brokers, Target, check};
use crate::show;

/// For how long the source must have stood still.
pub const QUIET: Duration = Duration::from_millis(1500);
/// A client that has just stopped may leave markers and commits on their way for this long.
const SETTLING: Duration = Duration::from_secs(3);
/// A failover waits no longer for a source that hangs.
const FORCED_PATIENCE: Duration = Duration::from_secs(3);
/// For how long a look at the source after the promotion is tried again.
const LAST_LOOK_PATIENCE: Duration = Duration::from_secs(15);
/// A broker looks at its lease once a second.
const LEASE_MARGIN: Duration = Duration::from_secs(2);
const DESCRIBE_PRODUCERS_VERSION: i16 = 0;
const TORN: &str =
    "among those, the rest of any transaction that is committed here in other partitions";

#[derive(Default, Serialize)]
struct Promotion {
    topics: Vec<String>,
    /// What the source has, or may have, and the copy lacks.
    missing: Vec<String>,
    aborted: Vec<Aborted>,
    /// How many lines it has added to `hawser transaction list`.
    in_doubt: usize,
    lifted_bans: Vec<Acl>,
    kept_bans: Vec<Acl>,
    /// ACLs that hold here, and not at the source.
    surplus_acls: Vec<Acl>,
    /// They go on from the offsets that they have here, and not from the source's.
    groups_moved: Vec<String>,
    /// See [`Survey::unserved_groups`].
    groups_left: Vec<String>,
    /// See [`Survey::finished_early`]. They are delivered again.
    share_repeats: BTreeMap<String, Option<u64>>,
}

#[derive(Serialize)]
struct Aborted {
    partition: String,
    producer_id: i64,
    first_offset: i64,
}

pub fn when_caught_up(
    target: &Target,
    name: &str,
    wait: Duration,
    choice: &Choice,
    left: &[String],
) -> Result<ExitCode> {
    let (began, reports) = (Instant::now(), status::reports(target, name)?);
    if state_of(&reports) == Some(MirrorState::Promoted) {
        target.await_revocations()?;
        let missing =
            concluded(&reports).unwrap_or_else(|| look_back(target, name, &reports[0].forks, None));
        return print_unforced(target, name, &Promotion { missing, ..Promotion::default() });
    }
    ensure!(
        reports[0].about.as_ref().is_none_or(|it| !it.from.is_empty()),
        "nothing was promoted, since '{name}' is a restore; run its `hawser restore` again to finish it"
    );
    ensure_running(name, &reports)?;
    let mut quiet = None;
    let look = loop {
        let mut outcome = look_again(target, name, &mut quiet);
        if let Ok((look, is_ready)) = &mut outcome {
            look.progress.unserved_groups.retain(|it, _| !left.contains(it));
            let is_hindered = look.progress.hindrances().next().is_some();
            let may_mend = look.progress.lacks_only_group_configs()
                && (!look.progress.caught_up || began.elapsed() < SETTLING);
            *is_ready &= !is_hindered;
            ensure!(!is_hindered || may_mend, "nothing was promoted.\n{}", look.describe(name));
        }
        let is_late = began.elapsed() > wait.max(SETTLING + QUIET);
        match outcome {
            Ok((look, true)) => break look,
            Ok((look, _)) if is_late || !look.progress.faults.is_empty() => {
                bail!("nothing was promoted.\n{}", look.describe(name))
            }
            Ok((look, _)) => ensure_running(name, &look.reports)?,
            Err(Hindrance::Written(names)) if began.elapsed() > SETTLING => bail!(
                "nothing was promoted, since the source is still being written; stop the clients of {}",
                some_of(&names)
            ),
            Err(Hindrance::Failure(why)) if why.is::<OtherRelease>() => {
                return Err(why.context("nothing was promoted"));
            }
            Err(Hindrance::Failure(why)) if is_late => {
                return Err(
                    why.context("nothing was promoted; if the source is gone, give --force")
                );
            }
            Err(_) => {}
        }
        // No earlier look could end the wait, and one that is under way would delay the one that can.
        let rest = quiet.as_ref().and_then(|(_, since)| QUIET.checked_sub(since.elapsed()));
        std::thread::sleep(rest.unwrap_or(ASK_AGAIN_AFTER));
    };
    let lifted = choice.lifted(&look.reports[0], false)?;
    let forks = progress::forks(&look.copy, &look.reports[0], |_| None);
    let cut_over = CutOver { forks: forks.clone(), lifted, ..CutOver::default() };
    let promoted = promote(target, name, &look.reports, &look.copy, cut_over)?;
    let (missing, groups_moved) =
        (look_back(target, name, &forks, Some(&look.source)), look.progress.groups_moved);
    let groups_left = look.source.unserved_groups.into_keys().collect();
    let mut share_repeats = look.source.finished_early;
    share_repeats.retain(|it, _| !groups_moved.contains(it));
    print_unforced(
        target,
        name,
        &Promotion { missing, groups_moved, groups_left, share_repeats, ..promoted },
    )
}

fn print_unforced(target: &Target, name: &str, promotion: &Promotion) -> Result<ExitCode> {
    print(target, name, promotion);
    ensure!(promotion.missing.is_empty(), "the source may have writes that were not copied");
    Ok(ExitCode::SUCCESS)
}

/// Nothing here can fence the source. From this look on, a broker watches it for clients that are still there.
fn look_back(target: &Target, name: &str, forks: &Forks, before: Option<&Survey>) -> Vec<String> {
    let look = || {
        let after = status::survey_source_in_full(target, name)?;
        after.unknowns().next().map_or(Ok(()), |why| Err(anyhow::Error::msg(why)))?;
        ensure!(
            after.topics.values().all(|it| !it.ends.contains(&None)),
            "one of its leaders does not answer"
        );
        let written =
            before.map(|it| progress::written(it, &after)).unwrap_or_default().into_iter();
        let written = written.chain(after.pending.iter().map(|it| format!("group {it}")));
        let written =
            written.map(|it| format!("{it} was written at the source during the promotion"));
        Ok(Vec::from_iter(written.chain(beyond(forks, &after))))
    };
    let began = Instant::now();
    loop {
        match look() {
            Ok(missing) => {
                // If this is not recorded, another run looks again.
                _ = change(
                    target,
                    name,
                    MirrorChange::Conclude(stored(Vec::new(), missing.iter().cloned())),
                );
                return missing;
            }
            Err(why) if began.elapsed() > LAST_LOOK_PATIENCE => {
                let unknown = format!(
                    "whatever the source took during the promotion; run this again to find out ({why:#})"
                );
                return [unknown].into_iter().chain(from_on(forks)).collect();
            }
            Err(_) => std::thread::sleep(ASK_AGAIN_AFTER),
        }
    }
}

enum Hindrance {
    Written(Vec<String>),
    Failure(anyhow::Error),
}

/// Says whether the mirror may be promoted. `quiet` is how the source has been, and since when.
fn look_again(
    target: &Target,
    name: &str,
    quiet: &mut Option<(Survey, Instant)>,
) -> Result<(Look, bool), Hindrance> {
    let (before, since) = match quiet.take() {
        Some(known) => known,
        None => (status::survey_source(target, name).map_err(Hindrance::Failure)?, Instant::now()),
    };
    let quiet_for = since.elapsed();
    let survey =
        if quiet_for < QUIET { status::survey_source } else { status::survey_source_in_full };
    let look = Look::since(target, name, &before, survey).map_err(Hindrance::Failure)?;
    let written = progress::written(&before, &look.source);
    if !written.is_empty() {
        return Err(Hindrance::Written(written));
    }
    // A survey with holes in it proves nothing about the partitions that it lacks.
    *quiet = look.source.repeats(&before).then_some((before, since));
    let is_ready =
        look.progress.is_settled() && look.progress.is_vouched_for(&look.reports, quiet_for);
    Ok((look, is_ready && quiet_for >= QUIET && quiet.is_some()))
}

pub fn by_force(target: &Target, name: &str, choice: &Choice) -> Result<ExitCode> {
    let running = status::reports(target, name)?;
    let lifted = choice.lifted(&running[0], true)?;
    match state_of(&running) {
        Some(MirrorState::Promoted) => {
            target.await_revocations()?;
            let missing =
                concluded(&running).unwrap_or_else(|| from_on(&running[0].forks).collect());
            return Ok(print(target, name, &Promotion { missing, ..Promotion::default() }));
        }
        // So that what is listed below is what the promotion finds.
        Some(_) => change(target, name, MirrorChange::Pause)?,
        None => {}
    }
    let reports = status::reports(target, name)?;
    let source = status::survey_source_within(target, name, FORCED_PATIENCE);
    let copy =
        status::survey_copy(target, &reports, source.as_ref().unwrap_or(&Survey::default()))?;
    let copies = copy.topics.iter().filter(|(name, _)| reports[0].topics.contains_key(*name));
    let mut ends = Forks::from_iter(copies.map(|(name, it)| {
        (
            name.clone(),
            it.ends.iter().map(|it| it.map_or(Offset::ZERO, |it| it.high_watermark)).collect(),
        )
    }));
    let mut missing = match &source {
        Ok(source) => {
            lacking(&Surveys { before: source, copy: &copy, after: source }, &reports, &ends)
        }
        Err(why) => last_known(&running, &reports, why),
    };
    missing.extend(progress::uncompared(&running));
    let is_restore = reports[0].about.as_ref().is_some_and(|it| it.from.is_empty());
    let mut doubted = Vec::new();
    if is_restore || target.status()?.features.level < Origin::DOUBTS_FROM {
        missing.push(TORN.to_owned());
    } else {
        doubted = doubts::find_and_record(target, name, (&copy, ends.keys()), &mut missing)?;
    }
    let aborted = open_transactions(target, &copy, &reports, &mut missing);
    let mut first_open = BTreeMap::new();
    for it in &aborted {
        let first = first_open.entry(&*it.partition).or_insert(it.first_offset);
        *first = it.first_offset.min(*first);
    }
    let mut forks =
        progress::forks(&copy, &reports[0], |it| Offset::from_wire(*first_open.get(it)?));
    [&mut forks, &mut ends].into_iter().for_each(|it| doubts::lower(it, &copy, &doubted));
    let in_doubt = doubted.iter().map(|it| it.transactions.len()).sum();
    let named = aborted.iter().map(|Aborted { partition, producer_id, first_offset }| {
        format!("{partition}: the transaction of producer {producer_id} from offset {first_offset} on, which was open and is aborted")
    });
    let cut_over = CutOver {
        forks,
        lifted,
        missing: Some(stored(from_on(&ends).collect(), missing.iter().cloned().chain(named))),
        ..CutOver::default()
    };
    let promoted = promote(target, name, &reports, &copy, cut_over)?;
    missing.extend(from_on(&ends));
    let share_groups =
        copy.groups.iter().filter(|it| it.1.values().flatten().any(|it| it.1.1.is_none()));
    let share_repeats = share_groups.map(|(name, _)| (name.clone(), None)).collect();
    Ok(print(target, name, &Promotion { missing, aborted, in_doubt, share_repeats, ..promoted }))
}

fn promote(
    target: &Target,
    name: &str,
    reports: &[Report],
    copy: &Survey,
    cut_over: CutOver,
) -> Result<Promotion> {
    let (lifted_bans, kept_bans) =
        bans::to_be_named(&reports[0]).into_iter().partition(|it| cut_over.lifted.contains(it));
    let halts = reports[0]
        .topics
        .iter()
        .filter_map(|(name, it)| Some((copy.topics.get(name)?.id, it.halts.len() as u32)));
    let judged = Judged {
        is_running: state_of(reports) == Some(MirrorState::Running),
        halts: halts.collect(),
    };
    let (judged, mut tails) = (Some(judged), BTreeMap::<_, BTreeSet<u64>>::new());
    for (topic, led) in reports.iter().flat_map(|it| &it.tails) {
        tails.entry(topic.clone()).or_default().extend(led);
    }
    change(target, name, MirrorChange::Promote(CutOver { judged, tails, ..cut_over }))?;
    let topics = reports[0].topics.keys().cloned().collect();
    let surplus_acls = reports[0].about.iter().flat_map(|it| it.surplus.clone()).collect();
    Ok(Promotion { topics, lifted_bans, kept_bans, surplus_acls, ..Promotion::default() })
}

/// The ranges that the source has beyond the forks. A topic without forks is missing as a whole.
fn beyond(forks: &Forks, source: &Survey) -> Vec<String> {
    let lines = source.topics.iter().filter_map(|(name, topic)| {
        let ranges = Vec::from_iter(topic.ends.iter().enumerate().filter_map(|(index, end)| {
            let from = forks.get(name).and_then(|it| it.get(index).copied()).unwrap_or_default();
            let until = end.map(|it| it.high_watermark + it.uncommitted).filter(|it| *it > from)?;
            Some(format!("{from} to {until} of partition {index}"))
        }));
        (!ranges.is_empty()).then(|| format!("{name}: the source's offsets {}", ranges.join(", ")))
    });
    lines.collect()
}

fn lacking(surveys: &Surveys, reports: &[Report], ends: &Forks) -> Vec<String> {
    let progress = Progress::of(surveys, reports);
    let hindrances = Vec::from_iter(progress.hindrances());
    let Progress { groups_behind, groups_split, faults, problems, .. } = progress;
    let groups = [groups_behind, groups_split].concat();
    let groups =
        (!groups.is_empty()).then(|| format!("the latest offsets of {}", groups.join(", ")));
    let mut ends = ends.clone();
    ends.retain(|name, _| {
        surveys.after.topics.get(name).is_some_and(|it| it.id == reports[0].topics[name].source_id)
    });
    faults
        .into_iter()
        .chain(beyond(&ends, surveys.after))
        .chain(groups)
        .chain(problems)
        .chain(hindrances)
        .collect()
}

/// What this cluster knows without the source.
fn last_known(running: &[Report], reports: &[Report], why: &anyhow::Error) -> Vec<String> {
    let seconds = running.iter().map(|it| it.lag.seconds).fold(0.0, f64::max);
    let is_known = running.iter().all(|it| it.lag.unmeasured == 0 && it.about.is_some());
    let when = format!(
        ", which last had everything {}{seconds:.0} s ago",
        if is_known { "" } else { "at least " }
    );
    let faults = reports[0].about.iter().flat_map(|it| &it.findings.faults);
    let faults = faults.map(|(name, why)| format!("{name}, perhaps as a whole: {why}"));
    let halts = reports[0].topics.iter().flat_map(|(name, origin)| {
        origin.halts.iter().map(move |(index, halt)| format!("{name}-{index}: {halt}"))
    });
    let troubles = reports[0].about.iter().flat_map(|it| it.findings.troubles.values().flatten());
    let troubles = BTreeSet::from_iter(
        troubles.map(|it| format!("whatever the mirror missed, since it had trouble {it}")),
    );
    let unknown =
        format!("whatever was created, written or committed after the copy{when} ({why:#})");
    [unknown].into_iter().chain(faults).chain(halts).chain(troubles).collect()
}

fn open_transactions(
    target: &Target,
    copy: &Survey,
    reports: &[Report],
    missing: &mut Vec<String>,
) -> Vec<Aborted> {
    let mut aborted = Vec::new();
    for (topic, surveyed) in
        copy.topics.iter().filter(|(name, _)| reports[0].topics.contains_key(*name))
    {
        let open = (0..)
            .zip(&surveyed.ends)
            .filter(|(_, end)| end.is_none_or(|it| it.has_open_transaction));
        let open = Vec::from_iter(open.map(|(index, _)| index));
        if !open.is_empty()
            && let Err(why) = add_open_transactions(target, topic, open, &mut aborted)
        {
            missing.push(format!(
                "{topic}: more transactions may be aborted than are listed ({why:#})"
            ));
        }
    }
    aborted
}

fn add_open_transactions(
    target: &Target,
    topic: &str,
    indexes: Vec<i32>,
    found: &mut Vec<Aborted>,
) -> Result<()> {
    let mut brokers = Brokers::of(target)?;
    for (leader, indexes) in brokers.by_leader(topic, indexes)?.into_iter().rev() {
        let asked = TopicRequest::default().with_name(TopicName(topic.to_owned().into()));
        let request = DescribeProducersRequest::default()
            .with_topics(vec![asked.with_partition_indexes(indexes)]);
        let answer = brokers.call(leader, &request, DESCRIBE_PRODUCERS_VERSION)?;
        for row in answer.topics.iter().flat_map(|it| &it.partitions) {
            check(row.error_code)?;
            let open = row.active_producers.iter().filter(|it| it.current_txn_start_offset >= 0);
            found.extend(open.map(|it| Aborted {
                partition: format!("{topic}-{}", row.partition_index),
                producer_id: *it.producer_id,
                first_offset: it.current_txn_start_offset,
            }));
        }
    }
    Ok(())
}

/// A broker that has not heard of the promotion refuses writes for good. Each hears before it reports, and one that is
/// cut off serves no client once its lease is over.
fn await_brokers(target: &Target, name: &str) {
    let have_heard = || {
        anyhow::Ok(status::reports(target, name)?.len() >= target.status_via(None)?.brokers.len())
    };
    let began = Instant::now();
    while began.elapsed() < LEASE + LEASE_MARGIN && !have_heard().unwrap_or(false) {
        std::thread::sleep(ASK_AGAIN_AFTER);
    }
}

fn print(target: &Target, name: &str, promotion: &Promotion) -> ExitCode {
    await_brokers(target, name);
    target.print(promotion, |Promotion { topics, missing, aborted, in_doubt, lifted_bans, kept_bans, surplus_acls, groups_moved, groups_left, share_repeats }| {
        let mut lines = vec![format!("The mirror '{name}' is promoted.")];
        lines.extend((!topics.is_empty()).then(|| format!("These topics take writes now: {}", some_of(topics))));
        for (fate, bans) in [("are undone here", lifted_bans), ("hold here too", kept_bans)] {
            lines.extend((!bans.is_empty()).then(|| format!("\nThese changes of the source's ACLs {fate}:\n{}", bans::list(bans))));
        }
        if !surplus_acls.is_empty() {
            lines.push("\nThese ACLs hold here, and not at the source:".to_owned());
            lines.extend(surplus_acls.iter().map(|it| format!("- {it}")));
        }
        if !groups_moved.is_empty() {
            let groups = hawser_model::text::escape_line(&some_of(groups_moved)).to_string();
            lines.push(format!("\nThese groups have members or commits here, and go on from where they are here: {groups}"));
        }
        if !groups_left.is_empty() {
            let groups = hawser_model::text::escape_line(&some_of(groups_left)).to_string();
            lines.push(format!("\nThese share or Streams groups do not go on here as they are: {groups}"));
        }
        if !share_repeats.is_empty() {
            let row = |(group, count): (&String, &Option<u64>)| [hawser_model::text::escape_line(group).to_string(), count.map_or("unknown".into(), |it| it.to_string())];
            lines.push("\nThese share groups go on from their starts, and are given again what they had finished beyond those.".to_owned());
            lines.push(show::table(["SHARE GROUP", "REPEATS AT MOST"], share_repeats.iter().map(row)));
        }
        if !missing.is_empty() {
            lines.push("\nThis may be missing here:".to_owned());
            lines.extend(missing.iter().map(|it| format!("- {}", hawser_model::text::escape_line(it))));
        }
        if !aborted.is_empty() {
            let row = |it: &Aborted| [it.partition.clone(), it.producer_id.to_string(), it.first_offset.to_string()];
            lines.push("\nThese transactions were open, and are aborted. The source may have committed them.".to_owned());
            lines.push(show::table(["PARTITION", "PRODUCER", "FIRST OFFSET"], aborted.iter().map(row)));
        }
        if *in_doubt > 0 {
            lines.push(format!(
                "\nIn doubt: {}, counted once in each partition. They were committed, but may lack parts here. read_committed consumers wait there. \
                 `hawser transaction list` shows them. `hawser transaction abort --restored` hides them all, and `commit` in \
                 place of `abort` shows what there is of them.",
                show::count(*in_doubt, "transaction")
            ));
        }
        lines.join("\n")
    });
    ExitCode::SUCCESS
}
