//! The commands that the documents name exist.
//!
//! Their metrics are checked in `watching.rs`, and their settings by the `node` crate's own tests.

use anyhow::Result;
use hawser_harness::run;

use crate::hawser;

#[test]
fn every_command_that_is_offered_in_place_of_one_of_kafkas_tools_exists() -> Result<()> {
    let page = include_str!("../../../../docs/kafka-equivalents.md");
    let quotes = page.split('`').skip(1).step_by(2);
    let commands: Vec<_> = quotes.filter_map(|quote| quote.strip_prefix("hawser ")).collect();
    assert!(commands.len() > 20, "the page was not understood: {commands:?}");
    for command in commands {
        let (options, subcommands): (Vec<_>, Vec<_>) =
            command.split(' ').partition(|word| word.starts_with("--"));
        let help = run(hawser().arg("help").args(subcommands))?;
        for option in options {
            let is_listed = help.split_whitespace().any(|word| word == option);
            assert!(is_listed, "`hawser {command}`: there is no option {option}");
        }
    }
    Ok(())
}
