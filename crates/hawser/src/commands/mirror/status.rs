//! `hawser mirror status` and `list`. A broker surveys the source, and this command surveys the copy as any
//! client would, so what it calls copied has been committed.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hawser_mirror::progress::{Progress, Report, Surveys};
use hawser_mirror::survey::Survey;
use hawser_mirror::topics::Selector;
use hawser_model::metadata::MirrorState;
use hawser_node::api;
use serde::Serialize;

use super::some_of;
use crate::remote::http::OtherRelease;
use crate::remote::{Brokers, Target};
use crate::show;

pub const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);
/// A source that is being written counts as caught up with, once the copy has what it had this long ago.
const MOST_LAG: Duration = Duration::from_secs(10);
/// Each broker of a source that does not answer costs a survey ten seconds or more.
const PATIENCE: Duration = Duration::from_secs(60);
/// A look asks both clusters about every partition, which slows the copying. So while records are missing, it is rare.
const PAUSE_PER_LOOK: u32 = 10;

const EXPOSED: &str = "an earlier release has stored its password or key in the clear; give the nodes a \
                       security.node_secret_file, with which it is then encrypted";

#[derive(Serialize)]
struct Status<'a> {
    mirror: &'a str,
    state: &'static str,
    from: &'a [String],
    lag_seconds: f64,
    #[serde(flatten)]
    progress: &'a Progress,
    troubles: Vec<String>,
}

/// One comparison of the two clusters.
pub struct Look {
    pub reports: Vec<Report>,
    pub progress: Progress,
    /// The source, as it was last seen.
    pub source: Survey,
    pub copy: Survey,
}

/// What each broker that answers knows of the mirror.
pub fn reports(target: &Target, name: &str) -> Result<Vec<Report>> {
    let (mut brokers, mut found, mut failure) = (Brokers::of(target)?, Vec::new(), None);
    for id in brokers.ids() {
        match brokers
            .http_port(id)
            .and_then(|port| target.get::<Vec<Report>>(&port, api::MIRRORS, PATIENCE))
        {
            Ok(reports) => {
                let report = reports.into_iter().find(|it| it.name == name);
                found.push(report.context(Unknown(name.to_owned()))?)
            }
            Err(why) => failure = Some(why),
        }
    }
    // The last has the latest metadata.
    found.reverse();
    if found.is_empty() { Err(failure.context("no broker is up")?) } else { Ok(found) }
}

#[derive(Debug)]
struct Unknown(String);

impl std::fmt::Display for Unknown {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "there is no mirror '{}'; `hawser mirror list` shows them", self.0)
    }
}

pub fn state_of(reports: &[Report]) -> Option<MirrorState> {
    reports[0].about.as_ref().map(|it| it.state)
}

pub fn survey_source(target: &Target, name: &str) -> Result<Survey> {
    survey_source_within(target, name, PATIENCE)
}

pub fn survey_source_within(target: &Target, name: &str, timeout: Duration) -> Result<Survey> {
    ask_source(target, api::MIRROR_SOURCE, name, timeout)
}

pub fn survey_source_in_full(target: &Target, name: &str) -> Result<Survey> {
    ask_source(target, api::MIRROR_SOURCE_IN_FULL, name, PATIENCE)
}

fn ask_source(target: &Target, path: &str, name: &str, timeout: Duration) -> Result<Survey> {
    let path = path.replace("{name}", name);
    let (port, began) = (target.any_http_port()?, Instant::now());
    let mut answer = target.get(&port, &path, timeout);
    // Amid a rolling upgrade, any broker of this release will do.
    let is_other = |it: &Result<_>| it.as_ref().is_err_and(anyhow::Error::is::<OtherRelease>);
    if is_other(&answer) {
        let mut brokers = Brokers::of(target)?;
        let ports = brokers.ids().into_iter().filter_map(|id| brokers.http_port(id).ok());
        answer = ports
            .map(|it| target.get(&it, &path, timeout))
            .find(|it| !is_other(it))
            .unwrap_or(answer);
    }
    ensure!(answer.is_ok() || began.elapsed() < timeout, "the source was silent for {timeout:?}");
    answer.context("cannot ask the source")
}

