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

    /// The contents of a file, without the line ending that an editor adds.
    pub fn from_file_contents(mut bytes: Vec<u8>) -> Self {
        while bytes.pop_if(|last| b"\r\n".contains(last)).is_some() {}
        Self(bytes)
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
