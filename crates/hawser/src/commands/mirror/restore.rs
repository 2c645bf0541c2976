//! `hawser restore`: brings a topic back from its objects, through a mirror that has them as its source.
//!
//! # Invariant
//!
//! The topic takes no writes until every partition has all that the store had. The command may be killed
//! and run again, and the copy goes on meanwhile.

mod histories;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use hawser_model::Offset;
use hawser_model::metadata::{Mirror, MirrorState, Origin, Source};
use hawser_model::text::escape_line;
use hawser_node::api::{self, StoredTopic};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{
    ConfigChange, Edit, Layout, MirrorChange, NewTopic, Reply, Request, SourceTopic,
};
use indicatif::ProgressBar;
use serde_json::json;

use self::histories::Chosen;
use super::{change, status};
use crate::commands::pair::parse_pair;
use crate::commands::topic;
use crate::remote::{self, Brokers, Target};
use crate::show;

/// A broker lists every object for its answer.
const PATIENCE: Duration = Duration::from_secs(600);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: Target,
    /// The topic's name, or its folder if several have that name [default: list them]
    topic: Option<String>,
    /// Give it another name here
    #[arg(long = "as", value_name = "NAME", requires = "topic")]
    name: Option<String>,
    /// Change one of its configs. Unless retention.ms or retention.bytes is given, no record expires
    #[arg(long, value_name = "KEY=VALUE", value_parser = parse_pair, requires = "topic")]
    set: Vec<(String, String)>,
    /// Go on without transactions in doubt and damaged objects, and abort the transactions that are open there
    #[arg(long, requires = "topic")]
    accept_loss: bool,
    /// Where a partition has several histories: one's id, or `newest` for the one with the newest record
    #[arg(long, value_name = "ID", requires = "topic")]
    history: Vec<String>,
}

pub fn run(Arguments { target, topic, name, set, accept_loss, history }: Arguments) -> Result<()> {
    let mut all: Vec<StoredTopic> =
        target.get(&target.any_http_port()?, api::STORED_TOPICS, PATIENCE)?;
    let Some(wanted) = topic else {
        target.print(&all, |it| list(it));
        return Ok(());
    };
    all.retain(|it| it.name == wanted || it.folder == wanted);
    // An interrupted restore has uploaded a part of the topic under the same name.
    if all.iter().any(|it| !it.is_own) {
        all.retain(|it| !it.is_own);
    }
    ensure!(
        all.len() < 2,
        "several topics have that name; give one's folder instead:\n{}",
        list(&all)
    );
    let Some(mut topic) = all.pop() else {
        bail!("the object store has no topic '{wanted}'; `hawser restore` lists them");
    };
    let Chosen { offsets: stored, histories } =
        histories::choose(&target, &mut topic, &history, accept_loss)?;
    topic.name = name.unwrap_or(topic.name);
    let lifted = lift_retention(&mut topic.configs, set);

    check_configs(&target, &topic)?;
    // A topic is continued only by a mirror of the same name, so not after another choice.
    let choice = histories.values().map(|it| it.map_or(0, |it| it.checksum)).reduce(|a, b| a ^ b);
    let choice = choice.map(|it| format!("-{it:x}")).unwrap_or_default();
    let mirror = format!("restore-{:.200}{choice}", topic.name);
    delete_if_left(&target, &mirror)?;
    begin(
        &target,
        &mirror,
        &topic,
        Source { skips_damage: accept_loss, histories, ..Source::default() },
    )?;
    let configs = show::list(topic.configs.iter().map(|(key, value)| format!("{key}={value}")));
    eprintln!("Restoring with {}, and otherwise this cluster's defaults.", escape_line(&configs));
    wait(&target, &mirror, &topic.name, &stored)?;
    change(&target, &mirror, MirrorChange::Promote(Default::default()))?;
    // Each broker hears of the promotion before it reports, and only then takes writes.
    _ = status::reports(&target, &mirror);
    change(&target, &mirror, MirrorChange::Delete)?;

    target.print(&json!({ "topic": topic.name, "partitions": stored }), |_| {
        let rows = (0..).zip(&stored).map(|(index, it)| [index, it.start.get(), it.end.get()].map(|it| it.to_string()));
        format!(
            "{}\nThe topic '{}' is restored, and takes writes. It lacks what had not been uploaded, and its groups' offsets.",
            show::table(["PARTITION", "START", "END"], rows),
            topic.name
        )
    });
    if topic.configs["retention.ms"] == "-1" {
        eprintln!(
            "No record expires by age until you set retention.ms with `hawser topic settings`."
        );
    }
    if !lifted.is_empty() {
        eprintln!(
            "The store last knew of {}, which may be stale and was not restored.",
            escape_line(&show::list(lifted))
        );
    }
    Ok(())
}

