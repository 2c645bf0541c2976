//! Keeps the manual fit for a buyer and an operator: short, in their words, and about today's product.
//!
//! The manual is the README and all of `docs/` that is not for contributors.

use std::fs;
use std::path::Path;

use anyhow::Result;

use super::documents::{files_in, links};

/// Counted between spaces, without the bars and rules of tables.
const MAX_WORDS: usize = 35_000;
const MAX_LIMITS_IN_README: usize = 5;
const FOR_CONTRIBUTORS: [&str; 2] = ["docs/internals", "docs/scorecard.md"];
/// Terms of the internals, which `docs/terms.md` does not define for users.
const PRIVATE_TERMS: [&str; 8] =
    ["holder", "doubtful", "lease", "severed", "witness", "reckless", "debt", "pacer"];

pub fn faults(root: &Path) -> Result<Vec<String>> {
    let mut pages = files_in(&root.join("docs"), "md")?;
    pages.retain(|page| !FOR_CONTRIBUTORS.iter().any(|it| page.starts_with(root.join(it))));
    pages.push(root.join("README.md"));
    let (mut faults, mut words) = (Vec::new(), 0);
    for page in pages {
        let (name, text) = (page.strip_prefix(root)?.to_string_lossy(), fs::read_to_string(&page)?);
        words += text.split_whitespace().filter(|it| it.contains(char::is_alphanumeric)).count();
        faults.extend(of_page(&name, &text).iter().map(|fault| format!("{name}: {fault}")));
    }
    if words > MAX_WORDS {
        faults.push(format!("the manual has {words} words; cut or move those over {MAX_WORDS}"));
    }
    Ok(faults)
}

fn of_page(name: &str, text: &str) -> Vec<String> {
    let mut faults = Vec::new();
    for section in text.split("\n## ") {
        let heading = section.lines().next().unwrap_or_default().to_lowercase();
        let may_name_commits = heading.contains("measured") || name == "docs/runbooks/upgrade.md";
        for word in section.split(|it: char| !it.is_alphanumeric() && it != '-') {
            if is_commit(word) && !may_name_commits {
                faults
                    .push(format!("name the commit {word} only where it says how it is measured"));
            }
            if PRIVATE_TERMS.contains(&word.to_lowercase().trim_end_matches('s')) {
                faults.push(format!("users do not know the term `{word}`"));
            }
        }
        // The README shows contributors the way to the journal's index.
        let is_index = |link| name == "README.md" && link == "journal/README.md";
        let cited = links(section).filter(|&link| link.contains("journal/") && !is_index(link));
        faults.extend(cited.map(|link| format!("give the fact in place of the link to {link}")));
        let rows = section.lines().filter(|line| line.starts_with("| ")).skip(1).count();
        if name == "README.md" && heading == "limits" && rows > MAX_LIMITS_IN_README {
            faults.push(format!("{rows} limits are too many; the rest go in docs/known-issues.md"));
        }
    }
    faults
}

fn is_commit(word: &str) -> bool {
    let is_hex = word.chars().all(|it| it.is_ascii_hexdigit());
    let is_mixed = word.contains(char::is_alphabetic) && word.contains(char::is_numeric);
    is_hex && is_mixed && (7..=40).contains(&word.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_commit_a_private_term_a_link_to_the_journal_and_a_sixth_limit_are_each_reported() {
        let limits = |count| format!("\n## Limits\n| a |\n|---|\n{}", "| b |\n".repeat(count));
        for (name, text, count) in [
            ("docs/a.md", "It was slow at `7c60230f`.", 1),
            ("docs/a.md", "# A\n## How it is measured\nAt `7c60230f`.\n## B\nAt ab53891", 1),
            ("docs/runbooks/upgrade.md", "From `7c60230f`.", 0),
            ("docs/a.md", "A release keeps 86400000 ms, or is defaced.", 0),
            ("docs/a.md", "Holders keep their lease.", 2),
            ("docs/a.md", "[Why](../journal/README.md)", 1),
            ("README.md", "[All](journal/README.md), [one](journal/one.md)", 1),
            ("README.md", &limits(5), 0),
            ("README.md", &limits(6), 1),
        ] {
            assert_eq!(of_page(name, text).len(), count, "{name}: {text}");
        }
    }

    #[test]
    fn only_the_pages_for_users_count_toward_the_length() -> Result<()> {
        let root = tempfile::tempdir()?;
        let write = |name, words| fs::write(root.path().join(name), "a | ".repeat(words));
        fs::create_dir_all(root.path().join("docs/internals"))?;
        write("README.md", MAX_WORDS)?;
        write("docs/internals/a.md", 1)?;
        assert_eq!(faults(root.path())?.len(), 0);
        write("docs/a.md", 1)?;
        assert_eq!(faults(root.path())?.len(), 1);
        Ok(())
    }
}
