//! Caps how fast one node may write to the device under a folder. It needs root, and the `blkio`
//! controller of the first version of control groups.

use std::fs;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};

use super::Bottleneck;
use crate::device::{BLKIO, number_under};

pub struct Device {
    group: PathBuf,
    pid: u32,
    /// The node that has the replica now. It shows what a stream costs, which may be written twice.
    leaver: u32,
    number: String,
}

impl Device {
    pub fn under(folder: &Path, pid: u32, leaver: u32) -> Result<Self> {
        let group = Path::new(BLKIO).join(format!("hawser-bench-{pid}"));
        fs::create_dir(&group).with_context(|| format!("this needs root, and {BLKIO}"))?;
        let device = Self { group, pid, leaver, number: number_under(folder)? };
        fs::write(device.group.join("cgroup.procs"), pid.to_string())?;
        Ok(device)
    }
}

impl Bottleneck for Device {
    fn live_need(&self, watch: Duration, stream_bytes_per_second: f64) -> Result<f64> {
        let before = (bytes_written(self.pid)?, bytes_written(self.leaver)?);
        sleep(watch);
        let own = (bytes_written(self.pid)? - before.0) / watch.as_secs_f64();
        let leavers = (bytes_written(self.leaver)? - before.1) / watch.as_secs_f64();
        Ok(leavers.max(own + stream_bytes_per_second))
    }

    fn cap(&self, bytes_per_second: f64) -> Result<()> {
        let rule = format!("{} {bytes_per_second:.0}", self.number);
        Ok(fs::write(self.group.join("blkio.throttle.write_bps_device"), rule)?)
    }
}

fn bytes_written(pid: u32) -> Result<f64> {
    let counts = fs::read_to_string(format!("/proc/{pid}/io"))?;
    let written = counts.lines().find_map(|line| line.strip_prefix("write_bytes: "));
    Ok(written.context("the kernel does not count a process's writes")?.parse()?)
}

impl Drop for Device {
    fn drop(&mut self) {
        // The node may have gone already.
        let _ = fs::write(Path::new(BLKIO).join("cgroup.procs"), self.pid.to_string());
        let _ = fs::remove_dir(&self.group);
    }
}
