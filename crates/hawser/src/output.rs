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

#[expect(clippy::disallowed_methods, reason = "the text is escaped here")]
pub fn print_line(words: Arguments) {
    write_line(io::stdout().lock(), words);
}

#[expect(clippy::disallowed_methods, reason = "the text is escaped here")]
pub fn print_error_line(words: Arguments) {
    write_line(io::stderr().lock(), words);
}

fn write_line(out: impl Write, words: Arguments) {
    let line = format!("{}\n", escape_lines(&words.to_string()));
    write(out, line.as_bytes()).expect("cannot print");
}

/// For records and other data, which a file or a pipe must get byte for byte.
#[expect(clippy::disallowed_methods, reason = "the data is escaped here")]
pub fn write_data(data: &[u8]) -> io::Result<()> {
    let out = io::stdout().lock();
    match out.is_terminal() {
        true => write(out, escape_lines(&String::from_utf8_lossy(data)).as_bytes()),
        false => write(out, data),
    }
}

/// When the output is piped into `head`, this ends the process quietly, as other Unix commands end.
/// SIGPIPE itself stays ignored, since a write to a broker's closed socket raises it too.
fn write(mut out: impl Write, bytes: &[u8]) -> io::Result<()> {
    match out.write_all(bytes) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => {
            signal_hook::low_level::emulate_default_handler(signal_hook::consts::SIGPIPE)
        }
        outcome => outcome,
    }
}

#[expect(clippy::disallowed_methods, reason = "it adds nothing")]
pub fn flush() {
    let _ = io::stdout().flush();
}
