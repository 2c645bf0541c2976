//! `hawser mirror promote`.
//!
//! # Invariant
//!
//! Unless it is forced, a promotion is asked for only once the source has stood still for a while, with no
//! transaction open, and the copy has been seen to equal it. The promotion itself is one decision of the
//! controller's, so this command may be killed and run again at any moment.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use hawser_mirror::progress::{self, Progress, Report, Surveys};
use hawser_mirror::survey::Survey;
use hawser_model::Offset;
use hawser_model::metadata::{Acl, MirrorState};
use hawser_protocol::kafka::messages::describe_producers_request::TopicRequest;
use hawser_protocol::kafka::messages::{DescribeProducersRequest, TopicName};
use hawser_protocol::peer::admin::{CutOver, MirrorChange};
use serde::Serialize;

use super::bans::{self, Choice};
use super::status::{self, ASK_AGAIN_AFTER, Look, ensure_running, state_of};
use super::{change, some_of};
use crate::remote::{Brokers, Target, check};
use crate::show;

/// For how long the source must have stood still.
pub const QUIET: Duration = Duration::from_millis(1500);
/// A client that has just stopped may leave markers and commits on their way for this long.
const SETTLING: Duration = Duration::from_secs(3);
/// A failover waits no longer for a source that hangs.
const FORCED_PATIENCE: Duration = Duration::from_secs(3);
const DESCRIBE_PRODUCERS_VERSION: i16 = 0;

