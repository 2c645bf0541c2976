//! Everything that the command line prints, to standard output or standard error, goes through
//! here.
//!
//! # Invariant
//!
//! Nothing that a client chose reaches a terminal unescaped, and no command can forget that: these
//! macros take the place of the standard library's in the whole crate, and `clippy.toml` forbids
//! going around them.

use std::fmt::Arguments;
use std::io::{self, IsTerminal, Write};

use hawser_model::text::escape_lines;

macro_rules! println {
    () => { println!("") };
    ($($words:tt)+) => { $crate::output::print_line(format_args!($($words)+)) };
}

macro_rules! eprintln {
    () => { eprintln!("") };
    ($($words:tt)+) => { $crate::output::print_error_line(format_args!($($words)+)) };
}

#[expect(clippy::disallowed_macros, reason = "the text is escaped here")]
pub fn print_line(words: Arguments) {
    std::println!("{}", escape_lines(&words.to_string()));
}

#[expect(clippy::disallowed_macros, reason = "the text is escaped here")]
pub fn print_error_line(words: Arguments) {
    std::eprintln!("{}", escape_lines(&words.to_string()));
}

/// For records and other data, which a file or a pipe must get byte for byte.
#[expect(clippy::disallowed_methods, reason = "the data is escaped here")]
pub fn write_data(data: &[u8]) -> io::Result<()> {
    let mut out = io::stdout().lock();
    match out.is_terminal() {
        true => out.write_all(escape_lines(&String::from_utf8_lossy(data)).as_bytes()),
        false => out.write_all(data),
    }
}

#[expect(clippy::disallowed_methods, reason = "it adds nothing")]
pub fn flush() {
    let _ = io::stdout().flush();
}
