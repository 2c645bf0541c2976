//! Gives each broker cores of its own, as if it had a machine of that size.

use std::sync::LazyLock;

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// The cores that this process was given, before it left any to brokers.
pub static ALL: LazyLock<Vec<usize>> = LazyLock::new(|| {
    let allowed = sched_getaffinity(None).expect("a thread may ask for its own cores");
    let count = std::thread::available_parallelism().map_or(1, usize::from);
    (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).take(count).collect()
});

/// Calls `start` for each broker on that broker's cores, which its process inherits. This thread,
/// and those that it starts from now on, keep to the cores that are left.
pub fn share_out(
    brokers: u16,
    cores_each: u16,
    mut start: impl FnMut(u32) -> Result<()>,
) -> Result<()> {
    let taken = usize::from(brokers) * usize::from(cores_each);
    ensure!(taken < ALL.len(), "--broker-cores needs over {taken} cores, and has {}", ALL.len());
    for (broker, cores) in (1..).zip(ALL[..taken].chunks(cores_each.into())) {
        keep_to(cores)?;
        start(broker)?;
    }
    keep_to(&ALL[taken..])
}

fn keep_to(cores: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    Ok(sched_setaffinity(None, &set)?)
}
