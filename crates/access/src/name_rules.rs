//! Rules that shorten a certificate's subject to its user's name, in the notation of Kafka's
//! `ssl.principal.mapping.rules`.
//!
//! # Invariant
//!
//! The first rule that matches the whole subject decides. A subject that none matches has no user. Text
//! that is no rule is refused, since skipping it could let a later rule give somebody another's name.

use std::str::FromStr;

use regex_lite::Regex;

#[derive(Clone, Debug)]
pub struct NameRules(Vec<Rule>);

#[derive(Clone, Debug)]
enum Rule {
    /// The whole subject is the name.
    Default,
    Replace {
        whole: Regex,
        pattern: Regex,
        replacement: String,
        case: Option<Case>,
    },
}

#[derive(Clone, Copy, Debug)]
enum Case {
    Lower,
    Upper,
}

impl Default for NameRules {
    fn default() -> Self {
        Self(vec![Rule::Default])
    }
}

impl NameRules {
    pub fn name_of(&self, subject: &str) -> Option<String> {
        let name = self.0.iter().find_map(|rule| match rule {
            Rule::Default => Some(subject.to_owned()),
            Rule::Replace { whole, pattern, replacement, case } => {
                whole.is_match(subject).then(|| {
                    let name = replace_all(pattern, subject, replacement);
                    match case {
                        Some(Case::Lower) => name.to_lowercase(),
                        Some(Case::Upper) => name.to_uppercase(),
                        None => name,
                    }
                })
            }
        });
        name.filter(|it| !it.is_empty())
    }
}

impl FromStr for NameRules {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        const PART: &str = r"((?:\\.|[^\\/])*)";
        let rule = Regex::new(&format!(r"^\s*(?:DEFAULT|RULE:{PART}/{PART}/([LU]?))\s*(?:,|$)"));
        let (rule, mut rest, mut rules) = (rule.expect("it is a constant"), text, Vec::new());
        while rules.is_empty() || !rest.trim().is_empty() {
            let advice =
                || format!("'{rest}' does not begin with DEFAULT or RULE:pattern/replacement/");
            let found = rule.captures(rest).ok_or_else(advice)?;
            rules.push(match found.get(1) {
                Some(pattern) => Rule::new(pattern.as_str(), &found[2], &found[3])?,
                None => Rule::Default,
            });
            rest = &rest[found[0].len()..];
        }
        Ok(Self(rules))
    }
}

impl Rule {
    fn new(pattern: &str, replacement: &str, case: &str) -> Result<Self, String> {
        if let Some(part) = read_otherwise_by_java(pattern) {
            return Err(format!("'{pattern}': '{part}' would not mean what it means in Kafka"));
        }
        let compile = |text: &str| Regex::new(text).map_err(|why| format!("'{pattern}': {why}"));
        let (pattern, whole) = (compile(pattern)?, compile(&format!("^(?:{pattern})$"))?);
        let replacement = from_java(replacement, &pattern)
            .ok_or_else(|| format!("'{replacement}' refers to a group that its pattern lacks"))?;
        let case = [("L", Case::Lower), ("U", Case::Upper)].into_iter().find(|it| it.0 == case);
        Ok(Self::Replace { whole, pattern, replacement, case: case.map(|it| it.1) })
    }
}

/// As Java's `replaceAll`, which also takes an empty match just after another match.
fn replace_all(pattern: &Regex, subject: &str, replacement: &str) -> String {
    let (mut name, mut copied, mut from) = (String::new(), 0, Some(0));
    while let Some(found) = from.and_then(|at| pattern.captures_at(subject, at)) {
        let whole = found.get(0).expect("it has matched");
        name += &subject[copied..whole.start()];
        found.expand(replacement, &mut name);
        copied = whole.end();
        from = match whole.is_empty() {
            true => subject[copied..].chars().next().map(|it| copied + it.len_utf8()),
            false => Some(copied),
        };
    }
    name + &subject[copied..]
}

