//! The regular expressions that clients send, to pick topics or transactional ids.

/// A pattern that must match a whole name.
pub fn whole_name_pattern(pattern: &str) -> Result<regex_lite::Regex, regex_lite::Error> {
    // Matching takes time in proportion to the compiled size, on the broker's one thread.
    const MAX_COMPILED_BYTES: usize = 128 << 10;
    let compile =
        |text: &str| regex_lite::RegexBuilder::new(text).size_limit(MAX_COMPILED_BYTES).build();
    // Checked alone first: `a)(b` is no pattern, but would become one inside the brackets.
    compile(pattern)?;
    compile(&format!("^(?:{pattern})$"))
}
