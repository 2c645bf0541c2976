//! The regular expressions that clients send, to pick topics or transactional ids.
//!
//! # Invariant
//!
//! Matching takes one step for each byte of a name, whatever the pattern, because it runs on the
//! broker's one thread against every name. Compiling takes a bounded number of steps too, or the
//! pattern is refused. A library's DFA builder bounds only the size of its result, which can take
//! seconds to reach, so the subset construction is done here, where its steps are counted.

mod re2;

use std::collections::BTreeMap;

use regex_automata::nfa::thompson::{self, NFA, State, WhichCaptures};
use regex_automata::util::look::Look;
use regex_automata::util::primitives::StateID;
use regex_syntax::ast::{self, Ast, Flag};
use regex_syntax::hir::translate::TranslatorBuilder;

use crate::Workload;
use crate::workload::SMALL_JOB;

/// About 30 ms. A list of a few hundred names fits.
const MOST_WORK: usize = 8 << 20;
const MOST_NFA_BYTES: usize = 256 << 10;
/// The work of parsing one byte of a pattern, of one step through the NFA, and of filling in one
/// transition of the DFA.
const TEXT_WORK: usize = 64;
const STEP_WORK: usize = 2;
const TRANSITION_WORK: usize = 12;

/// A regular expression that must match a whole name. Classes such as `\w` match ASCII only, as in
/// Kafka's RE2/J.
#[derive(Debug)]
pub struct Pattern {
    /// Bytes that the pattern does not tell apart have the same class.
    classes: [u8; 256],
    class_count: usize,
    /// The next state, for each state and class. State 0 is the start.
    transitions: Vec<u32>,
    is_accepting: Vec<bool>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum BadPattern {
    /// The text tells the client what to change.
    Invalid(String),
    /// The workload admits only a small job now, and this is not one.
    Postponed,
}

/// The NFA states that a name has led to, and a byte of the same kind as its last. That is `None` at
/// the start.
type Subset = (Vec<StateID>, Option<u8>);

impl Pattern {
    pub fn new(text: &str, workload: &mut Workload) -> Result<Self, BadPattern> {
        let most = if workload.admits_large_job() { MOST_WORK } else { SMALL_JOB };
        let mut meter = Meter { spent: 0, most };
        let compiled = compile(text, &mut meter);
        workload.spend(meter.spent.min(most));
        match compiled.map_err(BadPattern::Invalid)? {
            Some(pattern) => Ok(pattern),
            None if most < MOST_WORK => Err(BadPattern::Postponed),
            None => Err(BadPattern::Invalid(
                "the pattern is too complex; simplify it, or list the names".into(),
            )),
        }
    }

    pub fn matches(&self, name: &str) -> bool {
        let step = |state: usize, byte: u8| {
            let class = usize::from(self.classes[usize::from(byte)]);
            self.transitions[state * self.class_count + class] as usize
        };
        self.is_accepting[name.bytes().fold(0, step)]
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.transitions[..]) + self.is_accepting.len()
    }