/// A possessive quantifier or a POSIX class, which both libraries take, with different meanings.
fn read_otherwise_by_java(pattern: &str) -> Option<&str> {
    const PARTS: &str = r"\\.|\[\^?\]?(?:\\.|[^\\\[\]])*(?:(\[:)|\])|([*+?}]\+)";
    let parts = Regex::new(PARTS).expect("it is a constant");
    parts.captures_iter(pattern).find_map(|it| it.get(1).or(it.get(2))).map(|it| it.as_str())
}

/// In Java a backslash escapes, and `$1x` is the first group and an x.
fn from_java(replacement: &str, pattern: &Regex) -> Option<String> {
    let (mut rest, mut out) = (replacement.chars().peekable(), String::new());
    while let Some(character) = rest.next() {
        match character {
            '\\' => out += &rest.next()?.to_string().replace('$', "$$"),
            '$' if rest.next_if_eq(&'{').is_some() => {
                let name = String::from_iter(rest.by_ref().take_while(|it| *it != '}'));
                pattern.capture_names().find(|it| *it == Some(&name))?;
                out += &format!("${{{name}}}");
            }
            '$' => {
                let exists = |group: &u32| (*group as usize) < pattern.captures_len();
                let mut group = rest.next()?.to_digit(10).filter(exists)?;
                while let Some(longer) =
                    rest.peek().and_then(|it| Some(group * 10 + it.to_digit(10)?)).filter(exists)
                {
                    (group, _) = (longer, rest.next());
                }
                out += &format!("${{{group}}}");
            }
            _ => out.push(character),
        }
    }
    Some(out)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn name(rules: &str, subject: &str) -> Option<String> {
        rules.parse::<NameRules>().unwrap().name_of(subject)
    }

    #[test]
    fn the_first_rule_that_matches_the_whole_subject_decides() {
        let rules = "RULE:^CN=(.*?),OU=Trucks.*$/$1/,\n RULE:^CN=(.*?),O=(.*?)$/$1@$2/L , DEFAULT";
        assert_eq!(name(rules, "CN=T-17,OU=Trucks,O=Depot").unwrap(), "T-17");
        assert_eq!(name(rules, "CN=Ann,O=Depot").unwrap(), "ann@depot");
        assert_eq!(name(rules, "UID=7").unwrap(), "UID=7");
        assert_eq!(name("RULE:CN=([a-z]+)/$1/U", "CN=admin").unwrap(), "ADMIN");
        assert_eq!(name("RULE:CN=([a-z]+)/$1/", "CN=admin,O=Elsewhere"), None);
        assert_eq!(name("RULE:CN=(x*).*/$1/,DEFAULT", "CN=admin"), None);
    }

    #[test]
    fn a_replacement_is_read_as_java_reads_it() {
        assert_eq!(name(r"RULE:^CN=(.*)$/$1_svc\/$10\$/", "CN=a").unwrap(), "a_svc/a0$");
        assert_eq!(name(r"RULE:^CN=(?<cn>a\/b{1,2})$/${cn}/", "CN=a/b").unwrap(), "a/b");
    }

    #[test]
    fn a_pattern_that_can_match_nothing_matches_once_more_at_the_end_as_in_java() {
        assert_eq!(name("RULE:(.*)/ext-$1/", "CN=truck").unwrap(), "ext-CN=truckext-");
        assert_eq!(name("RULE:.*/guest/", "CN=truck").unwrap(), "guestguest");
        assert_eq!(name("RULE:.*?/-/", "aé").unwrap(), "-a-é-");
        assert_eq!(name("RULE:^(.*)$/ext-$1/", "CN=truck").unwrap(), "ext-CN=truck");
        assert_eq!(name(r"RULE:^CN=([*+]+\++)$/$1/", "CN=*+").unwrap(), "*+");
    }

    #[test]
    fn text_that_is_no_rule_is_refused() {
        for text in [
            "",
            "default",
            "RULE:(.*)/$1",
            "RULE:(.*)/$1/X",
            "RULE:(.*)/$2/",
            "RULE:(?=a)/b/,DEFAULT",
            "RULE:CN=(.*+)a/$1/",
            "RULE:CN=([[:alpha:]]*)/$1/",
        ] {
            assert!(text.parse::<NameRules>().is_err(), "{text}");
        }
    }
}
