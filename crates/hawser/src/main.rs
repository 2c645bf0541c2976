//! The `hawser` command.

// It comes first, so that its macros hold in the other modules.
#[macro_use]
mod output;

mod commands;
mod remote;
mod show;

use std::process::ExitCode;

use clap::Parser;

use crate::commands::Command;

/// Much that one thread allocates another frees, which the system's allocator does slowly.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    commands::run(Command::parse()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
