//! `hawser resume`: lets offline partitions go on without the holders that they wait for.

use anyhow::Result;
use hawser_model::NodeId;
use hawser_protocol::peer::admin::{Operation, Resume};

use super::controller::recover::start_without;
use crate::remote::Target;

#[derive(clap::Args)]
#[command(
    group = clap::ArgGroup::new("what").required(true).multiple(true),
    after_help = "Without --restored, this is your word that no remaining disk, of a broker or a \
                  controller, was restored from an older image. It then skips no offset, removes \
                  no broker, and accepts no known loss."
)]
pub struct Arguments {
    /// Go on without these brokers, or their unopened disks. They catch up when they return
    #[arg(long, group = "what", value_delimiter = ',', value_name = "BROKER")]
    without: Vec<u32>,
    /// Go on without the disks in whose place empty ones have come
    #[arg(long, group = "what")]
    empty_disks: bool,
    /// The remaining disks may be older than they look: accept the loss, and skip offsets. By
    /// itself, this concerns every offline partition
    #[arg(long, group = "what")]
    restored: bool,
    /// The controllers have lost decisions, but a remaining replica of each partition was in sync to
    /// the end. By itself, this concerns every offline partition
    #[arg(long, group = "what", conflicts_with = "restored")]
    in_sync: bool,
    /// Show what would be done, and do nothing
    #[arg(long)]
    plan: bool,
    /// Ask at this HTTP address of a broker, if no Kafka port is open
    #[arg(long, value_name = "HOST:PORT")]
    http: Option<String>,
    #[command(flatten)]
    target: Target,
}

pub fn run(
    Arguments { without, empty_disks, restored, in_sync, plan, http, target }: Arguments,
) -> Result<()> {
    let without = Vec::from_iter(without.into_iter().map(NodeId::new));
    if !plan {
        start_without(
            &target,
            http.as_deref(),
            &without,
            empty_disks || restored && without.is_empty(),
        )?;
    }
    let outcome = target.operate(
        Operation::Resume(Resume {
            without: without.into_iter().collect(),
            empty_disks,
            restored,
            in_sync,
        }),
        plan,
    )?;
    let heading = if plan { "Nothing was done. This would be the result:\n" } else { "" };
    target.print(&outcome, |it| heading.to_owned() + &it.remarks.join("\n"));
    Ok(())
}
