//! Finds out whether a source hides topics from a mirror's user. A listing leaves those out without an error.
//!
//! # Invariant
//!
//! No topic is taken to be absent unless the pattern spells out every name, every disk of the source has listed its
//! topics, or the user may describe each name that matches.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use hawser_mirror::progress::{DENIED_TOPICS, UNHEARD_DISKS};
use hawser_mirror::survey::Catalog;
use hawser_mirror::topics::Selector;
use hawser_model::metadata::{Matching, ResourceKind};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::{
    ApiKey, ApiVersionsRequest, DescribeClusterRequest, DescribeLogDirsRequest,
};

use super::survey::{DESCRIBE_ACLS_VERSION, NAMES_AT_ONCE};
use super::{METADATA_VERSION, Remote, metadata_request};
use crate::client::{all_acls, check};

const DESCRIBE_LOG_DIRS_VERSION: i16 = 2;
/// The first that lists the brokers which are down. Kafka has it since 4.0.
const DESCRIBE_CLUSTER_VERSION: i16 = 2;
/// Logs of Kafka's own that Hawser does not have. Only a listing marks them as internal.
const KAFKAS_OWN: [&str; 2] = ["__cluster_metadata", "__share_group_state"];

impl Remote {
    /// Fails if the user may not describe a topic that the mirror names.
    pub fn check_sight_of_topics(&mut self, selector: &Selector) -> Result<()> {
        match self.first_hidden(&selector.named_topics)? {
            Some(name) => bail!(
                "{name}: --topics names it, but the mirror's user has no right to it at the source"
            ),
            None => Ok(()),
        }
    }

    /// Fails if the source is known to hide a topic that the mirror is to copy. Says why, if it may hide one.
    pub fn find_hidden_topics(
        &mut self,
        selector: &Selector,
        listed: &Catalog,
    ) -> Result<Option<&'static str>> {
        self.check_sight_of_topics(selector)?;
        let may_describe_cluster = self.may_describe_cluster()?;
        if may_describe_cluster && self.check_stored_topics(selector, listed)? {
            return Ok(None);
        }
        let mut names = selector.sample_topics.clone();
        if !selector.topic_prefixes.is_empty() {
            if !may_describe_cluster {
                return Ok(Some(DENIED_TOPICS));
            }
            names.extend(self.names_in_acls(selector)?);
        }
        let why = if may_describe_cluster { UNHEARD_DISKS } else { DENIED_TOPICS };
        Ok(self.first_hidden(&names)?.map(|_| why))
    }

    /// Describe on the cluster shows every topic on the disks. Returns false unless all disks are known to have answered.
    fn check_stored_topics(&mut self, selector: &Selector, listed: &Catalog) -> Result<bool> {
        let request = DescribeLogDirsRequest::default().with_topics(None);
        let requests = self.addresses().keys().map(|it| (*it, request.clone())).collect();
        let mut answers = self.call_each(&requests, DESCRIBE_LOG_DIRS_VERSION);
        let stored = answers.values().flat_map(|it| &it.results).flat_map(|it| &it.topics);
        let stored = BTreeSet::from_iter(stored.map(|it| it.name.as_str()));
        let unlisted = stored.into_iter().filter(|name| {
            !listed.contains_key(*name) && !KAFKAS_OWN.contains(name) && selector.takes_name(name)
        });
        // It may only have been created or deleted since the listing.
        if let Some(name) = self.first_hidden(&Vec::from_iter(unlisted.map(str::to_owned)))? {
            bail!(
                "{name}: --topics matches it, but the mirror's user has no right to it at the source; allow \
                 that, or create the mirror anew with --exclude"
            );
        }
        answers.retain(|_, it| {
            !it.results.is_empty() && it.results.iter().all(|it| it.error_code == 0)
        });
        let heard = BTreeSet::from_iter(answers.keys().map(|it| it.to_wire()));
        Ok(self.registered_brokers()?.is_some_and(|all| all.is_subset(&heard)))
    }

    /// Also those that are down. `None` if the source cannot list those.
    fn registered_brokers(&mut self) -> Result<Option<BTreeSet<i32>>> {
        let served = self.call_any(&ApiVersionsRequest::default(), 0)?.api_keys;
        let key = ApiKey::DescribeCluster as i16;
        if !served.iter().any(|it| it.api_key == key && it.max_version >= DESCRIBE_CLUSTER_VERSION)
        {
            return Ok(None);
        }
        let request = DescribeClusterRequest::default().with_include_fenced_brokers(true);
        let answer = self.call_any(&request, DESCRIBE_CLUSTER_VERSION)?;
        check(answer.error_code)?;
        Ok(Some(answer.brokers.iter().map(|it| *it.broker_id).collect()))
    }

    /// A name for each ACL that may apply to a topic that matches. Any other name has the rights of one of these, or of
    /// one of the selector's samples.
    fn names_in_acls(&mut self, selector: &Selector) -> Result<BTreeSet<String>> {
        let answer = self.call_any(&all_acls(), DESCRIBE_ACLS_VERSION)?;
        if answer.error_code != ErrorCode::SecurityDisabled.code() {
            check(answer.error_code)?;
        }
        let on_topics =
            answer.resources.iter().filter(|it| it.resource_type == ResourceKind::Topic as i8);
        let names = on_topics.filter_map(|it| {
            let name = it.resource_name.as_str();
            if it.pattern_type != Matching::Prefixed as i8 {
                return selector.takes_name(name).then(|| name.to_owned());
            }
            let may_match = selector.topic_prefixes.iter().any(|it| name.starts_with(it));
            may_match.then(|| format!("{name}hawser-AA"))
        });
        Ok(names.collect())
    }

    fn first_hidden(&mut self, topics: &[String]) -> Result<Option<String>> {
        for names in topics.chunks(NAMES_AT_ONCE) {
            let request = metadata_request(Some(&Vec::from_iter(names.iter().map(String::as_str))));
            let mut listed = self.call_any(&request, METADATA_VERSION)?.topics.into_iter();
            let denied = ErrorCode::TopicAuthorizationFailed.code();
            if let Some(name) = listed.find(|it| it.error_code == denied).and_then(|it| it.name) {
                return Ok(Some(name.to_string()));
            }
        }
        Ok(None)
    }
}
