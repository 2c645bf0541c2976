//! The pages of one replica's archive of expired producers.
//!
//! # Invariant
//!
//! A page never changes. It is inline, in memory and in the checkpoint, until a checkpoint has moved
//! it to a file. The broker cannot write a page again, as it can its producer state, so only that
//! file's twin can repair it.

use bytes::Bytes;

use crate::name::FileId;
use crate::state_file::StateFile;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Page {
    Inline(Bytes),
    Filed(StateFile),
    /// Recovery has found it corrupt in the journal.
    Lost,
}

#[derive(Clone, Default, PartialEq, Eq)]
pub struct Pages(Vec<Page>);

hawser_format::schema! {
    newtype Pages(Vec<Page>)
    enum Page { 0 Inline(body: Bytes), 1 Filed(file: StateFile), 2 Lost }
}

impl Pages {
    pub fn get(&self, number: u32) -> Option<&Page> {
        self.0.get(number as usize)
    }

    pub fn files(&self) -> impl Iterator<Item = StateFile> {
        self.0.iter().filter_map(Page::file)
    }

    /// The numbers and bodies of the pages that have no files yet.
    pub fn inline(&self) -> impl Iterator<Item = (u32, &Bytes)> {
        (0..).zip(&self.0).filter_map(|(number, page)| match page {
            Page::Inline(body) => Some((number, body)),
            _ => None,
        })
    }

    pub fn any_is_lost(&self) -> bool {
        self.0.contains(&Page::Lost)
    }

    /// Empties the lost pages, once a producer state has been saved that does not rest on them.
    pub fn give_up_lost(&mut self) {
        let lost = self.0.iter_mut().filter(|page| **page == Page::Lost);
        lost.for_each(|page| *page = Page::Inline(Bytes::new()));
    }

    /// Makes this the last page. Returns the files of the pages that it replaces.
    pub fn save(&mut self, number: u32, body: Option<Bytes>) -> Vec<FileId> {
        let replaced = self.0.iter().skip(number as usize).filter_map(Page::file);
        let garbage = replaced.map(|file| file.id).collect();
        self.0.resize(number as usize, Page::Lost);
        self.0.push(body.map_or(Page::Lost, Page::Inline));
        garbage
    }

    /// Records that `body` was written to this file. False if the page has been replaced since.
    pub fn note_filed(&mut self, number: u32, body: Bytes, file: StateFile) -> bool {
        let page = self.0.get_mut(number as usize).filter(|it| **it == Page::Inline(body));
        page.map(|page| *page = Page::Filed(file)).is_some()
    }
}

impl Page {
    fn file(&self) -> Option<StateFile> {
        if let Self::Filed(file) = self { Some(*file) } else { None }
    }
}
