//! What every background task is shown of the disk when it plans a job or finishes one.

use hawser_model::Now;

use crate::allocator::Allocator;
use crate::catalog::Catalog;
use crate::command::Completion;
use crate::commits::Commits;

pub struct Context<'a> {
    pub catalog: &'a mut Catalog,
    pub commits: &'a mut Commits,
    pub allocator: &'a mut Allocator,
    pub now: Now,
    /// How much a job should read or write at once.
    pub piece_bytes: u64,
    pub out: &'a mut Vec<Completion>,
}

impl Context<'_> {
    /// Whether journal files that are not needed should go at once.
    pub fn is_space_tight(&self) -> bool {
        self.allocator.is_tight()
    }
}
