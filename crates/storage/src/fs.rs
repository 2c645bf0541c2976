//! The file system under one disk.

/// One disk's folder. Paths are relative to it.
pub trait FileSystem: Send + Sync {}
