//! A rolling upgrade from a real earlier release, with tiering, a mirror, transactions and logins.
//!
//! The cluster is upgraded, rolled back and upgraded again, and then its feature level is raised. Random
//! faults strike at each mix of the two releases, so each must recover from what the other has left.

use std::path::Path;

use anyhow::{Result, ensure};
use hawser_harness::{binary, retry_for};

use super::{Setup, Trial, Variety, run};
use crate::check::Summary;
use crate::nemesis::plan::{self, Step};
use crate::nemesis::{CONTROLLERS, DISKS_PER_BROKER, Fault, Misbehaviour};
use crate::record::PATIENCE;

/// `rounds` of faults follow each stage. The seed also says whether the second site is upgraded before the
/// first or after it.
pub fn upgrade(old: &Path, seed: u64, rounds: u32) -> Result<Summary> {
    let (old, new) = (std::path::absolute(old)?, binary()?);
    let setup = Setup { founder: Some(old.clone()), ..Setup::from_seed(seed) };
    let mut setup = setup.varied(Variety::SecureMirrored);
    // Or a member whose farewell was lost would keep its partitions for 45 s.
    setup.load.short_sessions = true;
    let nodes = Vec::from_iter(CONTROLLERS.into_iter().chain(1..=setup.brokers));
    let (early, late) = nodes.split_at(CONTROLLERS.len() + 1);
    run(setup, |trial| {
        let mut seeds = seed * 10..;
        let mut shake = |trial: &mut Trial, has_old_brokers: bool| {
            for step in plan::draw(seeds.next().expect("it has no end"), trial.scope, rounds) {
                // `ea781db6` stalls then, and is beyond mending. All that clients are told is still checked.
                if !(has_old_brokers && step == Step::Progress && trial.are_all_disks_sluggish()) {
                    trial.take(&step)?;
                }
            }
            trial.heal()
        };
        trial.begin_compaction();
        let is_copy_first = seed.is_multiple_of(2);
        if is_copy_first {
            trial.upgrade_second_site()?;
        }
        for (binary, nodes) in [(&new, early), (&new, late), (&old, early), (&old, late)] {
            trial.restart_as(binary, nodes)?;
            shake(trial, (binary, nodes) != (&new, late))?;
        }
        trial.restart_as(&new, &nodes)?;
        trial.nemesis.install_command_line(&new);
        trial.raise_feature_level()?;
        if !is_copy_first {
            trial.upgrade_second_site()?;
        }
        shake(trial, false)?;
        trial.progress_of_all_clients()
    })
}

impl Trial {
    /// One node at a time, as the runbook says. Writes must go on meanwhile.
    pub fn restart_as(&mut self, binary: &Path, nodes: &[u32]) -> Result<()> {
        self.pen.note(format!("nodes {nodes:?} change to {}", binary.display()));
        for &node in nodes {
            self.inject(&Fault::Terminate(node))?;
            self.progress()?;
            self.nemesis.install(node, binary);
            self.lift(&Fault::Terminate(node))?;
            self.heal()?;
            self.quorum()?;
        }
        Ok(())
    }

    fn are_all_disks_sluggish(&self) -> bool {
        let is_sluggish = |it: &&Fault| matches!(it, Fault::Misbehave(_, Misbehaviour::Sluggish));
        self.in_force.iter().filter(is_sluggish).count()
            >= self.scope.brokers as usize * DISKS_PER_BROKER
    }

    fn raise_feature_level(&self) -> Result<()> {
        let bootstrap = self.nemesis.cluster().bootstrap();
        let order = ["features", "upgrade", "--bootstrap", bootstrap];
        let check = [&order[..], &["--dry-run"]].concat();
        let said = retry_for(PATIENCE, || self.nemesis.hawser(&check))?;
        ensure!(said.contains("nothing has changed"), "the level cannot rise: {said}");
        self.pen.note(retry_for(PATIENCE, || self.nemesis.hawser(&order))?.trim());
        Ok(())
    }

    fn upgrade_second_site(&self) -> Result<()> {
        let site = self.second_site.as_ref().expect("the variety has one");
        site.order_upgrade();
        self.wait_at_most(2 * PATIENCE, "the second site's upgrade", || {
            site.is_upgrading().then(|| "it is still under way".into())
        })
    }
}
