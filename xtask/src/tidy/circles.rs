//! Finds import circles among the modules of each crate.
//!
//! # Rule
//!
//! The only circle allowed is one of a parent and its own children. So siblings can be read in
//! an order, and so can modules that are less closely related.
//!
//! A module depends on the module that defines what it names, whichever re-export it takes the
//! name from. A type's module also depends on every module that adds methods to the type, and so
//! does whoever calls those methods. No `use` line shows these two, so they would hide circles.

mod dependencies;
mod source;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs;
use std::path::Path;

use anyhow::Result;

use dependencies::Dependencies;
use source::{Crate, ModuleId};

/// Describes the circles in every library and program of the workspace.
pub fn in_workspace(root: &Path) -> Result<Vec<String>> {
    let mut complaints = Vec::new();
    for package in packages(root)? {
        let mut found = Vec::new();
        for file in ["lib.rs", "main.rs"].map(|name| root.join(&package).join("src").join(name)) {
            if file.exists() {
                found.extend(in_crate(&file)?);
            }
        }
        complaints.extend(found.iter().map(|circle| format!("{package}: {circle}")));
    }
    Ok(complaints)
}

fn packages(root: &Path) -> Result<BTreeSet<String>> {
    let mut packages = BTreeSet::from(["xtask".to_owned()]);
    for folder in ["crates", "testing"] {
        for entry in fs::read_dir(root.join(folder))? {
            packages.insert(format!("{folder}/{}", entry?.file_name().display()));
        }
    }
    Ok(packages)
}

/// Describes the shortest forbidden circles, leaving out those that share a step with a shorter one.
fn in_crate(root_file: &Path) -> Result<Vec<String>> {
    let source = Crate::read(root_file)?;
    let graph = dependencies::of(&source);
    let steps = graph.iter().flat_map(|(&from, to)| to.keys().map(move |&to| (from, to)));
    let mut circles: Vec<_> =
        steps.filter_map(|(from, to)| forbidden_circle(&source, &graph, from, to)).collect();
    circles.sort_by_key(Vec::len);

    let mut shown = BTreeSet::new();
    let mut descriptions = Vec::new();
    for circle in circles {
        let steps: Vec<_> = circle.windows(2).map(|pair| (pair[0], pair[1])).collect();
        if steps.iter().any(|step| shown.contains(step)) {
            continue;
        }
        let lines = steps.iter().map(|(from, to)| {
            let reason = &graph[from][to];
            format!("\n    {} -> {}: {reason}", source.name(*from), source.name(*to))
        });
        descriptions.push(format!("import circle{}", lines.collect::<String>()));
        shown.extend(steps);
    }
    Ok(descriptions)
}

/// The shortest forbidden circle that begins with the step `from` -> `to`, with `from` at both ends.
///
/// A forbidden circle either has a step between modules that are neither siblings nor parent and
/// child, or it leads from a module back to its sibling without passing through their parent.
fn forbidden_circle(
    source: &Crate,
    graph: &Dependencies,
    from: ModuleId,
    to: ModuleId,
) -> Option<Vec<ModuleId>> {
    if source.parent(from) == Some(to) || source.parent(to) == Some(from) {
        return None;
    }
    let shared_parent = source.parent(from).filter(|&parent| source.parent(to) == Some(parent));
    let mut paths = VecDeque::from([vec![from, to]]);
    let mut seen: BTreeSet<_> = shared_parent.into_iter().chain([to]).collect();
    while let Some(path) = paths.pop_front() {
        let end = path[path.len() - 1];
        if end == from {
            return Some(path);
        }
        let onward = graph.get(&end).into_iter().flat_map(BTreeMap::keys);
        let unseen = onward.filter(|&&next| seen.insert(next));
        paths.extend(unseen.map(|&next| [&path[..], &[next]].concat()));
    }
    None
}
