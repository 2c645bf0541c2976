//! DescribeUserScramCredentials and AlterUserScramCredentials: the users who have passwords.
//!
//! The client hashes a new password itself. Only keys derived from that hash leave this module.

use std::collections::BTreeMap;

use hawser_access::Operation::{Alter, Describe};
use hawser_access::Resource;
use hawser_access::scram::SALT_TAG;
use hawser_access::scram::SaltedPassword;
use hawser_model::metadata::{Access, AccessChange, Acl, Credential, ScramHash};
use hawser_protocol::kafka::messages::alter_user_scram_credentials_request::ScramCredentialUpsertion;
use hawser_protocol::kafka::messages::alter_user_scram_credentials_response::AlterUserScramCredentialsResult as Altered;
use hawser_protocol::kafka::messages::describe_user_scram_credentials_response::{
    CredentialInfo, DescribeUserScramCredentialsResult as Described,
};
use hawser_protocol::kafka::messages::{
    AlterUserScramCredentialsRequest, AlterUserScramCredentialsResponse,
    DescribeUserScramCredentialsRequest, DescribeUserScramCredentialsResponse,
};
use hawser_protocol::kafka::{ErrorCode, StrBytes};
use hawser_protocol::peer::admin::Rejection;

use super::controller::{self, Admin, Checked};
use crate::requests::wire::{distinct, text};
use crate::view::View;

pub fn describe(
    admin: &mut Admin,
    request: &DescribeUserScramCredentialsRequest,
) -> Option<DescribeUserScramCredentialsResponse> {
    let outcome = admin.if_up_to_date(admin.rights.demand(Describe, Resource::Cluster))?;
    let ((code, message), access) =
        (controller::on_the_wire(&outcome), admin.view.cluster.access());
    let mut names: Vec<_> = request.users.iter().flatten().map(|it| it.name.clone()).collect();
    if names.is_empty() {
        names.extend(access.accounts().map(|(name, _)| text(name)));
    }
    names.retain(|_| outcome.is_ok());
    let rows = distinct(names, StrBytes::clone).into_iter().map(|it| row(access, it));
    let response = DescribeUserScramCredentialsResponse::default().with_results(rows.collect());
    Some(response.with_error_code(code).with_error_message(message))
}

fn row(access: &Access, name: StrBytes) -> Described {
    let found = access.account(&name);
    let found = found.ok_or_else(|| Rejection::new(ErrorCode::ResourceNotFound, "no such user"));
    let (code, message) = controller::on_the_wire(&found);
    let credentials = found.iter().flat_map(|account| &account.credentials).map(|(hash, it)| {
        let iterations = it.iterations.get().cast_signed();
        let info =
            CredentialInfo::default().with_mechanism(*hash as i8).with_iterations(iterations);
        info.with_unknown_tagged_field(SALT_TAG, it.salt.clone().into())
    });
    let row = Described::default().with_user(name).with_credential_infos(credentials.collect());
    row.with_error_code(code).with_error_message(message)
}

/// One user's requested changes: Kafka's number for each mechanism, with its new credential, or
/// with `None` to delete it.
type CredentialChanges<'a> = Vec<(i8, Option<&'a ScramCredentialUpsertion>)>;

pub fn alter(
    admin: &mut Admin,
    request: &AlterUserScramCredentialsRequest,
) -> Option<AlterUserScramCredentialsResponse> {
    let mut users = BTreeMap::<&StrBytes, CredentialChanges>::new();
    for asked in &request.deletions {
        users.entry(&asked.name).or_default().push((asked.mechanism, None));
    }
    for asked in &request.upsertions {
        users.entry(&asked.name).or_default().push((asked.mechanism, Some(asked)));
    }
    let (view, mut permitted) = (admin.view, admin.rights.demand(Alter, Resource::Cluster));
    if view.config.security.has_only_plain {
        permitted = admin.if_up_to_date(permitted)?;
    }
    let lists =
        users.iter().map(|(user, it)| permitted.clone().and_then(|()| changes(view, user, it)));
    let results = admin.change_access(lists)?;
    let rows = users.into_keys().zip(results).map(|(user, result)| {
        let (code, message) = controller::on_the_wire(&result);
        Altered::default().with_user(user.clone()).with_error_code(code).with_error_message(message)
    });
    Some(AlterUserScramCredentialsResponse::default().with_results(rows.collect()))
}

fn changes(view: &View, user: &str, requested: &CredentialChanges) -> Checked<Vec<AccessChange>> {
    if user.is_empty() || user == Acl::WILDCARD {
        return Err(unacceptable("that cannot be a user's name"));
    }
    if view.config.security.admin.as_deref() == Some(user) {
        return Err(unacceptable("this user's password is in security.admin_password_file"));
    }
    let mut changes = BTreeMap::new();
    for (mechanism, upsertion) in requested {
        let unknown = || Rejection::new(ErrorCode::UnsupportedSaslMechanism, "unknown mechanism");
        let hash = ScramHash::from_wire(*mechanism).ok_or_else(unknown)?;
        let credential = upsertion.as_ref().map(|asked| credential(hash, asked)).transpose()?;
        let change = AccessChange::Credential { user: user.to_owned(), hash, credential };
        if changes.insert(hash, change).is_some() {
            let advice = "change each of a user's mechanisms only once in a request";
            return Err(Rejection::new(ErrorCode::DuplicateResource, advice));
        }
    }
    // A user then has one password, whichever mechanism's name it is changed under.
    let account =
        view.cluster.access().account(user).filter(|_| view.config.security.has_only_plain);
    for &hash in account.iter().flat_map(|it| it.credentials.keys()) {
        let removal = AccessChange::Credential { user: user.to_owned(), hash, credential: None };
        changes.entry(hash).or_insert(removal);
    }
    Ok(changes.into_values().collect())
}

fn credential(hash: ScramHash, asked: &ScramCredentialUpsertion) -> Checked<Credential> {
    let iterations = asked.iterations.try_into().unwrap_or(0);
    let salted = SaltedPassword::received(hash, &asked.salted_password, &asked.salt, iterations);
    let advice = "give a salt, a hash of the right length, and from 4096 to 16384 iterations";
    Ok(salted.ok_or_else(|| unacceptable(advice))?.credential())
}

fn unacceptable(advice: &str) -> Rejection {
    Rejection::new(ErrorCode::UnacceptableCredential, advice)
}
