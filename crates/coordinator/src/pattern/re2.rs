//! Rewrites a pattern from the syntax of Kafka's RE2/J into that of `regex-syntax`.
//!
//! RE2/J has quotations, `\Q...\E`. Its classes neither nest nor combine, so `[`, `&&`, `--` and `~~`
//! are plain characters in them, and so is a `-` that makes no range.

use regex_syntax::hir::{Class, HirKind};

use super::Meter;

/// The work of looking up a class such as `\pL`.
const PROPERTY_WORK: usize = 4096;

/// `None` if that takes more work than the meter allows. What is malformed is left to the parser.
pub fn rewrite(mut rest: &str, meter: &mut Meter) -> Option<String> {
    let mut out = String::new();
    while !rest.is_empty() {
        if let Some(quotation) = rest.strip_prefix(r"\Q") {
            let (quoted, after) = quotation.split_once(r"\E").unwrap_or((quotation, ""));
            regex_syntax::escape_into(quoted, &mut out);
            rest = after;
            continue;
        }
        let item = take_item(&mut rest);
        out += &spell(item, meter)?;
        if item == "[" {
            rewrite_class(&mut rest, &mut out, meter)?;
        }
    }
    Some(out)
}

/// From after the opening bracket to before the closing one.
fn rewrite_class(rest: &mut &str, out: &mut String, meter: &mut Meter) -> Option<()> {
    if rest.starts_with('^') {
        *out += take_item(rest);
    }
    let mut member = |item: &str| match item.starts_with('\\') {
        true => spell(item, meter),
        false => Some(regex_syntax::escape(item)),
    };
    loop {
        let name = rest.strip_prefix("[:").map(|it| it.trim_start_matches(is_of_a_name));
        if let Some(after) = name.and_then(|it| it.strip_prefix(":]")) {
            *out += &rest[..rest.len() - after.len()];
            *rest = after;
        } else {
            let item = take_item(rest);
            *out += &member(item)?;
            let is_class = item.strip_prefix('\\').is_some_and(|it| it.starts_with(CLASS_LETTERS));
            if !is_class && rest.starts_with('-') && !rest.starts_with("-]") {
                *out += take_item(rest);
                *out += &member(take_item(rest))?;
            }
        }
        if rest.is_empty() || rest.starts_with(']') {
            return Some(());
        }
    }
}

const CLASS_LETTERS: [char; 8] = ['d', 'D', 's', 'S', 'w', 'W', 'p', 'P'];

fn is_of_a_name(letter: char) -> bool {
    letter.is_ascii_alphanumeric() || "^_".contains(letter)
}

/// One character, or one escape with all its parts.
fn take_item<'a>(rest: &mut &'a str) -> &'a str {
    let mut after = rest.chars();
    if after.next() == Some('\\')
        && let Some(kind @ ('p' | 'P' | 'x')) = after.next()
    {
        if after.next() == Some('{') {
            after = after.as_str().trim_start_matches(is_of_a_name).chars();
            after.next();
        } else if kind == 'x' {
            after.next();
        }
    }
    let item = &rest[..rest.len() - after.as_str().len()];
    *rest = after.as_str();
    item
}

/// A Unicode class becomes the class of its ASCII members. All else stays.
fn spell(item: &str, meter: &mut Meter) -> Option<String> {
    let Some(name) = item.strip_prefix(r"\p").or(item.strip_prefix(r"\P")) else {
        return Some(item.to_owned());
    };
    meter.spend(PROPERTY_WORK)?;
    let parsed = regex_syntax::parse(&format!(r"\p{}", name.replacen("{^", "{", 1)));
    let Ok(HirKind::Class(Class::Unicode(class))) = parsed.map(|it| it.into_kind()) else {
        return Some(item.to_owned());
    };
    let ascii = class.iter().filter(|it| it.start().is_ascii());
    let ranges = String::from_iter(ascii.map(|it| {
        format!(r"\x{:02x}-\x{:02x}", u32::from(it.start()), u32::from(it.end()).min(0x7f))
    }));
    let negation = if item.starts_with(r"\P") != name.starts_with("{^") { "^" } else { "" };
    // The last member matches nothing, and keeps the brackets from being empty.
    Some(format!(r"[{negation}{ranges}[a&&b]]"))
}
