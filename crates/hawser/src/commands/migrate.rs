//! `hawser migrate`: brings a stopped node's disks to the current format.

use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hawser_migrate::Folder;
use hawser_node::CONTROLLER_FOLDER;
use hawser_storage::Owner;
use hawser_storage::fs::RealFileSystem;

use super::node::Settings;
use crate::show;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    settings: Settings,
    /// Check that every disk can be migrated, and change nothing
    #[arg(long)]
    check: bool,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let config = arguments.settings.read()?;
    hawser_node::keep_files_private(&config);
    let owner = &Owner { cluster: config.cluster.clone(), node: config.id };

    let mut folders = Vec::new();
    for path in config.disks.iter().flat_map(|it| [it.clone(), it.join(CONTROLLER_FOLDER)]) {
        if config.disks.contains(&path) || path.exists() {
            let (folder, warnings) = lock_and_check(&path, owner).with_context(|| {
                format!("nothing has been changed, because {} cannot be migrated", path.display())
            })?;
            for warning in warnings.iter().filter(|_| arguments.check) {
                println!("{}: warning: {warning}", path.display());
            }
            folders.push((path, folder));
        }
    }
    if arguments.check {
        println!("Every disk can be migrated.");
        return Ok(());
    }
    let failures = thread::scope(|scope| {
        let start =
            |(path, folder): (PathBuf, _)| scope.spawn(move || migrate(&path, &folder, owner));
        let threads = Vec::from_iter(folders.into_iter().map(start));
        threads.into_iter().map(|it| it.join()).filter(|it| !matches!(it, Ok(true))).count()
    });
    ensure!(
        failures == 0,
        "{} could not be migrated; put that right, and run this command again",
        show::count(failures, "folder")
    );
    Ok(())
}

fn lock_and_check(path: &Path, owner: &Owner) -> Result<(Folder, Vec<String>)> {
    let folder = match Folder::lock(Arc::new(RealFileSystem::new(path))) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => {
            bail!("it is in use; stop the node first")
        }
        locked => locked?,
    };
    // The node could not open files that another user has written.
    for file in ["a.checkpoint", "metadata.log"].iter().flat_map(|it| path.join(it).metadata()) {
        let user = file.uid();
        ensure!(
            user == rustix::process::geteuid().as_raw(),
            "its files belong to user {user}; run this command as that user"
        );
    }
    folder.check(owner).map(|warnings| (folder, warnings))
}

/// Prints the progress and the outcome, and returns whether it succeeded.
fn migrate(path: &Path, folder: &Folder, owner: &Owner) -> bool {
    let (path, mut due) = (path.display(), Instant::now());
    let mut progress = |done, total| {
        if Instant::now() >= due {
            eprintln!("{path}: {} of {}", show::bytes(done), show::bytes(total));
            due = Instant::now() + PROGRESS_INTERVAL;
        }
    };
    let outcome = folder.migrate(owner, &mut progress);
    match &outcome {
        Ok(outcome) => println!("{path}: {outcome}"),
        Err(error) => eprintln!("{path}: {error:#}"),
    }
    outcome.is_ok()
}
