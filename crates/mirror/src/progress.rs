//! Compares a mirror's copy with its source.
//!
//! # Invariant
//!
//! A mirror has caught up only if both clusters have answered for every partition and group, and the copy has
//! all that the source had when it was asked, and nothing that the source had removed. Whatever is not known counts
//! against that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::Offset;
use hawser_model::metadata::{Acl, Findings, HaltCause, MirrorState, Origin, Selection};
use serde::{Deserialize, Serialize};

use crate::survey::{End, GroupKind, Survey, SurveyedTopic};
use crate::topics::fault;

pub const NO_TOPIC: &str = "the source shows the mirror's user no topic that matches; --topics is a \
                            regular expression, such as 'scans|bills'";
pub const DENIED_GROUPS: &str = "the source may hide a group that it denies to the mirror's user by name; allow \
                                 that user Describe on the cluster, or spell out each name in --groups";
pub const DENIED_TOPICS: &str = "the source may hide topics that match; allow the mirror's user Describe on the \
                                 cluster, or spell out in --topics each name that it may read";
pub const UNHEARD_DISKS: &str = "the source may hide topics that match on a broker or disk that does not answer, \
                                 or that Kafka before 4.0 cannot list; bring that back, or allow the mirror's user \
                                 every name that --topics matches, or spell out each name there";
const LACKING: &str = "its leader here lacks records that were copied; see `hawser status`";
const RECENTLY: Duration = Duration::from_secs(5);

/// What one broker knows of a mirror. It has none of the secrets.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub name: String,
    /// `None` for a mirror that was deleted, and whose topics are still read-only.
    pub about: Option<About>,
    pub topics: BTreeMap<String, Origin>,
    /// Of the partitions that this broker leads.
    pub lag: Lags,
    /// How many of those are known to equal their source, by topic.
    pub equal: BTreeMap<String, usize>,
    /// What has lately kept this broker from copying.
    pub troubles: Vec<String>,
    /// For the groups that this broker coordinates.
    pub moved: Moved,
    /// Once the mirror is promoted, its topics' [`Origin::forks`].
    #[serde(default)]
    pub forks: BTreeMap<String, Vec<Offset>>,
    /// Where the logs end, committed or not, that this broker leads and knows a reversal to have closed.
    #[serde(default)]
    pub closed: BTreeMap<String, BTreeMap<u32, Offset>>,
    /// What would become [`Origin::tails`], of the partitions that are `equal`.
    #[serde(default)]
    pub tails: BTreeMap<String, BTreeSet<u64>>,
    /// The partitions that this broker leads without all that was copied, whatever a comparison once found.
    #[serde(default)]
    pub lacking: Vec<String>,
}

