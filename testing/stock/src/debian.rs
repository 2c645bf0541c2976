//! Programs that come from the system's packages.

use std::env;
use std::ffi::OsString;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::{once, run};

/// What a shell needs in order to find a program, and the program its libraries.
pub type Environment = Vec<(&'static str, OsString)>;

/// Makes sure that `program` is on the path, installing Debian's `package` if we may.
pub fn require(program: &str, package: &str) -> Result<()> {
    require_unless(|| is_on_path(program), program, package)
}

pub fn require_unless(is_installed: impl Fn() -> bool, program: &str, package: &str) -> Result<()> {
    let _lock = once::lock("debian")?;
    if is_installed() {
        return Ok(());
    }
    ensure!(is_root() && is_on_path("apt-get"), advice(program, package));
    eprintln!("installing Debian's {package}");
    let apt = |arguments: &[&str]| {
        run(Command::new("apt-get").env("DEBIAN_FRONTEND", "noninteractive").args(arguments))
    };
    apt(&["update"])?;
    apt(&["install", "--yes", "--no-install-recommends", package]).map(drop)
}

/// For a program that can run from anywhere, and whose package has its name. Without root, that
/// is unpacked into a folder of ours, where the program lies in `place`.
pub fn portable(program: &str, place: &str) -> Result<Environment> {
    if is_on_path(program) || is_root() {
        return require(program, program).map(|()| Environment::new());
    }
    let folder = once::install_once(program, &[] as &[&Path], |folder| unpack(program, folder))
        .with_context(|| advice(program, program))?;
    let path = env::var_os("PATH").unwrap_or_default();
    let path = [folder.join(place)].into_iter().chain(env::split_paths(&path));
    let native = format!("{}-linux-gnu", env::consts::ARCH);
    let [old, usual] = ["lib", "usr/lib"].map(|place| folder.join(place).join(&native));
    let libraries = [usual.join("pulseaudio"), usual, old];
    Ok(vec![("PATH", env::join_paths(path)?), ("LD_LIBRARY_PATH", env::join_paths(libraries)?)])
}

/// The package, and those that it needs and the system lacks.
fn unpack(package: &str, folder: &Path) -> Result<()> {
    let scratch = folder.join("apt");
    let (lists, archives) = (scratch.join("lists"), scratch.join("archives"));
    [&lists, &archives].iter().try_for_each(|it| fs::create_dir_all(it.join("partial")))?;
    let apt = |arguments: &[&str]| {
        let mut apt = Command::new("apt-get");
        apt.arg(format!("-oDir::State::Lists={}", lists.display()));
        apt.arg(format!("-oDir::Cache={}", scratch.display())).arg("-oDebug::NoLocking=true");
        run(apt.args(arguments))
    };
    apt(&["update"])?;
    apt(&["install", "--download-only", "--reinstall", "-y", "--no-install-recommends", package])?;
    for entry in fs::read_dir(&archives)? {
        let path = entry?.path();
        if path.extension() == Some("deb".as_ref()) {
            run(Command::new("dpkg-deb").arg("--extract").arg(path).arg(folder))?;
        }
    }
    Ok(fs::remove_dir_all(scratch)?)
}

fn advice(program: &str, package: &str) -> String {
    format!(
        "`{program}` is missing. Install it and try again. On Debian: sudo apt-get install {package}"
    )
}

fn is_root() -> bool {
    fs::metadata("/proc/self").is_ok_and(|process| process.uid() == 0)
}

pub fn is_on_path(program: &str) -> bool {
    let path = env::var_os("PATH").unwrap_or_default();
    env::split_paths(&path).any(|folder| folder.join(program).is_file())
}
