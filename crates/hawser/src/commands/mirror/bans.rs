//! What `hawser mirror promote` does about the [write bans](hawser_mirror::bans) that it has copied.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use hawser_mirror::bans::close_the_source;
use hawser_mirror::progress::Report;
use hawser_model::metadata::{Acl, Permission};

const HEADING: &str =
    "If the mirror copies ACLs, and the source took away rights to write in the last day";

#[derive(clap::Args)]
pub struct Choice {
    /// That was for the cut-over: give them back here
    #[arg(long, help_heading = HEADING)]
    lift_bans: bool,
    /// But not to this user. It may be given several times
    #[arg(long, help_heading = HEADING, value_name = "USER", requires = "lift_bans")]
    except: Vec<String>,
    /// That was meant to last
    #[arg(long, help_heading = HEADING, conflicts_with = "lift_bans")]
    keep_bans: bool,
}

/// Also those that are too old to be lifted, but keep everybody from writing.
pub fn to_be_named(report: &Report) -> BTreeSet<Acl> {
    report.about.iter().flat_map(|it| it.bans.iter().chain(&it.closing)).cloned().collect()
}

fn of(report: &Report) -> &[Acl] {
    report.about.as_ref().map_or(&[], |it| &it.bans)
}

impl Choice {
    /// The bans to lift. A failover is not held up for an answer, and keeps those that are in doubt.
    pub fn lifted(&self, report: &Report, is_forced: bool) -> Result<Vec<Acl>> {
        let bans = of(report);
        for user in &self.except {
            let is_known = bans.iter().any(|it| it.user == *user);
            ensure!(is_known, "nothing was promoted, since no ban names {user:?}\n{}", list(bans));
        }
        if self.lift_bans || !self.keep_bans && close_the_source(bans, report.topics.keys()) {
            return Ok(bans.iter().filter(|it| !self.except.contains(&it.user)).cloned().collect());
        }
        if bans.is_empty() || self.keep_bans || is_forced {
            return Ok(Vec::new());
        }
        bail!(
            "nothing was promoted, since these changes of the source's ACLs would refuse applications here too:\n{}\n\
             Give --lift-bans if they were for the cut-over, with --except for any user who is to stay out, or else --keep-bans",
            list(bans)
        )
    }
}

pub fn list(bans: &[Acl]) -> String {
    let line = |it: &Acl| match it.rule.permission {
        Permission::Deny => format!("- added: {it}"),
        Permission::Allow => format!("- removed: {it}"),
    };
    Vec::from_iter(bans.iter().map(line)).join("\n")
}
