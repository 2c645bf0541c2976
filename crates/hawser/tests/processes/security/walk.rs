//! Asks one request in every version: with every right but one, and then with only those it needs.

use std::collections::BTreeSet;
use std::fmt::Debug;

use anyhow::{Context, Result, ensure};
use hawser_model::metadata::Operation::All;
use hawser_model::metadata::ResourceKind;
use hawser_protocol::kafka::client::Call;
use hawser_protocol::kafka::{ErrorCode, SERVED};

use super::{Right, on_cluster, on_group, on_topic, on_transaction};
use crate::client::Connection;

const EVERYTHING: [Right; 4] =
    [on_cluster(All), on_topic(All, "*"), on_group(All, "*"), on_transaction(All, "*")];

pub struct Walk {
    pub admin: Connection,
    pub truck: Connection,
    /// The keys of the requests that have been checked.
    pub walked: BTreeSet<i16>,
}

impl Walk {
    pub fn check<C: Call<Response: Debug>>(
        &mut self,
        needs: &[Right],
        request: impl Fn(i16) -> C,
    ) -> Result<()> {
        let needs: Vec<_> = needs.iter().map(std::slice::from_ref).collect();
        self.check_since(0, &needs, request)
    }

    /// Each need is met by any one of its rights.
    pub fn check_since<C: Call<Response: Debug>>(
        &mut self,
        oldest: i16,
        needs: &[&[Right]],
        request: impl Fn(i16) -> C,
    ) -> Result<()> {
        self.walked.insert(C::KEY);
        for need in needs {
            self.admin.set_acls(&EVERYTHING, need)?;
            let outcome = self.expect(Some(refusal(need[0].1)), oldest, &request);
            outcome.with_context(|| format!("without {need:?}"))?;
        }
        for choice in 0..needs.iter().map(|need| need.len()).max().unwrap() {
            let rights: Vec<_> = needs.iter().map(|need| need[choice % need.len()]).collect();
            self.admin.set_acls(&rights, &[])?;
            self.expect(None, oldest, &request).with_context(|| format!("with only {rights:?}"))?;
        }
        Ok(())
    }

    fn expect<C: Call<Response: Debug>>(
        &mut self,
        expected: Option<ErrorCode>,
        oldest: i16,
        request: impl Fn(i16) -> C,
    ) -> Result<()> {
        let (key, versions) = SERVED.iter().find(|(key, _)| *key as i16 == C::KEY).unwrap();
        // One older than the library's is rewritten as its successor before any right is looked at.
        let oldest = oldest.max(key.valid_versions().min);
        for version in versions.clone().filter(|version| *version >= oldest) {
            let answer = self.truck.call(&request(version), version);
            let answer = answer.with_context(|| format!("{key:?} {version}"))?;
            // This one only says that a new topic's settings are not shown.
            let answer =
                format!("{answer:?}").replace("topic_config_error_code", "").replace(" }", ",");
            let is_given =
                |code: &ErrorCode| answer.contains(&format!("error_code: {},", code.code()));
            let given = EVERYTHING.map(|(_, kind, _)| refusal(kind)).into_iter().find(is_given);
            ensure!(given == expected, "{key:?} {version} was answered {answer}");
        }
        Ok(())
    }
}

fn refusal(kind: ResourceKind) -> ErrorCode {
    match kind {
        ResourceKind::Cluster => ErrorCode::ClusterAuthorizationFailed,
        ResourceKind::Topic => ErrorCode::TopicAuthorizationFailed,
        ResourceKind::Group => ErrorCode::GroupAuthorizationFailed,
        ResourceKind::TransactionalId => ErrorCode::TransactionalIdAuthorizationFailed,
    }
}
