//! `hawser mirror reverse`: makes the site that was failed over from a copy of the one that took its place.
//!
//! # Invariant
//!
//! It deletes only topics of which the other cluster has a promoted copy, and only by the id that this copy names.
//! Unless the operator accepts the loss, none of them has an offset beyond its fork. It may be killed and run again.

use std::thread::sleep;

use anyhow::{Result, ensure};
use hawser_mirror::progress;
use hawser_model::Offset;
use hawser_model::metadata::MirrorState;
use hawser_node::api::{MirrorPlan, NewMirror};
use hawser_protocol::peer::admin::{MirrorChange, Request};
use serde::Serialize;

use super::promote::QUIET;
use super::{change, create, some_of, status};
use crate::commands::topic;
use crate::remote::{self, Target};
use crate::show;

#[derive(clap::Args)]
#[group(id = "reversal")]
pub struct Arguments {
    #[command(flatten)]
    mirror: create::Arguments,
    /// Go on although this cluster has records that the other lacks
    #[arg(long, conflicts_with = "plan")]
    accept_loss: bool,
}

#[derive(Serialize)]
struct Reversal {
    topics: Vec<String>,
    lost: Vec<Lost>,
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
    let new = mirror.new_mirror(target)?;
    let MirrorPlan { promoted, .. } =
        create::submit(target, &NewMirror { is_plan: true, ..new.clone() })?;
    let survey = || {
        let is_replaced = |name: &str, id| promoted.get(name).is_some_and(|it| it.source_id == id);
        target.remote()?.survey(|name, it| is_replaced(name, it.id), |_| false)
    };
    let before = survey()?;
    ensure!(
        !before.topics.is_empty(),
        "--from has no promoted copy of any topic of this cluster; run this at the site that was failed \
         over from, or see `hawser mirror list` if that has been done"
    );
    sleep(QUIET);
    let own = survey()?;
    let written = progress::written(&before, &own);
    ensure!(
        written.is_empty(),
        "this cluster is still being written; stop the clients of {}",
        some_of(&written)
    );

    let mut lost = Vec::new();
    for (name, topic) in &own.topics {
        for (partition, end) in (0..).zip(&topic.ends) {
            let from = promoted[name].forks.get(partition as usize).copied().unwrap_or_default();
            let until = end.map(|it| it.high_watermark);
            if until.is_none_or(|it| it > from) {
                lost.push(Lost { topic: name.clone(), partition, from, until });
            }
        }
    }
    let is_done = !new.is_plan && (accept_loss || lost.is_empty());
    if is_done {
        // The mirror comes first, so that nothing is deleted unless it can be copied again.
        forget_if_spent(target, &new)?;
        create::submit(target, &new)?;
        for (name, surveyed) in &own.topics {
            let listed = target.topic(name)?;
            ensure!(surveyed.id == listed.topic_id.into(), "{name} has just been created anew");
            topic::change(target, &Request::DeleteTopics(vec![remote::id_of(&listed)]))?;
        }
    }
    let reversal = Reversal { topics: own.topics.into_keys().collect(), lost, is_done };
    target.print(&reversal, |it| describe(it, &new.name));
    ensure!(
        is_done || new.is_plan,
        "save those records with `hawser consume`, and then give --accept-loss"
    );
    Ok(())
}

/// An interrupted run may have left a mirror of that name, and so may an earlier failover to this site.
fn forget_if_spent(target: &Target, new: &NewMirror) -> Result<()> {
    let reports = status::reports(target, &new.name).unwrap_or_default();
    match reports.first().and_then(|it| it.about.as_ref()) {
        Some(it) if it.state == MirrorState::Promoted || it.from == new.source.bootstrap => {
            change(target, &new.name, MirrorChange::Delete)
        }
        _ => Ok(()),
    }
}

fn describe(Reversal { topics, lost, is_done }: &Reversal, name: &str) -> String {
    let (verb, fate) = if *is_done { ("are", "are gone") } else { ("would be", "would be lost") };
    let mut lines = vec![format!(
        "These topics {verb} deleted here, with their configs and their groups' offsets, and copied from the other cluster: {}",
        some_of(topics)
    )];
    let row = |it: &Lost| {
        let until = it.until.map_or("?".to_owned(), |it| it.to_string());
        [it.topic.clone(), it.partition.to_string(), it.from.to_string(), until]
    };
    lines.push(match lost.is_empty() {
        true => "It has got all that was written to them here.".to_owned(),
        false => format!(
            "It never got, or has aborted, records at these offsets, which {fate}:\n{}",
            show::table(["TOPIC", "PARTITION", "FROM", "UNTIL"], lost.iter().map(row))
        ),
    });
    lines.push(match is_done {
        true => format!("`hawser mirror status {name}` shows how far it has come."),
        false => "Nothing has changed.".to_owned(),
    });
    lines.join("\n")
}
