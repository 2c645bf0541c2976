//! Runs other programs.

use std::env;
use std::ffi::OsStr;
use std::process::Command;

use anyhow::{Context, Result, ensure};

/// Runs it to its end, and returns its standard output. A failure shows all that it printed.
pub fn run(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let [said, complaint] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    ensure!(output.status.success(), "{command:?} failed:\n{said}{complaint}");
    Ok(said.into_owned())
}

/// The cargo that runs us, at the repository's root. `arguments` are split at spaces.
pub fn cargo(arguments: &str) -> Command {
    cargo_like(env::var_os("CARGO").unwrap_or_else(|| "cargo".into()), arguments)
}

/// The same for a program that runs cargo.
pub fn cargo_like(program: impl AsRef<OsStr>, arguments: &str) -> Command {
    let mut cargo = Command::new(program);
    // Build scripts watch these, so passing on our own would rebuild their crates each time.
    for (name, _) in env::vars_os() {
        let text = name.to_string_lossy();
        if text.starts_with("CARGO_PKG_") || text.starts_with("CARGO_MANIFEST_") {
            cargo.env_remove(&name);
        }
    }
    cargo.current_dir(crate::root()).args(arguments.split(' '));
    cargo
}
