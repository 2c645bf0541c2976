//! The commands that the documents name exist.
//!
//! Their metrics are checked in `watching.rs`, and their settings by the `node` crate's own tests.

use std::collections::BTreeMap;
use std::fs;

use anyhow::{Result, ensure};
use hawser_harness::run;

use crate::hawser;

/// What can stand just before a command, and what can end one.
const STARTS: [&str; 7] = ["`", "\n", "    ", "$ ", "| ", "&& ", "-- "];
const ENDS: [char; 6] = ['`', '\n', '|', '#', '&', ')'];

/// What `hawser help` has said of each subcommand.
#[derive(Default)]
struct Help(BTreeMap<Vec<String>, String>);

impl Help {
    fn check(&mut self, command: &str) -> Result<()> {
        let mut path = Vec::new();
        for word in command.split_whitespace() {
            if !self.0.contains_key(&path) {
                self.0.insert(path.clone(), run(hawser().arg("help").args(&path))?);
            }
            let help = &self.0[&path];
            if word.starts_with("--") {
                ensure!(help.split_whitespace().any(|it| it == word), "there is no option {word}");
            } else if help.contains("\nCommands:") {
                ensure!(help.contains(&format!("\n  {word} ")), "there is no command {word}");
                path.push(word.to_owned());
            }
        }
        Ok(())
    }
}

fn commands(page: &str) -> impl Iterator<Item = &str> {
    let parts = page.match_indices("hawser ").map(|(at, name)| (at, &page[at + name.len()..]));
    let commands = parts.filter(|(at, _)| STARTS.iter().any(|it| page[..*at].ends_with(it)));
    commands.filter_map(|(_, rest)| rest.split(ENDS).next())
}

#[test]
fn every_command_and_option_that_the_manual_names_exists() -> Result<()> {
    let (root, mut help, mut count) = (hawser_stock::root(), Help::default(), 0);
    let mut pages = vec![root.join("README.md")];
    for entry in fs::read_dir(root.join("docs"))?.chain(fs::read_dir(root.join("docs/runbooks"))?) {
        pages.extend(Some(entry?.path()).filter(|it| it.extension() == Some("md".as_ref())));
    }
    let mut faults = Vec::new();
    for page in pages {
        for command in commands(&fs::read_to_string(&page)?) {
            count += 1;
            let fault = help.check(command).err();
            faults.extend(fault.map(|it| format!("{}: `hawser {command}`: {it}", page.display())));
        }
    }
    assert!(count > 200, "only {count} commands were found");
    assert!(faults.is_empty(), "{faults:#?}");
    assert!(help.check("topic shrink").is_err() && help.check("top --bottom").is_err());
    Ok(())
}
