//! `hawser restore`: brings a topic back from its objects, through a mirror that has them as its source.
//!
//! # Invariant
//!
//! The first run fixes the *plan*: the folder, and each partition's manifest. The mirror keeps it, with every loss
//! that is accepted. So the command may be killed and run again, the copy goes on meanwhile, and the last run reports
//! all. The topic takes no writes until it equals the plan.

mod doubts;
mod histories;
mod progress;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use hawser_model::Offset;
use hawser_model::metadata::{Mirror, MirrorState, Origin, TopicFolder};
use hawser_model::text::escape_line;
use hawser_node::api::{self, Restore, StoredTopic};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{
    ConfigChange, Edit, Layout, MOST_NEW_PARTITIONS, MirrorChange, NewTopic, Reply, Request,
    SourceTopic,
};
use serde_json::json;

use super::{change, status};
use crate::commands::pair::parse_pair;
use crate::commands::topic;
use crate::remote::{self, Brokers, Target};
use crate::show;

const TIERED: &str = "remote.storage.enable";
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
    /// Go on without transactions in doubt and damaged objects, and without the transactions that are open there
    #[arg(long, requires = "topic")]
    accept_loss: bool,
    /// Where a partition has several histories: one's id, `newest` for the one with the newest record, or `original`
    /// for the one that no copy of the cluster wrote
    #[arg(long, value_name = "ID", requires = "topic")]
    history: Vec<String>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let target = &arguments.target;
    let port = target.any_http_port()?;
    let mut all: Vec<StoredTopic> = target.get(&port, api::STORED_TOPICS, PATIENCE)?;
    let Some(wanted) = &arguments.topic else {
        target.print(&all, |it| list(it));
        return Ok(());
    };
    all.retain(|it| it.name == *wanted || it.folder == *wanted);
    let name = arguments.name.as_ref().or(all.first().map(|it| &it.name)).unwrap_or(wanted).clone();
    let begun: Vec<Restore> = target.get(&port, api::RESTORES, PATIENCE)?;
    let Restore { mut mirror, configs, source_id, .. } =
        match begun.into_iter().find(|it| it.topic == name) {
            Some(restore) => go_on(&arguments, &all, restore)?,
            None => begin(&arguments, wanted, all, name.clone())?,
        };

    let partitions =
        progress::wait(target, (&mut mirror, source_id), &name, arguments.accept_loss)?;
    if mirror.state != MirrorState::Promoted {
        doubts::spread(target, source_id, &mirror)?;
    }
    change(target, &mirror.name, MirrorChange::Promote(Default::default()))?;
    // Each broker hears of the promotion before it reports, and only then takes writes.
    _ = status::reports(target, &mirror.name);
    report(target, &name, &partitions, &mirror);
    if configs.get("retention.ms").is_some_and(|it| it == "-1") {
        eprintln!(
            "No record expires by age until you set retention.ms with `hawser topic settings`."
        );
    }
    change(target, &mirror.name, MirrorChange::Delete)
}

/// Fixes the plan, and creates the topic. `all` are the stored topics that the operator may mean.
fn begin(
    arguments: &Arguments,
    wanted: &str,
    mut all: Vec<StoredTopic>,
    name: String,
) -> Result<Restore> {
    let Arguments { target, set, accept_loss, history, .. } = arguments;
    let deleted = Vec::from_iter(all.extract_if(.., |it| it.is_deleted && it.folder != wanted));
    if !deleted.is_empty() {
        eprintln!(
            "These were deleted, or their tiering was turned off. To restore what is left of one, give its folder:\n{}",
            list(&deleted)
        );
        // Only a namesake in the same cluster has taken a deleted topic's place.
        let is_replaced = |it: &StoredTopic| all.iter().any(|by| by.id.0.0 == it.id.0.0);
        ensure!(
            deleted.iter().all(is_replaced),
            "a topic '{wanted}' was deleted, so give a folder; `hawser restore` lists them"
        );
    }
    ensure!(
        all.len() < 2,
        "several topics have that name; give one's folder instead:\n{}",
        list(&all)
    );
    let Some(mut stored) = all.pop() else {
        bail!("the object store has no topic '{wanted}'; `hawser restore` lists them");
    };
    let (mut source, is_forked) = histories::choose(target, &mut stored, history)?;
    source.losses.iter().try_for_each(|it| progress::ensure_accepted(it, *accept_loss))?;
    source.doubts = doubts::find(target, stored.id, &source, is_forked)?;
    let mirror = Mirror {
        name: format!("restore-{name:.200}"),
        source,
        source_cluster: stored.folder,
        selection: Default::default(),
        state: MirrorState::Running,
        permits: Default::default(),
        findings: Default::default(),
    };
    let configs = lift_retention(stored.configs, set);
    let restore = Restore { mirror, source_id: stored.id, topic: name, configs };
    check_topic(target, &restore, false)?;
    delete_if_left(target, &restore.mirror.name)?;
    create(target, &restore).map(|()| restore)
}

