//! Runs the model check with wider bounds than the tests can afford.

use std::process::ExitCode;

use clap::Parser;
use hawser_model_check::Check;

fn main() -> ExitCode {
    let verdict = Check::parse().run();
    println!("{} states", verdict.states);
    verdict.violation.map_or(ExitCode::SUCCESS, |violation| {
        println!("{violation}");
        ExitCode::FAILURE
    })
}
