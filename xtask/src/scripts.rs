//! Lints and type-checks every Python and JavaScript file but those in `xtask/unlinted.txt`.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Result, ensure};
use hawser_stock::{root, run, tools};

use crate::tidy::files_in;

/// The files that are older than this check. None is to be added.
const UNLINTED: &str = include_str!("../unlinted.txt");
/// TypeScript judges only the files with this line, and still reads the older ones that they import.
const PRAGMA: &str = "// @ts-check";

const RUFF: &str = "check --isolated --no-cache --select=E4,E7,E9,F,B";
/// The stock clients and the older scripts have no types, so those may be called as they are.
const MYPY: &str = "--strict --ignore-missing-imports --follow-imports=silent --implicit-reexport \
                    --allow-untyped-calls --no-warn-return-any --cache-dir=target/mypy";
const TSC: &str = "--noEmit --allowJs --strict --skipLibCheck --target es2022 --module preserve \
                   --moduleDetection force --types node --typeRoots";

pub fn check() -> Result<()> {
    let (python, javascript) = (files(&["py"])?, files(&["js", "mjs", "cjs"])?);
    let mut commands = Vec::new();
    if !python.is_empty() {
        commands.push((tools::ruff()?, RUFF, python.clone()));
    }
    // One at a time, since scripts in different folders may have the same name.
    for file in python {
        commands.push((tools::mypy()?, MYPY, vec![file]));
    }
    for file in &javascript {
        let has_pragma = fs::read_to_string(file)?.lines().take(2).any(|line| line == PRAGMA);
        ensure!(has_pragma, "{} must begin with the line `{PRAGMA}`", file.display());
    }
    if !javascript.is_empty() {
        let modules = tools::node_modules()?;
        let program = |name| Command::new(modules.join(".bin").join(name));
        commands.push((program("oxlint"), "--deny-warnings", javascript.clone()));
        commands.push((program("tsc"), TSC, [vec![modules.join("@types")], javascript].concat()));
    }
    let complaints = commands.into_iter().filter_map(|(mut command, options, paths)| {
        run(command.current_dir(root()).args(options.split(' ')).args(paths)).err()
    });
    let complaints = Vec::from_iter(complaints.map(|it| format!("{it:#}")));
    ensure!(complaints.is_empty(), "{}", complaints.join("\n"));
    Ok(())
}

fn files(extensions: &[&str]) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for extension in extensions {
        files.extend(files_in(root(), extension)?);
    }
    files.retain(|file| !UNLINTED.lines().any(|older| root().join(older) == *file));
    Ok(files)
}
