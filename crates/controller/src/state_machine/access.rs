//! Changes to users and ACLs. The broker that forwards them has already validated and authorized
//! them.

use hawser_model::metadata::{AccessChange, Record};
use hawser_protocol::kafka::ErrorCode;

use super::limits::record_configs;
use super::outcome::{Outcome, reject};
use super::pending::PendingImage;

pub fn change_access(pending: &mut PendingImage, changes: Vec<AccessChange>) -> Outcome {
    let access = pending.cluster().access();
    for change in &changes {
        if let AccessChange::Credential { user, hash, credential: None } = change
            && !access.account(user).is_some_and(|it| it.credentials.contains_key(hash))
        {
            let why = format!("{user:?} has no password for that mechanism");
            return reject(ErrorCode::ResourceNotFound, why);
        }
    }
    record_configs(pending, changes.into_iter().map(Box::new).map(Record::Access).collect())
}
