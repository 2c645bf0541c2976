//! Checks that the documents refer only to files, headings and tests that exist, so that a rename
//! cannot leave them behind. The entries of `journal/` describe the past, and are not checked.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;

/// A quoted name with at least this many words, joined by underscores, is taken to be a test's.
const MIN_WORDS_IN_TEST_NAME: usize = 6;

/// Returns one complaint for each reference that leads nowhere.
pub fn broken_references(root: &Path) -> Result<Vec<String>> {
    let mut documents = files_in(&root.join("docs"), "md")?;
    documents.extend(["README.md", "CHANGELOG.md", "CONTRIBUTING.md"].map(|name| root.join(name)));
    let mut sources = files_in(&root.join("crates"), "rs")?;
    sources.extend(files_in(&root.join("testing"), "rs")?);
    let code = sources.iter().map(fs::read_to_string).collect::<Result<String, _>>()?;

    let mut complaints = Vec::new();
    for document in documents {
        let text = fs::read_to_string(&document)?;
        let links = links(&text).filter(|link| !leads_somewhere(&document, link));
        let paths = quotes(&text).filter(|quote| is_source_path(quote) && !exists(root, quote));
        let tests = quotes(&text).filter(|quote| is_test_name(quote) && !code.contains(quote));
        let name = document.strip_prefix(root)?.display();
        let broken = links.chain(paths).chain(tests);
        complaints.extend(broken.map(|it| format!("{name}: `{it}` does not exist")));
    }
    Ok(complaints)
}

pub fn files_in(folder: &Path, extension: &str) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if path.is_dir() && !path.ends_with("target") {
            files.extend(files_in(&path, extension)?);
        } else if path.extension() == Some(extension.as_ref()) {
            files.push(path);
        }
    }
    Ok(files)
}

/// The texts between backticks.
fn quotes(text: &str) -> impl Iterator<Item = &str> {
    text.lines().flat_map(|line| line.split('`').skip(1).step_by(2))
}

/// The targets of the links that stay within the repository.
pub fn links(text: &str) -> impl Iterator<Item = &str> {
    let targets = text.split("](").skip(1).filter_map(|rest| rest.split(')').next());
    targets.filter(|target| !target.contains("://"))
}

fn leads_somewhere(document: &Path, link: &str) -> bool {
    let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
    let target = if file.is_empty() { document.to_owned() } else { document.with_file_name(file) };
    if anchor.is_empty() {
        return target.exists();
    }
    let text = fs::read_to_string(target).unwrap_or_default();
    text.lines().filter(|line| line.starts_with('#')).any(|heading| anchor_of(heading) == anchor)
}

/// The anchor that GitHub gives a heading.
fn anchor_of(heading: &str) -> String {
    let words = heading.trim_start_matches('#').trim().to_lowercase().replace(' ', "-");
    words.chars().filter(|letter| letter.is_alphanumeric() || "-_".contains(*letter)).collect()
}

fn is_source_path(quote: &str) -> bool {
    let has_folder = quote.trim_end_matches('/').contains('/');
    has_folder && !quote.contains([' ', ':']) && (quote.ends_with(".rs") || quote.ends_with('/'))
}

/// A path starts at the root or at `crates/`, or is short for one under a crate's `src/`.
fn exists(root: &Path, path: &str) -> bool {
    let in_a_crate = format!("crates/{}", path.replacen('/', "/src/", 1));
    [path, &format!("crates/{path}"), &in_a_crate].iter().any(|it| root.join(it).exists())
}

fn is_test_name(quote: &str) -> bool {
    let is_identifier = quote.chars().all(|it| it.is_ascii_lowercase() || it == '_');
    let is_metric = quote.starts_with("hawser_");
    is_identifier && !is_metric && quote.split('_').count() >= MIN_WORDS_IN_TEST_NAME
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_missing_file_heading_or_test_is_reported_and_an_existing_one_is_not() -> Result<()> {
        let root = tempfile::tempdir()?;
        let readme = "[a](docs/a.md#the-isr) `log/tail.rs` `a_retry_is_stored_only_once` \
                      [b](docs/a.md#the-end) `log/head.rs` `a_retry_is_never_stored_twice`";
        for (path, text) in [
            ("README.md", readme),
            ("CHANGELOG.md", ""),
            ("CONTRIBUTING.md", ""),
            ("docs/a.md", "## The ISR"),
            ("crates/log/src/tail.rs", ""),
            ("testing/retries.rs", "fn a_retry_is_stored_only_once() {}"),
        ] {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap())?;
            fs::write(path, text)?;
        }
        let complaints = broken_references(root.path())?.concat();
        let named: Vec<_> = quotes(&complaints).collect();
        assert_eq!(named, ["docs/a.md#the-end", "log/head.rs", "a_retry_is_never_stored_twice"]);
        Ok(())
    }
}