/// Surveys this cluster, for the mirror's topics and groups, and the topics that `source` has.
pub fn survey_copy(target: &Target, reports: &[Report], source: &Survey) -> Result<Survey> {
    let is_wanted =
        |name: &str| source.topics.contains_key(name) || reports[0].topics.contains_key(name);
    let selector = reports[0].about.as_ref().and_then(|it| Selector::new(&it.selection).ok());
    let takes_group = |name: &str| selector.as_ref().is_some_and(|it| it.takes_group(name));
    target.remote()?.survey(|name, _| is_wanted(name), takes_group)
}

impl Look {
    /// Whether the copy has all that the source had `before`.
    pub fn since(
        target: &Target,
        name: &str,
        before: &Survey,
        survey: fn(&Target, &str) -> Result<Survey>,
    ) -> Result<Self> {
        // The reports come second, so that they list every topic that the mirror had created by then.
        let copy = survey_copy(target, &reports(target, name)?, before)?;
        let (reports, source) = (reports(target, name)?, survey(target, name)?);
        let progress = Progress::of(&Surveys { before, copy: &copy, after: &source }, &reports);
        Ok(Self { reports, progress, source, copy })
    }

    pub fn describe(&self, name: &str) -> String {
        describe(&status(name, &self.reports, &self.progress))
    }
}

pub fn run(target: &Target, name: &str, wait: Duration) -> Result<ExitCode> {
    let (began, mut reports) = (Instant::now(), reports(target, name)?);
    let (mut before, mut progress) = (None, Progress::default());
    while matches!(state_of(&reports), Some(MirrorState::Running | MirrorState::Paused)) {
        let mut look = || {
            let known = before.take().filter(|(_, at): &(_, Instant)| at.elapsed() < MOST_LAG);
            let (survey, at) = match known {
                Some(known) => known,
                None => (survey_source(target, name)?, Instant::now()),
            };
            let look = Look::since(target, name, &survey, survey_source)?;
            before = Some((survey, at));
            anyhow::Ok(look)
        };
        let looked_at = Instant::now();
        match look() {
            Ok(look) => (reports, progress) = (look.reports, look.progress),
            Err(why) if why.is::<Unknown>() || why.is::<OtherRelease>() => return Err(why),
            Err(why) => {
                reports = self::reports(target, name).unwrap_or(reports);
                progress = Progress { problems: vec![format!("{why:#}")], ..Progress::default() }
            }
        }
        if progress.caught_up || !progress.faults.is_empty() || began.elapsed() >= wait {
            break;
        }
        let pause = (looked_at.elapsed() * PAUSE_PER_LOOK).min(MOST_LAG / 2);
        await_records(
            target,
            name,
            Instant::now() + pause.min(wait.saturating_sub(began.elapsed())),
        );
    }
    if state_of(&reports) == Some(MirrorState::Promoted) {
        let strays = reports[0].about.iter().flat_map(|it| it.findings.strays_in_words());
        let problems = Vec::from_iter(strays.map(|(topic, what)| format!("{topic}: {what}")));
        progress = Progress { caught_up: problems.is_empty(), problems, ..Progress::default() };
    }
    target.print(&status(name, &reports, &progress), describe);
    Ok(if progress.caught_up { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Waits until the brokers know of no record that they lack, or else until the deadline.
fn await_records(target: &Target, name: &str, deadline: Instant) {
    let is_behind = |reports: Vec<Report>| reports.iter().any(|it| it.lag.records > 0);
    loop {
        std::thread::sleep(ASK_AGAIN_AFTER);
        if Instant::now() >= deadline || !reports(target, name).is_ok_and(is_behind) {
            return;
        }
    }
}

pub fn list(target: &Target) -> Result<()> {
    let reports: Vec<Report> = target.get(&target.any_http_port()?, api::MIRRORS, PATIENCE)?;
    let rows = Vec::from_iter(reports.iter().map(|it| {
        let pattern = it.about.as_ref().map(|it| &it.selection.topics);
        serde_json::json!({ "mirror": it.name, "state": word_for(it), "from": from(it), "topics": pattern })
    }));
    target.print(&rows, |_| {
        let row = |it: &Report| {
            let pattern = it.about.as_ref().map_or("-", |it| &it.selection.topics);
            [&it.name, word_for(it), &show::list(from(it)), pattern].map(str::to_owned)
        };
        show::table(["MIRROR", "STATE", "FROM", "TOPICS"], reports.iter().map(row))
    });
    Ok(())
}

fn word_for(report: &Report) -> &'static str {
    match report.about.as_ref().map(|it| it.state) {
        Some(MirrorState::Running) => "running",
        Some(MirrorState::Paused) => "paused",
        Some(MirrorState::Promoted) => "promoted",
        None => "deleted",
    }
}

fn from(report: &Report) -> &[String] {
    report.about.as_ref().map_or(&[], |it| &it.from)
}

fn status<'a>(mirror: &'a str, reports: &'a [Report], progress: &'a Progress) -> Status<'a> {
    let mut troubles = Vec::from_iter(reports.iter().flat_map(|it| it.troubles.clone()));
    // Without an answer from the source, only the metadata says which partitions have stopped.
    for (topic, origin) in reports[0].topics.iter().filter(|_| progress.topics.is_empty()) {
        troubles
            .extend(origin.halts.iter().map(|(index, halt)| format!("{topic}-{index}: {halt}")));
    }
    let findings = reports[0].about.iter().map(|it| &it.findings);
    let faults = findings.flat_map(|it| &it.faults);
    troubles.extend(faults.map(|(topic, why)| format!("{topic}: {why}")));
    troubles.retain(|it| !progress.caught_up && !progress.faults.contains(it));
    let missing = super::missing::concluded(reports).into_iter().flatten();
    troubles.extend(missing.map(|it| format!("may be missing: {it}")));
    let is_exposed = reports[0].about.as_ref().is_some_and(|it| it.is_exposed);
    troubles.extend(is_exposed.then(|| EXPOSED.to_owned()));
    let lag_seconds = reports.iter().map(|it| it.lag.seconds).fold(0.0, f64::max);
    Status {
        mirror,
        state: word_for(&reports[0]),
        from: from(&reports[0]),
        lag_seconds,
        progress,
        troubles,
    }
}