/// Takes up the plan of an earlier run, if this one asks for the same.
fn go_on(arguments: &Arguments, all: &[StoredTopic], mut restore: Restore) -> Result<Restore> {
    let Arguments { target, set, history, .. } = arguments;
    let Restore { mirror, topic, .. } = &restore;
    let stored = all.iter().find(|it| it.id == restore.source_id);
    // Its folder may have been emptied since. The new topic's name then means it, unless another stored one has that.
    let id = remote::id_of(&target.topic(topic)?);
    let is_new = |it: &StoredTopic| it.is_own && TopicFolder::from(it.id).topic == id;
    let means_it =
        |it: &String| it == topic && all.iter().all(is_new) || *it == mirror.source_cluster;
    let is_meant = stored.is_some() || arguments.topic.iter().any(means_it);
    ensure!(
        is_meant && histories::allows(target, stored, &mirror.source, history),
        "the topic '{topic}' is being restored from {} by another plan; to change that, delete the topic, and to \
         go on with it, give that folder and no --history",
        mirror.source_cluster
    );
    if mirror.state == MirrorState::Promoted {
        return Ok(restore);
    }
    match stored.filter(|_| !restore.configs.contains_key(TIERED)) {
        // That run ended before it had set the configs.
        Some(stored) => {
            let mut stored = stored.clone();
            histories::choose(target, &mut stored, history)?;
            restore.configs = lift_retention(stored.configs, set);
        }
        None => restore.configs.extend(set.iter().cloned()),
    }
    check_topic(target, &restore, true)?;
    create(target, &restore).map(|()| restore)
}

fn report(target: &Target, topic: &str, partitions: &[Range<Offset>], mirror: &Mirror) {
    let (folder, losses) = (&mirror.source_cluster, &mirror.source.losses);
    for loss in losses {
        eprintln!("Given up: {}: {}.", progress::describe(loss), escape_line(&loss.why));
    }
    doubts::advise(topic, &mirror.source);
    let result = json!({ "topic": topic, "folder": folder, "partitions": partitions, "losses": losses, "in_doubt": doubts::count(&mirror.source) });
    target.print(&result, |_| {
        let rows = (0..).zip(partitions).map(|(index, it)| [index, it.start.get(), it.end.get()].map(|it| it.to_string()));
        format!(
            "{}\nThe topic '{topic}' is restored from {folder}, and takes writes. It lacks {}what had not been uploaded, and its groups' offsets.",
            show::table(["PARTITION", "START", "END"], rows),
            if losses.is_empty() { "" } else { "what was given up, " }
        )
    });
}

fn list(topics: &[StoredTopic]) -> String {
    let rows = topics.iter().map(|it| {
        let cluster = if it.is_own { "this" } else { "another" }.to_owned();
        let newest = it.greatest_time.map(show::date).unwrap_or_default();
        [
            format!("{}{}", it.name, if it.is_deleted { " (deleted)" } else { "" }),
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
fn lift_retention(
    mut configs: BTreeMap<String, String>,
    set: &[(String, String)],
) -> BTreeMap<String, String> {
    let (given, mut lifted) = (BTreeMap::from_iter(set.iter().cloned()), Vec::new());
    configs.retain(|key, _| !key.starts_with("remote.log."));
    configs.insert(TIERED.into(), "true".into());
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
    if !lifted.is_empty() {
        eprintln!(
            "The store last knew of {}, which may be stale and is not restored.",
            escape_line(&show::list(lifted))
        );
    }
    configs
}

fn check_topic(target: &Target, restore: &Restore, may_exist: bool) -> Result<()> {
    let partitions = (restore.mirror.source.histories.len() as u32).min(MOST_NEW_PARTITIONS);
    let layout = Layout::Counts { partitions: Some(partitions), replicas: None };
    let topics =
        vec![NewTopic { name: restore.topic.clone(), layout, settings: restore.configs.clone() }];
    let reply = target.ask(&Request::CreateTopics { topics, validate_only: true })?;
    let Reply::Created(outcomes) = reply else { bail!("unexpected answer: {reply:?}") };
    let mut refusals = outcomes.into_iter().filter_map(Result::err);
    refusals
        .find(|it| !may_exist || it.code != ErrorCode::TopicAlreadyExists.code())
        .map_or(Ok(()), |it| bail!(it.message))
}

/// The mirror of an earlier run may have outlived its topic.
fn delete_if_left(target: &Target, mirror: &str) -> Result<()> {
    let reports = status::reports(target, mirror).unwrap_or_default();
    let is_left = reports.iter().filter_map(|it| it.about.as_ref()).any(|it| it.from.is_empty());
    if is_left { change(target, mirror, MirrorChange::Delete) } else { Ok(()) }
}

/// It may be repeated.
fn create(target: &Target, restore: &Restore) -> Result<()> {
    let Restore { mirror: new, source_id: id, topic: name, configs } = restore.clone();
    let (mirror, partitions) = (&restore.mirror.name, new.source.histories.len() as u32);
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
        change(target, mirror, MirrorChange::Follow(vec![copy.clone()]))?;
        let topic = Brokers::of(target)?.retry(|_| target.topic(&name))?;
        ensure!(
            topic.partitions.len() <= partitions as usize,
            "an earlier release began to restore '{name}'; delete the topic, and restore it anew"
        );
        if topic.partitions.len() == partitions as usize {
            break remote::id_of(&topic);
        }
    };
    let own = configs.into_iter().filter(|(key, _)| !Origin::dictates(key));
    let edits = own.map(|(key, value)| (key, Edit::Set(value))).collect();
    let topics = vec![ConfigChange { topic, replace_all: false, edits }];
    topic::change(target, &Request::AlterTopics { topics, validate_only: false })?;
    let configs = show::list(restore.configs.iter().map(|(key, value)| format!("{key}={value}")));
    eprintln!("Restoring with {}, and otherwise this cluster's defaults.", escape_line(&configs));
    Ok(())
}
