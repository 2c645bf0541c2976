//! Makes text that a client chose safe to show, and reads the sizes that operators write.
//!
//! # Invariant
//!
//! Escaped text holds nothing that a terminal would act on, and nothing that reorders or hides the
//! text around it. Escapes are written as JSON writes them, so escaped JSON means what it did.

use std::fmt::Write;

const SIZE_UNITS: [(&str, u64); 9] = [
    ("", 1),
    ("B", 1),
    ("kB", 1_000),
    ("MB", 1_000_000),
    ("GB", 1_000_000_000),
    ("KiB", 1 << 10),
    ("MiB", 1 << 20),
    ("GiB", 1 << 30),
    ("TiB", 1 << 40),
];

/// A whole number, or a size such as `4 MiB`.
pub fn quantity<T: TryFrom<u64>>(word: &str) -> Option<T> {
    let word = word.replace('_', "");
    let digits = word.find(|c: char| !c.is_ascii_digit()).unwrap_or(word.len());
    let (number, unit) = word.split_at(digits);
    let (_, scale) = SIZE_UNITS.iter().find(|(name, _)| name.eq_ignore_ascii_case(unit.trim()))?;
    number.parse::<u64>().ok()?.checked_mul(*scale)?.try_into().ok()
}

/// For a name, or for anything else that must stay on one line.
pub fn escape_line(text: &str) -> String {
    escape(text, is_unsafe)
}

/// For text that has been laid out already. Line feeds and tabs are kept.
pub fn escape_lines(text: &str) -> String {
    escape(text, |character| is_unsafe(character) && !matches!(character, '\n' | '\t'))
}

/// Control characters, Unicode's line separators, and the marks that change the writing direction.
fn is_unsafe(character: char) -> bool {
    character.is_control()
        || matches!(character, '\u{61c}' | '\u{200e}' | '\u{200f}')
        || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

fn escape(text: &str, must_escape: impl Fn(char) -> bool) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        match must_escape(character) {
            true => write!(escaped, "\\u{:04x}", u32::from(character)).expect("a string grows"),
            false => escaped.push(character),
        }
    }
    escaped
}

pub(crate) const LONGEST_NAME: usize = 249;

pub(crate) fn check_name(name: &str) -> Result<(), String> {
    let is_legal = |c: char| c.is_ascii_alphanumeric() || ".-_".contains(c);
    if matches!(name, "" | "." | "..") || name.len() > LONGEST_NAME || !name.chars().all(is_legal) {
        return Err(format!("a name is 1 to {LONGEST_NAME} letters, digits, '.', '_' or '-'"));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_could_mislead_is_escaped() {
        let name = "größe\x1b[2J\u{9b}\u{202e}\r\n";
        assert_eq!(escape_line(name), r"größe\u001b[2J\u009b\u202e\u000d\u000a");
        assert_eq!(escape_lines("a\tb\r\n"), "a\tb\\u000d\n");
    }
}
