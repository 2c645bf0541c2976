//! The project's own chores. Run them with `cargo xtask`.

mod bugs;
mod nextest;
mod package;
mod scripts;
mod steps;
mod suite;
mod tally;
mod tidy;

use std::process::ExitCode;

use clap::Parser;

use steps::Steps;
use suite::{Extent, Options};

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Chore {
    /// Everything: what CI runs. Installs what it needs.
    Test(Options),
    /// What must pass before each merge: the lints, the tests without a cluster, and a few with one.
    Gate(Options),
    /// Formatting, clippy, rustdoc, the scripts, and the repository's own conventions.
    Lint,
    /// Only the repository's own conventions: file sizes, import circles, and the documents' links.
    Tidy,
    /// Only the lints and types of Python and JavaScript.
    Scripts,
    /// Generates the index of journal/bugs from its entries.
    Bugs,
    /// Installs Apache Kafka, the stock clients and the test runner, under target/clients.
    Install,
    /// Builds a static binary, a Debian package and a container image, under target/package.
    Package(package::Options),
}

fn main() -> ExitCode {
    let steps = Steps::new();
    match Chore::parse() {
        Chore::Test(options) => return suite::run(&steps, Extent::Everything, &options),
        Chore::Gate(options) => return suite::run(&steps, Extent::Gate, &options),
        Chore::Lint => suite::lint(&steps),
        Chore::Tidy => _ = steps.take("tidy", tidy::check),
        Chore::Scripts => _ = steps.take("scripts", scripts::check),
        Chore::Bugs => _ = steps.take("bugs", bugs::write_index),
        Chore::Install => _ = steps.take("install", suite::install),
        Chore::Package(options) => _ = steps.take("package", || package::build(&options)),
    }
    steps.sum_up()
}
