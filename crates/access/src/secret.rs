//! Types for secrets, which must not be printed, and for random bytes, which must not be guessed.

use std::fmt;

/// Fresh bytes from a cryptographically secure random number generator.
pub type Random = [u8; 32];

/// A password or a key.
///
/// # Invariant
///
/// It cannot be printed, so it cannot reach a log.
#[derive(Clone)]
pub struct Secret(Vec<u8>);

impl Secret {
    pub fn new(bytes: impl Into<Vec<u8>>) -> Self {
        Self(bytes.into())
    }

    /// The contents of a file, without the byte order mark and the line ending that an editor adds.
    pub fn from_file_contents(bytes: &[u8]) -> Result<Self, &'static str> {
        if bytes.starts_with(b"\xff\xfe") || bytes.starts_with(b"\xfe\xff") {
            return Err("that file is in UTF-16; save it as UTF-8");
        }
        let mut bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes).to_vec();
        while bytes.pop_if(|last| b"\r\n".contains(last)).is_some() {}
        if bytes.is_empty() { Err("that file is empty") } else { Ok(Self(bytes)) }
    }

    /// Like [`Self::from_file_contents`], for a password or a token.
    pub fn from_one_line(bytes: &[u8]) -> Result<Self, &'static str> {
        let secret = Self::from_file_contents(bytes)?;
        match secret.0.iter().any(|it| b"\r\n".contains(it)) {
            true => {
                Err("that file has more than one line; delete the others, even if they look blank")
            }
            false => Ok(secret),
        }
    }

    pub fn expose(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("[secret]")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_an_editor_adds_is_no_part_of_a_secret() {
        for saved in ["diesel", "diesel\n", "\u{feff}diesel\r\n"] {
            assert_eq!(Secret::from_file_contents(saved.as_bytes()).unwrap().expose(), b"diesel");
        }
        assert!(Secret::from_file_contents(b"\xff\xfed\0").unwrap_err().contains("UTF-16"));
        assert!(Secret::from_file_contents(b"\xef\xbb\xbf\r\n").unwrap_err().contains("empty"));
    }

    #[test]
    fn a_password_has_one_line() {
        assert_eq!(Secret::from_one_line(b"diesel\r\n\r\n").unwrap().expose(), b"diesel");
        for saved in ["diesel\n  \n", "diesel\r\npetrol", "\ndiesel"] {
            assert!(Secret::from_one_line(saved.as_bytes()).unwrap_err().contains("one line"));
        }
    }
}
