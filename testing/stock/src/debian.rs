//! Programs that come from the system's packages.

use std::env;
use std::os::unix::fs::MetadataExt;
use std::process::Command;

use anyhow::{Result, ensure};

use crate::{once, run};

/// Makes sure that `program` is on the path, installing Debian's `package` if we may.
pub fn require(program: &str, package: &str) -> Result<()> {
    let _lock = once::lock("debian")?;
    if is_on_path(program) {
        return Ok(());
    }
    let is_root = std::fs::metadata("/proc/self").is_ok_and(|process| process.uid() == 0);
    ensure!(
        is_root && is_on_path("apt-get"),
        "`{program}` is missing. Install it and try again. On Debian: sudo apt-get install {package}"
    );
    eprintln!("installing Debian's {package}");
    let apt = |arguments: &[&str]| {
        run(Command::new("apt-get").env("DEBIAN_FRONTEND", "noninteractive").args(arguments))
    };
    apt(&["update"])?;
    apt(&["install", "--yes", "--no-install-recommends", package])
}

fn is_on_path(program: &str) -> bool {
    let path = env::var_os("PATH").unwrap_or_default();
    env::split_paths(&path).any(|folder| folder.join(program).is_file())
}
