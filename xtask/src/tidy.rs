//! The conventions that neither rustfmt nor clippy checks.

mod circles;
mod documents;
mod manual;

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
pub use documents::files_in;

/// Aim for half of this. A longer file holds more than one concept.
const MAX_LINES: usize = 600;
/// Each hides unfinished work. They are split so that this file does not contain them.
const BANNED: [&str; 2] = [concat!("#[", "ignore"), concat!("allow(", "dead_code)")];

pub fn check() -> Result<()> {
    let mut complaints = Vec::new();
    for folder in ["crates", "testing", "xtask"] {
        visit(&hawser_stock::root().join(folder), &mut complaints)?;
    }
    complaints.extend(documents::broken_references(hawser_stock::root())?);
    complaints.extend(manual::faults(hawser_stock::root())?);
    complaints.extend(circles::in_workspace(hawser_stock::root())?);
    complaints.extend(crate::bugs::check_entries().err().map(|it| it.to_string()));
    complaints.extend(hawser_harness::check_next_release_patch().err().map(|it| format!("{it:#}")));
    ensure!(complaints.is_empty(), "{}", complaints.join("\n"));
    Ok(())
}

fn visit(path: &Path, complaints: &mut Vec<String>) -> Result<()> {
    if path.is_dir() && !path.ends_with("target") {
        for entry in fs::read_dir(path)? {
            visit(&entry?.path(), complaints)?;
        }
    } else if path.extension() == Some("rs".as_ref()) {
        let name = path.strip_prefix(hawser_stock::root())?.display();
        let faults = faults(&fs::read_to_string(path)?);
        complaints.extend(faults.iter().map(|fault| format!("{name}: {fault}")));
    }
    Ok(())
}

fn faults(source: &str) -> Vec<String> {
    let mut faults = Vec::new();
    if source.lines().count() > MAX_LINES {
        faults.push(format!("over {MAX_LINES} lines; give one of its concepts a module"));
    }
    let banned = BANNED.iter().filter(|banned| source.contains(*banned));
    faults.extend(banned.map(|banned| format!("`{banned}` hides unfinished work")));
    faults
}