fn describe(
    &Status { mirror, state, from, lag_seconds, progress, ref troubles }: &Status,
) -> String {
    let from = show::list(from);
    let mut lines = vec![match state {
        "promoted" => format!("The mirror '{mirror}' from {from} has been promoted."),
        "deleted" => format!("The mirror '{mirror}' was deleted, and has left read-only topics."),
        _ if progress.caught_up => {
            format!("The mirror '{mirror}' from {from} is {state}, and has caught up.")
        }
        _ => format!(
            "The mirror '{mirror}' from {from} is {state}, and has not caught up. It is {lag_seconds:.1} s behind."
        ),
    }];
    if !progress.topics.is_empty() {
        let rows = progress.topics.iter();
        let rows =
            rows.map(|it| [it.name.clone(), it.partitions.to_string(), it.lag_records.to_string()]);
        lines.push(format!("\n{}", show::table(["TOPIC", "PARTITIONS", "LAG"], rows)));
        lines.push(format!(
            "The offsets of {} are up to date.",
            show::count(progress.groups_copied, "group")
        ));
    }
    let lists = [
        ("Groups that are behind", &progress.groups_behind),
        (
            "Groups that are left alone, since they have members or commits here",
            &progress.groups_moved,
        ),
        (
            "Groups that have gone on at both sites, and hold up the promotion until they are deleted at the one that is wrong",
            &progress.groups_split,
        ),
        ("Partitions with an open transaction", &progress.open_transactions),
        (
            "Partitions in which the source has yet to replicate records, as under min.insync.replicas",
            &progress.uncommitted,
        ),
    ];
    let lists = lists.into_iter().filter(|(_, names)| !names.is_empty());
    lines.extend(lists.map(|(what, names)| format!("{what}: {}", some_of(names))));
    let hindrances = Vec::from_iter(
        progress.hindrances().map(|it| format!("this holds up the promotion: {it}")),
    );
    let notes = progress.faults.iter().chain(&progress.problems).chain(&hindrances).chain(troubles);
    lines.extend(notes.map(|it| format!("- {}", hawser_model::text::escape_line(it))));
    if !progress.faults.is_empty() {
        lines.push(
            "What was copied is kept. To copy a topic afresh, delete it in this cluster."
                .to_owned(),
        );
    }
    lines.join("\n")
}

/// Fails unless the mirror can still catch up.
pub fn ensure_running(name: &str, reports: &[Report]) -> Result<()> {
    ensure!(
        state_of(reports).is_some(),
        "the mirror '{name}' was deleted; create it again, or give --force"
    );
    if state_of(reports) == Some(MirrorState::Paused) {
        bail!("the mirror '{name}' is paused; resume it first, or give --force");
    }
    Ok(())
}
