//! The `hawser` command.

// It comes first, so that its macros hold in the other modules.
#[macro_use]
mod output;

mod commands;
mod memory;
mod remote;
mod show;

use std::process::ExitCode;

use clap::Parser;

use crate::commands::Command;

fn main() {
    let code = commands::run(Command::parse()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    });
    exit_without_destructors(code)
}

/// A usual exit frees aws-lc's random generator, and a thread that then begins TLS aborts the process.
fn exit_without_destructors(code: ExitCode) -> ! {
    output::flush();
    let number = (0..=u8::MAX).find(|it| ExitCode::from(*it) == code);
    signal_hook::low_level::exit(number.expect("an exit code is a byte").into())
}