fn list(topics: &[StoredTopic]) -> String {
    let rows = topics.iter().map(|it| {
        let cluster = if it.is_own { "this" } else { "another" }.to_owned();
        let newest = it.greatest_time.map(show::date).unwrap_or_default();
        [
            it.name.clone(),
            it.partitions.to_string(),
            show::bytes(it.bytes),
            newest,
            cluster,
            it.folder.clone(),
        ]
    });
    show::table(["TOPIC", "PARTITIONS", "SIZE", "NEWEST RECORD", "CLUSTER", "FOLDER"], rows)
}

/// No config in the store is known to be the last, and those that were defaults are not there. So each
/// limit that the operator has not given applies only to the disks, from where it deletes nothing.
/// Returns those limits, as far as the store has them.
fn lift_retention(
    configs: &mut BTreeMap<String, String>,
    set: Vec<(String, String)>,
) -> Vec<String> {
    let (given, mut lifted) = (BTreeMap::from_iter(set), Vec::new());
    configs.retain(|key, _| !key.starts_with("remote.log."));
    configs.insert("remote.storage.enable".into(), "true".into());
    for key in ["retention.ms", "retention.bytes"].into_iter().filter(|it| !given.contains_key(*it))
    {
        if let Some(old) = configs.insert(key.into(), "-1".into()).filter(|it| it != "-1") {
            lifted.push(format!("{key}={old}"));
            let local = format!("local.{key}");
            if configs.get(&local).is_none_or(|it| it == "-2") {
                configs.insert(local, old);
            }
        }
    }
    configs.extend(given);
    lifted
}

fn check_configs(target: &Target, topic: &StoredTopic) -> Result<()> {
    let layout = Layout::Counts { partitions: Some(1), replicas: None };
    let topics =
        vec![NewTopic { name: topic.name.clone(), layout, settings: topic.configs.clone() }];
    let reply = target.ask(&Request::CreateTopics { topics, validate_only: true })?;
    let Reply::Created(outcomes) = reply else { bail!("unexpected answer: {reply:?}") };
    // The topic may be that of an earlier run.
    let mut refusals = outcomes.into_iter().filter_map(Result::err);
    refusals
        .find(|it| it.code != ErrorCode::TopicAlreadyExists.code())
        .map_or(Ok(()), |it| bail!(it.message))
}

/// An earlier run may have left its mirror.
fn delete_if_left(target: &Target, mirror: &str) -> Result<()> {
    let reports = status::reports(target, mirror).unwrap_or_default();
    let is_left = reports.iter().filter_map(|it| it.about.as_ref()).any(|it| it.from.is_empty());
    if is_left { change(target, mirror, MirrorChange::Delete) } else { Ok(()) }
}

fn begin(target: &Target, mirror: &str, stored: &StoredTopic, source: Source) -> Result<()> {
    let StoredTopic { folder, id, name, partitions, configs, .. } = stored.clone();
    let new = Mirror {
        name: mirror.to_owned(),
        source,
        source_cluster: folder,
        selection: Default::default(),
        state: MirrorState::Running,
        permits: Default::default(),
    };
    change(target, mirror, MirrorChange::Create(new.into()))?;

    let copy = SourceTopic {
        name: name.clone(),
        id,
        partitions,
        configs: configs.clone(),
        trimmed: BTreeSet::new(),
    };
    // Each request creates only so many partitions.
    let topic = loop {
        let followed = change(target, mirror, MirrorChange::Follow(vec![copy.clone()]));
        followed.inspect_err(|_| _ = change(target, mirror, MirrorChange::Delete))?;
        let topic = Brokers::of(target)?.retry(|_| target.topic(&name))?;
        if topic.partitions.len() >= partitions as usize {
            break remote::id_of(&topic);
        }
    };
    let own = configs.into_iter().filter(|(key, _)| !Origin::dictates(key));
    let edits = own.map(|(key, value)| (key, Edit::Set(value))).collect();
    let topics = vec![ConfigChange { topic, replace_all: false, edits }];
    topic::change(target, &Request::AlterTopics { topics, validate_only: false })
}

fn wait(target: &Target, mirror: &str, topic: &str, stored: &[Range<Offset>]) -> Result<()> {
    let (bar, mut told) = (ProgressBar::new(stored.len() as u64), BTreeSet::new());
    let mut left = (0..).zip(stored).peekable();
    while left.peek().is_some() {
        std::thread::sleep(Duration::from_secs(1));
        let mut brokers = Brokers::of(target)?;
        let mut is_whole = |&(index, stored): &(i32, &Range<Offset>)| {
            brokers
                .bounds(topic, index)
                .is_ok_and(|it| it.start >= stored.start && it.end >= stored.end)
        };
        while left.next_if(&mut is_whole).is_some() {
            bar.inc(1);
        }
        let reports = status::reports(target, mirror)?;
        status::ensure_running(mirror, &reports)?;
        for trouble in reports.iter().flat_map(|it| &it.troubles) {
            if told.insert(trouble.clone()) {
                bar.suspend(|| eprintln!("{}", escape_line(trouble)));
            }
        }
    }
    bar.finish_and_clear();
    Ok(())
}