    fn determinize(nfa: &NFA, meter: &mut Meter) -> Option<Self> {
        let classes: [u8; 256] = std::array::from_fn(|byte| nfa.byte_classes().get(byte as u8));
        let class_of = |byte: u8| usize::from(classes[usize::from(byte)]);
        let class_count = class_of(u8::MAX) + 1;
        // Assertions such as `\b` depend on what kind of byte comes before and after them.
        let looks_at_bytes = !nfa.look_set_any().remove(Look::Start).remove(Look::End).is_empty();
        let mut kinds = vec![b' '; class_count];
        for byte in (0..=u8::MAX).filter(|_| looks_at_bytes) {
            kinds[class_of(byte)] = match byte {
                b'\n' | b'\r' => byte,
                _ if byte == b'_' || byte.is_ascii_alphanumeric() => b'a',
                _ => b' ',
            };
        }
        let all_kinds: &[u8] = if looks_at_bytes { b" a\n\r" } else { b" " };

        let (transitions, is_accepting) = Default::default();
        let mut pattern = Self { classes, class_count, transitions, is_accepting };
        let mut subsets: Vec<Subset> = vec![(vec![nfa.start_anchored()], None)];
        let mut numbers = BTreeMap::new();
        let mut closure = Closure { nfa, visited_in: vec![0; nfa.states().len()], round: 0 };
        while let Some(subset) = subsets.get(pattern.is_accepting.len()).cloned() {
            meter.spend(class_count * TRANSITION_WORK)?;
            let at_end = closure.of(&subset, None, meter)?;
            pattern.is_accepting.push(at_end.iter().any(|it| matches!(it, State::Match { .. })));
            let mut targets = vec![Vec::new(); class_count];
            for &kind in all_kinds {
                for state in closure.of(&subset, Some(kind), meter)? {
                    let ranges = match state {
                        State::ByteRange { trans } => std::slice::from_ref(trans),
                        State::Sparse(sparse) => &sparse.transitions[..],
                        State::Dense(_) => unreachable!("the NFA's compiler makes no dense state"),
                        _ => &[],
                    };
                    for range in ranges {
                        let covered = class_of(range.start)..class_of(range.end) + 1;
                        meter.spend(covered.len() * TRANSITION_WORK)?;
                        for class in covered.filter(|class| kinds[*class] == kind) {
                            targets[class].push(range.next);
                        }
                    }
                }
            }
            for (mut target, kind) in targets.into_iter().zip(&kinds) {
                target.sort_unstable();
                target.dedup();
                let number = numbers.entry((target, Some(*kind))).or_insert_with_key(|subset| {
                    subsets.push(Subset::clone(subset));
                    subsets.len() as u32 - 1
                });
                pattern.transitions.push(*number);
            }
        }
        pattern.transitions.shrink_to_fit();
        Some(pattern)
    }
}

/// `None` if that takes more work than the meter allows.
fn compile(text: &str, meter: &mut Meter) -> Result<Option<Pattern>, String> {
    let Some(()) = meter.spend(text.len() * TEXT_WORK) else { return Ok(None) };
    let Some(text) = &re2::rewrite(text, meter) else { return Ok(None) };
    let ast = ast::parse::Parser::new().parse(text).map_err(|it| it.kind().to_string())?;
    ast::visit(&ast, NoUnicodeFlag)?;
    let mut translator = TranslatorBuilder::new().unicode(false).utf8(false).build();
    let hir = translator.translate(text, &ast).map_err(|it| it.kind().to_string())?;
    let most_bytes = MOST_NFA_BYTES.min(meter.most);
    let config = thompson::Config::new().utf8(false).which_captures(WhichCaptures::None);
    let config = config.nfa_size_limit(Some(most_bytes));
    let nfa = thompson::Compiler::new().configure(config).build_from_hir(&hir).ok();
    let fits = meter.spend(nfa.as_ref().map_or(most_bytes, NFA::memory_usage));
    Ok(fits.and(nfa).and_then(|nfa| Pattern::determinize(&nfa, meter)))
}

struct Meter {
    spent: usize,
    most: usize,
}

impl Meter {
    fn spend(&mut self, work: usize) -> Option<()> {
        self.spent += work;
        (self.spent <= self.most).then_some(())
    }
}

struct Closure<'a> {
    nfa: &'a NFA,
    /// For each NFA state, the last round that visited it.
    visited_in: Vec<u32>,
    round: u32,
}

impl<'a> Closure<'a> {
    /// The states that a subset reaches without reading `next`, which is `None` at a name's end.
    fn of(
        &mut self,
        (states, last): &Subset,
        next: Option<u8>,
        meter: &mut Meter,
    ) -> Option<Vec<&'a State>> {
        let (around, place) = (Vec::from_iter(last.iter().copied().chain(next)), last.iter().len());
        let (mut stack, mut reached) = (states.clone(), Vec::new());
        self.round += 1;
        while let Some(id) = stack.pop() {
            meter.spend(STEP_WORK)?;
            if std::mem::replace(&mut self.visited_in[id], self.round) == self.round {
                continue;
            }
            match self.nfa.state(id) {
                State::Union { alternates } => stack.extend(alternates),
                State::BinaryUnion { alt1, alt2 } => stack.extend([alt1, alt2]),
                State::Capture { next, .. } => stack.push(*next),
                State::Look { look, next } => {
                    let holds = self.nfa.look_matcher().matches(*look, &around, place);
                    stack.extend(holds.then_some(next));
                }
                state => reached.push(state),
            }
        }
        Some(reached)
    }
}

/// RE2/J has no such flag, and folding the case of Unicode classes takes a time that nothing counts.
struct NoUnicodeFlag;

impl ast::Visitor for NoUnicodeFlag {
    type Output = ();
    type Err = String;

