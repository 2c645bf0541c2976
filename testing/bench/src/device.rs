//! The kinds of disk that people rent, and a way to give each broker one on a single machine.
//!
//! # Invariant
//!
//! No cap outlives its loop device, whose number others will reuse. A shell waits on a pipe that
//! only we hold open, and lifts the caps when it closes, even if that is because we were killed.

use std::cell::Cell;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};
use clap::ValueEnum;
use hawser_harness::{Sandbox, Volumes};
use rustix::fs::{major, minor};

/// The root group, because that is where this version of control groups charges writeback.
pub const BLKIO: &str = "/sys/fs/cgroup/blkio";
const LIFT_SCRIPT: &str = r#"read -r _
for device; do for cap in "$0"/blkio.throttle.*_device; do echo "$device 0" > "$cap"; done; done"#;
const MIB: u64 = 1 << 20;

/// Reads and writes are capped separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Device {
    /// 125 MiB and 3,000 operations a second.
    Cloud,
    /// 100 MiB and 300 operations a second.
    Slow,
}

/// Folders that are each an ext4 on a capped loop device.
pub struct CappedVolumes {
    lifter: Child,
    _volumes: Volumes,
}

impl Device {
    pub fn bytes_per_second(self) -> u64 {
        match self {
            Self::Cloud => 125 * MIB,
            Self::Slow => 100 * MIB,
        }
    }

    pub fn operations_per_second(self) -> u64 {
        match self {
            Self::Cloud => 3000,
            Self::Slow => 300,
        }
    }

    /// Moves the calling thread into a sandbox.
    pub fn mount(self, folders: &[PathBuf]) -> Result<CappedVolumes> {
        thread_local! {
            /// A sandbox has a network of its own, so two clusters must share one to reach each other.
            static ENTERED: Cell<Option<Sandbox>> = const { Cell::new(None) };
        }
        let sandbox = ENTERED.take().map_or_else(Sandbox::enter, Ok)?;
        let volumes = Volumes::mount_roomy(&sandbox, folders.to_vec())?;
        ENTERED.set(Some(sandbox));
        // Kafka would take it for a partition.
        folders.iter().try_for_each(|it| fs::remove_dir(it.join("lost+found")))?;
        let devices: Vec<_> = folders.iter().map(|it| number_under(it)).collect::<Result<_>>()?;
        let mut shell = Command::new("sh");
        shell.args(["-c", LIFT_SCRIPT, BLKIO]).args(&devices).process_group(0);
        let lifter = shell.stdin(Stdio::piped()).stderr(Stdio::null()).spawn()?;
        let capped = CappedVolumes { lifter, _volumes: volumes };
        let (bytes, operations) = (self.bytes_per_second(), self.operations_per_second());
        let caps = [
            ("read_bps", bytes),
            ("write_bps", bytes),
            ("read_iops", operations),
            ("write_iops", operations),
        ];
        for device in &devices {
            for (name, cap) in caps {
                fs::write(
                    format!("{BLKIO}/blkio.throttle.{name}_device"),
                    format!("{device} {cap}"),
                )
                .with_context(|| {
                    format!("--device needs root, and control groups v1 at {BLKIO}")
                })?;
            }
        }
        Ok(capped)
    }
}

impl Drop for CappedVolumes {
    fn drop(&mut self) {
        // Waiting closes the pipe.
        let _ = self.lifter.wait();
    }
}

/// The device that holds a folder, as `MAJOR:MINOR`.
pub fn number_under(folder: &Path) -> Result<String> {
    let number = fs::metadata(folder)?.dev();
    Ok(format!("{}:{}", major(number), minor(number)))
}
