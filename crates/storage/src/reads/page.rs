//! Reads one page of a replica's archive of expired producers.

use std::io;

use bytes::Bytes;
use hawser_model::ReplicaId;

use crate::catalog::{Catalog, Page};
use crate::command::{Completion, ReadError, ReadId};
use crate::files::Files;

pub struct PageRead {
    id: ReadId,
    replica_id: ReplicaId,
    number: u32,
    /// The page as the catalog had it when the read began.
    page: Option<Page>,
    body: Bytes,
}

impl PageRead {
    pub fn new(id: ReadId, replica_id: ReplicaId, number: u32) -> Self {
        Self { id, replica_id, number, page: None, body: Bytes::new() }
    }

    pub fn plan(self, catalog: &Catalog) -> Self {
        Self { page: self.look_up(catalog).cloned(), ..self }
    }

    pub fn run(&mut self, files: &Files) -> io::Result<()> {
        self.body = match &self.page {
            Some(Page::Inline(body)) => body.clone(),
            Some(Page::Filed(it)) => it
                .read(&files.folder, self.replica_id)?
                .and_then(|mut pieces| pieces.pop())
                .unwrap_or_default(),
            Some(Page::Lost) | None => Bytes::new(),
        };
        Ok(())
    }

    /// The files of a page that was replaced meanwhile may have been removed, so such a read fails.
    pub fn answer(self, catalog: &Catalog) -> Completion {
        let is_current = self.look_up(catalog) == self.page.as_ref();
        let result = if is_current { Ok(self.body) } else { Err(ReadError::Gone) };
        Completion::ReadPage { id: self.id, result }
    }

    fn look_up<'a>(&self, catalog: &'a Catalog) -> Option<&'a Page> {
        catalog.logs().get(&self.replica_id)?.pages.get(self.number)
    }
}