    fn finish(self) -> Result<(), String> {
        Ok(())
    }

    fn visit_pre(&mut self, ast: &Ast) -> Result<(), String> {
        let flags = match ast {
            Ast::Flags(set) => Some(&set.flags),
            Ast::Group(group) => group.flags(),
            _ => None,
        };
        match flags.and_then(|it| it.flag_state(Flag::Unicode)) {
            Some(true) => Err("there is no flag `u`".into()),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compiled(text: &str) -> Result<Pattern, BadPattern> {
        Pattern::new(text, &mut Workload::default())
    }

    #[test]
    fn a_pattern_matches_whole_names_only() {
        let pattern = compiled(r"^scans|scans-\d+|(?i)café.*").unwrap();
        let names = ["scans", "scans-12", "CAFé-é", "scans-", "old-scans"];
        assert_eq!(names.map(|name| pattern.matches(name)), [true, true, true, false, false]);
    }

    #[test]
    fn what_java_quotes_matches_only_itself() {
        let pattern = compiled(r"\Qscans.\E\d|\\Q|\Q.*").unwrap();
        let names = ["scans.1", "scans-1", r"\Q", ".*", "any"];
        assert_eq!(names.map(|name| pattern.matches(name)), [true, false, true, true, false]);
    }

    #[test]
    fn every_class_that_kafka_takes_means_what_it_means_there() {
        for (text, matched, other) in [
            (r"[\w-.]+", "a-1._", "a,"),
            (r"\pL+", "Scans", "scans1"),
            (r"[\p{Lu}\d-]+", "A-1", "a"),
            (r"\PL\p{^Ll}\P{^N}", "-A1", "-a1"),
            (r"[^\p{Greek}]", "a", ""),
            (r"[a-c&&b]+", "ac&", "d"),
            (r"[+--a~~]+", ",~-", "."),
            (r"[]a[]+", "[a]", "b"),
            (r"[a-c-e]+", "b-e", "d"),
            (r"[[:digit:]\x41-\x43]+", "1B", "D"),
        ] {
            let pattern = compiled(text).unwrap_or_else(|why| panic!("{text}: {why:?}"));
            assert!(pattern.matches(matched) && !pattern.matches(other), "{text}");
        }
        for text in ["[", "[a", "[a-", r"\p", r"\p{Nope}", r"[\p{L", "[z-a]", "\\"] {
            assert!(matches!(compiled(text), Err(BadPattern::Invalid(_))), "{text}");
        }
    }

    #[test]
    fn a_list_of_a_hundred_names_is_a_pattern() {
        let names: Vec<_> = (0..100).map(|it| format!("{it}-depot.scans_{}", it * 7919)).collect();
        assert!(compiled(&names.join("|")).unwrap().matches(&names[57]));
        assert!(compiled(&format!(".*({})", names.join("|"))).unwrap().matches(&names[57]));
    }

    #[test]
    fn assertions_see_the_bytes_around_them() {
        let pattern = compiled(r".*\bscans\b.*|a^b|(?m)x$\n^y|end$").unwrap();
        let names = ["old-scans.1", "scans", "old_scans", "scansx", "ab", "x\ny", "end", ""];
        let expected = [true, true, false, false, false, true, true, false];
        assert_eq!(names.map(|name| pattern.matches(name)), expected);
    }

    #[test]
    fn compiling_takes_a_bounded_number_of_steps_or_is_refused() {
        let classes = String::from_iter((0..125).map(|it| format!("\\x{:02x}", 2 * it)));
        let (slow, mut workload) =
            (format!("a{{0,1000}}[^a](?:b*){{2000}}[{classes}]"), Workload::default());
        assert!(Pattern::new(&slow, &mut workload).is_ok() && workload.done < MOST_WORK);
        for text in ["(?:a?){2000}", ".*a.{20}", "(?iu)[a-z]", "a)(b"] {
            assert!(matches!(compiled(text), Err(BadPattern::Invalid(_))), "{text}");
        }
    }

    #[test]
    fn a_busy_step_compiles_only_simple_patterns() {
        let busy = &mut Workload { done: usize::MAX / 2, ..Workload::default() };
        assert!(Pattern::new(r"^depot-\d+\.scans.*", busy).is_ok());
        assert_eq!(Pattern::new("a{0,1000}", busy).err(), Some(BadPattern::Postponed));
    }
}
