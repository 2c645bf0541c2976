//! Changes to users and ACLs. The broker that forwards them has already validated and authorized
//! them.

use hawser_model::metadata::{AccessChange, Record};
use hawser_protocol::kafka::ErrorCode;

use super::{Outcome, StateMachine, reject};

impl StateMachine {
    pub(super) fn change_access(&mut self, changes: Vec<AccessChange>) -> Outcome {
        let access = self.pending.cluster().access();
        for change in &changes {
            if let AccessChange::Credential { user, hash, credential: None } = change
                && !access.account(user).is_some_and(|it| it.credentials.contains_key(hash))
            {
                let why = format!("{user:?} has no password for that mechanism");
                return reject(ErrorCode::ResourceNotFound, why);
            }
        }
        self.record_configs(changes.into_iter().map(Box::new).map(Record::Access).collect())
    }
}
