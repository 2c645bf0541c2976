//! The index of `journal/bugs/`, which is generated from each entry's title and status line.

use std::fmt::Write;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

const INDEX: &str = "README.md";
const PREAMBLE: &str = "# Bugs

One file for each bug since the outside review of `ab53891`: how it showed, its cause, its fix, what that cost, and its test. Names such as \"K1\" and \"storage 3\" are
that review's own. [The journal's index](../README.md#bugs-by-what-found-them) has the earlier bugs.

`cargo xtask bugs` generates this page from each entry's title and the `Status:` line under it. Do not edit it.
";

/// Each status, with the heading under which its entries are listed.
const SECTIONS: [(&str, &str); 6] = [
    ("open", "Open"),
    ("not fixed", "Not fixed: no bug, or beyond any cure"),
    ("fixed, lost data", "Fixed: lost data"),
    ("fixed, security", "Fixed: security"),
    ("fixed, wrong answer", "Fixed: wrong answers"),
    ("fixed, other", "Fixed: stalls, crashes and other broken promises"),
];

struct Entry {
    file: String,
    title: String,
    heading: &'static str,
}

pub fn write_index() -> Result<()> {
    Ok(fs::write(folder().join(INDEX), index(&folder())?)?)
}

/// The index itself may lag, so that changes to different bugs share no file.
pub fn check_entries() -> Result<()> {
    index(&folder()).map(drop)
}

fn folder() -> PathBuf {
    hawser_stock::root().join("journal/bugs")
}

fn index(folder: &Path) -> Result<String> {
    let mut entries = Vec::new();
    for found in fs::read_dir(folder)? {
        let file = found?.file_name().to_string_lossy().into_owned();
        if file != INDEX {
            let text = fs::read_to_string(folder.join(&file))?;
            entries.push(parse(file, &text)?);
        }
    }
    entries.sort_by(|one, other| one.file.cmp(&other.file));

    let mut page = PREAMBLE.to_owned();
    for (_, heading) in SECTIONS {
        writeln!(page, "\n## {heading}\n")?;
        for entry in entries.iter().filter(|entry| entry.heading == heading) {
            writeln!(page, "- [{}]({})", entry.title, entry.file)?;
        }
    }
    Ok(page)
}

fn parse(file: String, text: &str) -> Result<Entry> {
    let mut lines = text.trim_start_matches('\u{feff}').lines().filter(|line| !line.is_empty());
    let title = lines.next().and_then(|line| line.strip_prefix("# "));
    let status = lines.next().and_then(|line| line.trim_end().strip_prefix("Status: "));
    let section = SECTIONS.iter().find(|(name, _)| Some(*name) == status);
    let (title, (_, heading)) = title.zip(section).with_context(|| {
        let choices = SECTIONS.map(|(name, _)| format!("`Status: {name}`")).join(", ");
        format!("journal/bugs/{file} must begin with `# TITLE`, and then one of {choices}")
    })?;
    Ok(Entry { file, title: title.to_owned(), heading })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_entry_is_listed_under_its_status_and_one_without_is_named() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let write = |file, text| fs::write(folder.path().join(file), text);
        write("b.md", "# Second\n\nStatus: open\n")?;
        write("a.md", "\u{feff}# First\r\n\r\nStatus: open\r\n")?;
        write("c.md", "# Third\n\nStatus: fixed, security\n\nStatus: open\n")?;
        let page = index(folder.path())?;
        assert!(page.contains("## Open\n\n- [First](a.md)\n- [Second](b.md)\n\n##"), "{page}");
        assert!(page.contains("## Fixed: security\n\n- [Third](c.md)\n"), "{page}");

        write("d.md", "# Fourth\n\nStatus: perhaps\n")?;
        assert!(index(folder.path()).unwrap_err().to_string().contains("journal/bugs/d.md"));
        Ok(())
    }
}