/// By group, topic and partition: where a group goes its own way here, with the last offset that was copied, if any.
pub type Moved = BTreeMap<String, BTreeMap<String, BTreeMap<u32, Option<Offset>>>>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct About {
    pub state: MirrorState,
    pub from: Vec<String>,
    pub selection: Selection,
    /// See [`crate::bans`].
    pub bans: Vec<Acl>,
    /// See [`crate::bans::closing`]. Also the bans that this cluster had by itself.
    pub closing: Vec<Acl>,
    /// See [`hawser_model::mirroring::surplus`].
    #[serde(default)]
    pub surplus: Vec<Acl>,
    #[serde(default)]
    pub findings: Findings,
    /// See [`hawser_model::metadata::Source::is_exposed`].
    #[serde(default)]
    pub is_exposed: bool,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Lags {
    pub records: u64,
    /// The longest that a partition has gone without having all that the source had.
    pub seconds: f64,
    /// About how many partitions the source has lately answered, about how many it has not, and how many have halted.
    pub measured: u64,
    pub unmeasured: u64,
    pub halted: u64,
    /// How many have yet to be compared with the source, as that was this many seconds ago.
    pub uncompared: u64,
    pub unwatched_seconds: f64,
    /// How many [complaints](hawser_model::mirroring::complaints) the whole mirror has.
    #[serde(default)]
    pub complaints: u64,
    /// It rises for as long as some comparison goes forward.
    pub comparison_steps: u64,
}

#[derive(Debug, Default, Serialize)]
pub struct Progress {
    pub caught_up: bool,
    pub lag_records: u64,
    pub topics: Vec<TopicProgress>,
    pub groups_copied: usize,
    pub groups_behind: Vec<String>,
    /// The groups that have members or commits of their own here, and are left alone.
    pub groups_moved: Vec<String>,
    /// Those of them that have gone on at the source too, so that nobody can tell where they should go on.
    pub groups_split: Vec<String>,
    pub open_transactions: Vec<String>,
    /// The partitions in which the source has records that it does not serve yet.
    pub uncommitted: Vec<String>,
    /// See [`Survey::blind_spots`] and [`Survey::unserved_groups`].
    pub blind_spots: Vec<String>,
    pub unserved_groups: BTreeMap<String, GroupKind>,
    /// What will not mend by waiting.
    pub faults: Vec<String>,
    /// What may.
    pub problems: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct TopicProgress {
    pub name: String,
    pub partitions: usize,
    pub lag_records: u64,
}

/// The source is surveyed before the copy and after it, since both may be changing.
pub struct Surveys<'a> {
    pub before: &'a Survey,
    pub copy: &'a Survey,
    pub after: &'a Survey,
}

impl Progress {
    /// There is a report from each broker, and the first has the latest metadata.
    pub fn of(surveys: &Surveys, reports: &[Report]) -> Self {
        let (mut progress, copies) = (Self::default(), &reports[0].topics);
        for (name, topic) in &surveys.before.topics {
            if surveys.after.topics.get(name).is_some_and(|it| it.id == topic.id) {
                progress.add_topic(surveys, name, topic, copies.get(name));
            }
        }
        for (name, origin) in copies {
            let fault = fault(Some(origin), surveys.after.topics.get(name).map(|it| it.id));
            progress.faults.extend(fault.map(|why| format!("{name}: {why}")));
        }
        if progress.topics.is_empty() && progress.faults.is_empty() {
            progress.problems.push(NO_TOPIC.to_owned());
        }
        let mut lacking = reports.iter().flat_map(|it| &it.lacking);
        progress.problems.extend(lacking.next().map(|first| match lacking.count() {
            0 => format!("{first}: {LACKING}"),
            more => format!("{first} and {more} more: {LACKING}"),
        }));
        progress.add_groups(surveys, reports);
        progress.blind_spots.clone_from(&surveys.after.blind_spots);
        progress.unserved_groups.clone_from(&surveys.after.unserved_groups);
        let unknowns = [surveys.before, surveys.after, surveys.copy].map(Survey::unknowns);
        progress.problems.extend(BTreeSet::from_iter(unknowns.into_iter().flatten()));
        progress.problems.extend(surveys.after.settings_problem.clone());
        let is_running =
            reports[0].about.as_ref().is_some_and(|it| it.state == MirrorState::Running);
        let uncompared = uncompared(reports).filter(|_| is_running);
        if uncompared.is_some() {
            progress.problems.extend(uncompared);
        } else if is_running
            && progress.lag_records == 0
            && progress.faults.is_empty()
            && !progress.is_vouched_for(reports, RECENTLY)
        {
            progress
                .problems
                .push("not every partition has lately been checked against the source".into());
        }
        let Self { lag_records, groups_behind, faults, problems, .. } = &progress;
        progress.caught_up = *lag_records == 0
            && groups_behind.is_empty()
            && faults.is_empty()
            && problems.is_empty();
        progress
    }

    /// What holds up a promotion although the copy has all that the mirror can see and copy.
    pub fn hindrances(&self) -> impl Iterator<Item = String> {
        let groups = self.unserved_groups.iter().map(|(name, kind)| kind.describe(name));
        self.blind_spots.iter().cloned().chain(groups)
    }

    /// Whether all the [hindrances](Self::hindrances) are configs, which the mirror may be about to copy.
    pub fn lacks_only_group_configs(&self) -> bool {
        let mut kinds = self.unserved_groups.values();
        self.blind_spots.is_empty() && kinds.all(|it| matches!(it, GroupKind::OtherConfigs(_)))
    }

    /// Whether nothing is left to be decided at the source.
    pub fn is_settled(&self) -> bool {
        self.caught_up
            && self.open_transactions.is_empty()
            && self.uncommitted.is_empty()
            && self.groups_split.is_empty()
    }

    /// Equal end offsets do not show that the records are the same. The leaders do: see [`crate::trust`].
    pub fn is_vouched_for(&self, reports: &[Report], within: Duration) -> bool {
        let partitions: usize = self.topics.iter().map(|it| it.partitions).sum();
        reports.iter().map(|it| it.lag.measured).sum::<u64>() >= partitions as u64
            && reports.iter().all(|Report { lag, .. }| {
                lag.unmeasured + lag.uncompared == 0
                    && lag.seconds.max(lag.unwatched_seconds) <= within.as_secs_f64()
            })
    }

    fn add_topic(
        &mut self,
        surveys: &Surveys,
        name: &str,
        source: &SurveyedTopic,
        origin: Option<&Origin>,
    ) {
        let copy = surveys.copy.topics.get(name);
        match origin {
            Some(origin) if origin.source_id != source.id => return,
            None if copy.is_some() => {
                return self
                    .faults
                    .extend(fault(None, Some(source.id)).map(|why| format!("{name}: {why}")));
            }
            _ => {}
        }
        let (mut lag_records, mut unknown) = (0, Vec::new());
        for (index, before) in (0..).zip(&source.ends) {
            let (here, after) = (surveys.copy.end(name, index), surveys.after.end(name, index));
            self.uncommitted
                .extend(after.filter(|it| it.uncommitted > 0).map(|_| format!("{name}-{index}")));
            let [there, copied] =
                [*before, here].map(|it| it.map_or(0, |it| it.high_watermark.get()));
            lag_records = there.saturating_sub(copied).saturating_add(lag_records);
            let [start_before, start_here, start_after] =
                [surveys.before, surveys.copy, surveys.after].map(|it| it.start(name, index));
            let after = before.and(start_before).and(start_after).and(after);
            let fault = origin
                .and_then(|it| partition_fault(surveys.copy, surveys.after, (name, it), index));
            match (fault, after, start_here.and(here)) {
                (Some(fault), ..) => self.faults.push(format!("{name}-{index}: {fault}")),
                (_, None, _) => unknown.push((index, "the source's leader does not answer")),
                (.., None) if copy.is_none_or(|it| it.ends.len() <= index as usize) => {
                    unknown.push((index, "it has yet to be created here"))
                }
                (.., None) => unknown.push((index, "its leader here does not answer")),
                (_, Some(after), Some(here)) if here.high_watermark > after.high_watermark => {
                    unknown.push((index, "the copy is longer than the source"))
                }
                _ if start_here < start_before && there <= copied => {
                    unknown.push((index, "the copy still has records that the source has deleted"))
                }
                (_, Some(after), Some(here))
                    if after.has_open_transaction || here.has_open_transaction =>
                {
                    self.open_transactions.push(format!("{name}-{index}"))
                }
                _ => {}
            }
        }
        self.problems.extend(unknown.first().map(|(index, why)| match unknown.len() - 1 {
            0 => format!("{name}-{index}: {why}"),
            more => format!("{name}-{index} and {more} more: {why}"),
        }));
        self.lag_records = self.lag_records.saturating_add(lag_records);
        self.topics.push(TopicProgress {
            name: name.to_owned(),
            partitions: source.ends.len(),
            lag_records,
        });
    }

    fn add_groups(&mut self, &Surveys { before, copy, after }: &Surveys, reports: &[Report]) {
        self.open_transactions
            .extend(after.pending.iter().map(|it| format!("the offsets of group {it}")));
        for group in BTreeSet::from_iter(before.groups.keys().chain(copy.groups.keys())) {
            let topics = [before, copy].into_iter().filter_map(|it| it.groups.get(group)).flatten();
            let (mut is_behind, mut has_moved, mut is_split) = (false, false, false);
            for (topic, &index) in
                topics.flat_map(|(topic, it)| it.keys().map(move |index| (topic, index)))
            {
                let [earlier, here, later] =
                    [before, copy, after].map(|it| it.committed(group, topic, index));
                let notes = [before, copy, after]
                    .map(|it| Some(&it.groups.get(group)?.get(topic)?.get(&index)?.1));
                match reports.iter().find_map(|it| it.moved.get(group)?.get(topic)?.get(&index)) {
                    Some(&left_at) => {
                        has_moved = true;
                        let has_gone_on =
                            here.and(left_at).map_or(here < later, |_| left_at != later);
                        is_split |= later.is_some() && here != later && has_gone_on;
                    }
                    None if earlier == later => {
                        is_behind |= here != later || notes[0] == notes[2] && notes[1] != notes[2]
                    }
                    None => is_behind |= !(earlier.min(later)..=earlier.max(later)).contains(&here),
                }
            }
            self.groups_split.extend(is_split.then(|| group.clone()));
            match before.groups.contains_key(group) {
                _ if is_behind => self.groups_behind.push(group.clone()),
                true if has_moved => self.groups_moved.push(group.clone()),
                is_the_sources => self.groups_copied += usize::from(is_the_sources),
            }
        }
    }
}

/// How a partition's copy differs from its source for good, if it does. The source must have been surveyed later.
pub fn partition_fault(
    copy: &Survey,
    source: &Survey,
    (topic, origin): (&str, &Origin),
    index: u32,
) -> Option<String> {
    origin.halts.get(&index).map(ToString::to_string).or_else(|| {
        let (here, there) = copy.start(topic, index).zip(source.start(topic, index))?;
        (there < here && source.topics[topic].id == origin.source_id).then(|| {
            format!("the source has records again that it had deleted, and the copy lacks its offsets {there} to {here}")
        })
    })
}

/// See [`Origin::forks`]. Where that offset is not known, it is 0. A transaction that is open will be
/// aborted here, and may have been committed at the source, so the fork lies before the `first_open` one.
pub fn forks(
    copy: &Survey,
    report: &Report,
    first_open: impl Fn(&str) -> Option<Offset>,
) -> BTreeMap<String, Vec<Offset>> {
    let forks = report.topics.iter().filter_map(|(name, origin)| {
        let fork =
            |(index, end): (u32, &Option<End>)| match origin.halts.get(&index).map(|it| it.cause) {
                Some(HaltCause::Truncated(_) | HaltCause::LostHere) => Offset::ZERO,
                _ if end.is_some_and(|it| it.has_open_transaction) => {
                    first_open(&format!("{name}-{index}")).unwrap_or_default()
                }
                _ => end.map_or(Offset::ZERO, |it| it.high_watermark),
            };
        Some((name.clone(), (0..).zip(&copy.topics.get(name)?.ends).map(fork).collect()))
    });
    forks.collect()
}

/// Says how many partitions are not known to equal their source, if any.
pub fn uncompared(reports: &[Report]) -> Option<String> {
    let count: u64 = reports.iter().map(|it| it.lag.uncompared).sum();
    (count > 0)
        .then(|| format!("the comparison with the source is not over in {count} of the partitions"))
}

/// The topics and groups that were written between two surveys of one cluster.
pub fn written(before: &Survey, after: &Survey) -> Vec<String> {
    let is_written = |name: &String, now: &SurveyedTopic| {
        let differ =
            |ends: (&Option<_>, &Option<_>)| ends.0.zip(*ends.1).is_some_and(|(a, b)| a != b);
        before.topics.get(name).is_none_or(|it| {
            (it.id, it.ends.len()) != (now.id, now.ends.len())
                || it.ends.iter().zip(&now.ends).any(differ)
        })
    };
    let topics = after.topics.iter().filter(|(name, now)| is_written(name, now));
    let groups = after.groups.iter().filter(|(name, now)| {
        before.groups.get(*name).map_or(before.groups_failure.is_none(), |it| it != *now)
    });
    let topics = topics.map(|(name, _)| format!("topic {name}"));
    topics.chain(groups.map(|(name, _)| format!("group {name}"))).collect()
}
