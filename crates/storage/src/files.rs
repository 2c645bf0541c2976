//! All that a job needs to do its I/O. It holds no decisions, and any thread may use it.

use crate::folder::Folder;
use crate::journal::Indexes;
use crate::options::Options;

pub struct Files {
    pub folder: Folder,
    pub indexes: Indexes,
    pub options: Options,
}