#[derive(Default, Serialize)]
struct Promotion {
    topics: Vec<String>,
    /// What the source has, or may have, and the copy lacks.
    missing: Vec<String>,
    aborted: Vec<Aborted>,
    lifted_bans: Vec<Acl>,
    kept_bans: Vec<Acl>,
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
) -> Result<ExitCode> {
    let (began, reports) = (Instant::now(), status::reports(target, name)?);
    if state_of(&reports) == Some(MirrorState::Promoted) {
        return Ok(print(target, name, &Promotion::default()));
    }
    ensure_running(name, &reports)?;
    let mut quiet = None;
    let look = loop {
        let outcome = look_again(target, name, &mut quiet);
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
    let mut promotion = promote(target, name, &look.reports, &look.source, &[], lifted)?;
    // Nothing here can fence the source, so this is the last chance to notice a client that is still there.
    if let Ok(after) = status::survey_source(target, name) {
        let written = progress::written(&look.source, &after).into_iter();
        promotion.missing.extend(
            written.map(|it| format!("{it} was written at the source during the promotion")),
        );
    }
    print(target, name, &promotion);
    ensure!(promotion.missing.is_empty(), "the source has writes that were not copied");
    Ok(ExitCode::SUCCESS)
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
    let look = Look::since(target, name, &before).map_err(Hindrance::Failure)?;
    let written = progress::written(&before, &look.source);
    if !written.is_empty() {
        return Err(Hindrance::Written(written));
    }
    // A survey with holes in it proves nothing about the partitions that it lacks.
    *quiet = (before == look.source).then_some((before, since));
    let is_ready = look.progress.caught_up && look.progress.open_transactions.is_empty();
    let is_ready = is_ready && look.progress.is_vouched_for(&look.reports, quiet_for);
    Ok((look, is_ready && quiet_for >= QUIET && quiet.is_some()))
}

pub fn by_force(target: &Target, name: &str, choice: &Choice) -> Result<ExitCode> {
    let running = status::reports(target, name)?;
    let lifted = choice.lifted(&running[0], true)?;
    match state_of(&running) {
        Some(MirrorState::Promoted) => return Ok(print(target, name, &Promotion::default())),
        // So that what is listed below is what the promotion finds.
        Some(_) => change(target, name, MirrorChange::Pause)?,
        None => {}
    }
    let reports = status::reports(target, name)?;
    let source = status::survey_source_within(target, name, FORCED_PATIENCE);
    let copy =
        status::survey_copy(target, &reports, source.as_ref().unwrap_or(&Survey::default()))?;
    let mut missing = match &source {
        Ok(source) => lacking(&Surveys { before: source, copy: &copy, after: source }, &reports),
        Err(why) => beyond_ends(&copy, &reports, why),
    };
    missing.extend(progress::uncompared(&running));
    let aborted = open_transactions(target, &copy, &reports, &mut missing);
    let promoted = promote(target, name, &reports, &copy, &aborted, lifted)?;
    let promotion = Promotion { missing, aborted, ..promoted };
    Ok(print(target, name, &promotion))
}

fn promote(
    target: &Target,
    name: &str,
    reports: &[Report],
    copied: &Survey,
    aborted: &[Aborted],
    lifted: Vec<Acl>,
) -> Result<Promotion> {
    let first_open = |partition: &str| {
        let open = aborted.iter().filter(|it| it.partition == partition);
        Offset::from_wire(open.map(|it| it.first_offset).min()?)
    };
    let forks = progress::forks(copied, &reports[0], first_open);
    let (lifted_bans, kept_bans) =
        bans::to_be_named(&reports[0]).into_iter().partition(|it| lifted.contains(it));
    change(target, name, MirrorChange::Promote(CutOver { forks, lifted }))?;
    // A leader that has not heard yet would refuse writes for good. Each hears before it reports.
    _ = status::reports(target, name);
    let topics = reports[0].topics.keys().cloned().collect();
    Ok(Promotion { topics, lifted_bans, kept_bans, ..Promotion::default() })
}

fn lacking(surveys: &Surveys, reports: &[Report]) -> Vec<String> {
    let Progress { topics, groups_behind, faults, problems, .. } = Progress::of(surveys, reports);
    let behind = topics.iter().filter(|it| it.lag_records > 0);
    let behind = behind.map(|it| {
        format!("{}: the last {} of the source", it.name, show::count(it.lag_records, "offset"))
    });
    let groups = (!groups_behind.is_empty())
        .then(|| format!("the latest offsets of {}", some_of(&groups_behind)));
    behind.chain(groups).chain(faults).chain(problems).collect()
}

fn beyond_ends(copy: &Survey, reports: &[Report], why: &anyhow::Error) -> Vec<String> {
    let seconds = reports.iter().map(|it| it.lag.seconds).fold(0.0, f64::max);
    let known = reports.iter().all(|it| it.lag.unmeasured == 0 && it.about.is_some());
    let when = if known {
        format!(", which last had everything {seconds:.0} s ago")
    } else {
        String::new()
    };
    let ends = copy.topics.iter().map(|(name, topic)| {
        let ends = topic
            .ends
            .iter()
            .map(|it| it.map_or("?".to_owned(), |it| it.high_watermark.to_string()));
        format!(
            "{name}: whatever the source has from these offsets on, by partition: {}",
            show::list(ends)
        )
    });
    let halts = reports[0].topics.iter().flat_map(|(name, origin)| {
        origin.halts.iter().map(move |(index, halt)| format!("{name}-{index}: {halt}"))
    });
    let unknown = format!("whatever was written or committed after the copy{when} ({why:#})");
    [unknown].into_iter().chain(ends).chain(halts).collect()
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

fn print(target: &Target, name: &str, promotion: &Promotion) -> ExitCode {
    target.print(promotion, |Promotion { topics, missing, aborted, lifted_bans, kept_bans }| {
        let mut lines = vec![format!("The mirror '{name}' is promoted.")];
        lines.extend((!topics.is_empty()).then(|| format!("These topics take writes now: {}", some_of(topics))));
        for (fate, bans) in [("are undone here", lifted_bans), ("hold here too", kept_bans)] {
            lines.extend((!bans.is_empty()).then(|| format!("\nThese changes of the source's ACLs {fate}:\n{}", bans::list(bans))));
        }
        if !missing.is_empty() {
            lines.push("\nThis may be missing here:".to_owned());
            lines.extend(missing.iter().map(|it| format!("- {}", hawser_model::text::escape_line(it))));
        }
        if !aborted.is_empty() {
            let row = |it: &Aborted| [it.partition.clone(), it.producer_id.to_string(), it.first_offset.to_string()];
            lines.push("\nThese transactions were open, and are aborted. The source may have committed them, and \
                        their records in other partitions may be committed here.".to_owned());
            lines.push(show::table(["PARTITION", "PRODUCER", "FIRST OFFSET"], aborted.iter().map(row)));
        }
        lines.join("\n")
    });
    ExitCode::SUCCESS
}
