//! The regular expressions that clients send, to pick topics or transactional ids.
//!
//! # Invariant
//!
//! Matching takes one step for each byte of a name, whatever the pattern, because it runs on the
//! broker's one thread against every name. A pattern whose DFA would be large is refused.

use regex_automata::dfa::{Automaton, StartKind, dense};
use regex_automata::nfa::thompson;
use regex_automata::util::syntax;
use regex_automata::{Anchored, Input};

/// Bounds the time that compiling takes. A list of about a hundred names fits.
const MAX_WORKING_BYTES: usize = 256 << 10;
const MAX_DFA_BYTES: usize = 2 << 20;

/// A regular expression that must match a whole name. Classes such as `\w` match ASCII only, as in
/// Kafka's RE2/J.
pub struct Pattern(dense::DFA<Vec<u32>>);

impl Pattern {
    /// Compiles a pattern. The error tells the client what to change.
    pub fn new(text: &str) -> Result<Self, String> {
        let dialect = syntax::Config::new().unicode(false).utf8(false);
        // Checked alone first: `a)(b` is no pattern, but would become one inside the brackets.
        syntax::parse_with(text, &dialect).map_err(|error| error.to_string())?;
        let limits = dense::Config::new()
            .start_kind(StartKind::Anchored)
            .determinize_size_limit(Some(MAX_WORKING_BYTES))
            .dfa_size_limit(Some(MAX_DFA_BYTES));
        let built = dense::Builder::new()
            .syntax(dialect)
            .thompson(thompson::Config::new().utf8(false).nfa_size_limit(Some(MAX_WORKING_BYTES)))
            .configure(limits)
            .build(&format!("(?:{text})\\z"));
        built.map(Self).or(Err("the pattern is too complex; simplify it, or list the names".into()))
    }

    pub fn matches(&self, name: &str) -> bool {
        matches!(self.0.try_search_fwd(&Input::new(name).anchored(Anchored::Yes)), Ok(Some(_)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_matches_whole_names_only() {
        let pattern = Pattern::new(r"^scans|scans-\d+|(?i)café.*").unwrap();
        let names = ["scans", "scans-12", "CAFé-é", "scans-", "old-scans"];
        assert_eq!(names.map(|name| pattern.matches(name)), [true, true, true, false, false]);
    }

    #[test]
    fn a_list_of_a_hundred_names_is_a_pattern() {
        let names: Vec<_> = (0..100).map(|it| format!("{it}-depot.scans_{}", it * 7919)).collect();
        assert!(Pattern::new(&names.join("|")).unwrap().matches(&names[57]));
    }
}
