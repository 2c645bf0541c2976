//! The user to whose share of the memory budget a group is charged: the first one with ACLs that
//! has added to it. It is in the log, so that a user gets no new share from each new coordinator.

use super::key::Item;
use super::scope::Scope;
use crate::record::Schema;
use crate::wire::read_name;
use crate::{Name, Record, Unreadable};

const VALUE: Schema = Schema { name: "OwnerValue", version: 0, flexible: true };

#[derive(Debug, Default)]
pub struct Owner {
    user: Option<Name>,
    has_record: bool,
}

impl Owner {
    pub fn user(&self) -> Option<&Name> {
        self.user.as_ref()
    }

    pub fn replay(&mut self, record: &Record) -> Result<(), Unreadable> {
        self.has_record = !record.is_tombstone();
        self.user = self.has_record.then(|| record.read_value(VALUE, read_name)).transpose()?;
        Ok(())
    }

    /// Gives a group that has no owner to the user whose request has just been taken.
    pub fn adopt(&mut self, scope: &Scope) {
        self.user = self.user.take().or_else(|| scope.user.clone());
    }

    /// Writes the record along with the group's others, and erases it with them.
    pub fn settle(&mut self, scope: &mut Scope, is_blank: bool) {
        if is_blank && std::mem::take(self).has_record {
            scope.erase(Item::Owner);
        } else if let Some(user) = &self.user
            && !self.has_record
            && scope.has_written()
        {
            self.has_record = true;
            scope.write(Item::Owner, |key| key.with_value(VALUE, |to| to.string(Some(user))));
        }
    }
}
