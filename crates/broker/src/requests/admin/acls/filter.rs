//! An ACL's fields as they come on the wire: either one ACL, or a filter over all of them.

use hawser_model::FeatureLevel;
use hawser_model::metadata::{Acl, Matching, Operation, Pattern, Permission, ResourceKind, Rule};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::Rejection;

use crate::requests::admin::controller::Checked;

const USER_PREFIX: &str = "User:";
const ANY: i8 = 1;
/// Kafka's MATCH pattern type, which selects every pattern that applies to the named resource.
const MATCH: i8 = 2;

/// In a filter, `None` and `ANY` match everything.
pub struct Fields<'a> {
    pub kind: i8,
    pub matching: i8,
    pub name: Option<&'a str>,
    pub principal: Option<&'a str>,
    pub host: Option<&'a str>,
    pub operation: i8,
    pub permission: i8,
}

impl Fields<'_> {
    /// Converts the fields to an ACL. An ACL that could never match a request is refused, since an
    /// operator might rely on it to deny access.
    pub fn acl(&self, level: FeatureLevel) -> Checked<Acl> {
        let invalid = |advice| Rejection::new(ErrorCode::InvalidRequest, advice);
        let kind = ResourceKind::from_wire(self.kind)
            .ok_or(invalid("name a topic, a group, a transactional id or the cluster"))?;
        let matching = Matching::from_wire(self.matching)
            .ok_or(invalid("the pattern type must be LITERAL or PREFIXED"))?;
        let name = self
            .name
            .filter(|name| !name.is_empty())
            .ok_or(invalid("the resource name must not be empty"))?;
        if kind == ResourceKind::Cluster && name != Acl::CLUSTER {
            return Err(invalid("the cluster's name in an ACL is kafka-cluster"));
        }
        let user = self.principal.and_then(|principal| principal.strip_prefix(USER_PREFIX));
        let user = user.filter(|user| !user.is_empty());
        let rule = Rule {
            permission: Permission::from_wire(self.permission)
                .ok_or(invalid("the permission type must be ALLOW or DENY"))?,
            operation: Operation::from_wire(self.operation)
                .ok_or(invalid("no request that Hawser supports needs that operation"))?,
            host: None,
            prefix: None,
        };
        let rule = (self.host.and_then(|text| rule.for_host(text)))
            .ok_or(invalid("a host is an IP address, a range such as 10.1.0.0/16, or *"))?;
        if rule.prefix.is_some() && level < Rule::RANGES_SINCE {
            return Err(invalid(
                "a range of addresses needs feature level 6; see `hawser features upgrade`",
            ));
        }
        Ok(Acl {
            pattern: Pattern { kind, matching, name: name.to_owned() },
            user: user.ok_or(invalid("write a principal as User:NAME"))?.to_owned(),
            rule,
        })
    }

    pub fn matches(&self, Acl { pattern, user, rule }: &Acl) -> bool {
        let is = |asked: i8, own: i8| asked == ANY || asked == own;
        is(self.kind, pattern.kind as i8)
            && self.matches_name(pattern)
            && self.principal.is_none_or(|it| it.strip_prefix(USER_PREFIX) == Some(user))
            && self.host.is_none_or(|it| rule.for_host(it) == Some(*rule))
            && is(self.operation, rule.operation as i8)
            && is(self.permission, rule.permission as i8)
    }

    fn matches_name(&self, Pattern { matching, name, .. }: &Pattern) -> bool {
        match (self.matching, matching) {
            (MATCH, Matching::Prefixed) => self.name.is_none_or(|asked| asked.starts_with(name)),
            (MATCH, Matching::Literal) if name == Acl::WILDCARD => true,
            (asked, &own) if [ANY, MATCH, own as i8].contains(&asked) => {
                self.name.is_none_or(|asked| asked == name)
            }
            _ => false,
        }
    }
}

/// An ACL's principal and host, as they go on the wire.
pub fn principal_and_host(acl: &Acl) -> (String, String) {
    (format!("{USER_PREFIX}{}", acl.user), acl.rule.host_text())
}

#[cfg(test)]
mod tests {
    use super::*;

    const LITERAL: i8 = Matching::Literal as i8;
    const PREFIXED: i8 = Matching::Prefixed as i8;

    fn fields(matching: i8, name: &str) -> Fields<'_> {
        Fields {
            kind: ResourceKind::Topic as i8,
            matching,
            name: Some(name),
            principal: Some("User:truck"),
            host: Some("*"),
            operation: Operation::Write as i8,
            permission: Permission::Deny as i8,
        }
    }

    #[test]
    fn a_filter_goes_by_the_patterns_text_unless_it_asks_what_applies() {
        let patterns = [(LITERAL, "scans"), (PREFIXED, "scans"), (PREFIXED, "sc"), (LITERAL, "*")];
        let acls = patterns
            .map(|(matching, name)| fields(matching, name).acl(FeatureLevel::NEWEST).unwrap());
        let found = |filter: Fields| acls.each_ref().map(|acl| filter.matches(acl));
        assert_eq!(found(fields(LITERAL, "scans")), [true, false, false, false]);
        assert_eq!(found(fields(ANY, "scans")), [true, true, false, false]);
        assert_eq!(found(fields(MATCH, "scans")), [true; 4]);
        assert_eq!(found(fields(MATCH, "scan")), [false, false, true, true]);
        assert_eq!(
            found(Fields { principal: Some("User:*"), ..fields(MATCH, "scans") }),
            [false; 4]
        );
    }

    #[test]
    fn a_denial_that_could_never_apply_is_refused() {
        assert!(
            Fields { host: Some("depot.example"), ..fields(LITERAL, "scans") }
                .acl(FeatureLevel::NEWEST)
                .is_err()
        );
        assert!(
            Fields { principal: Some("truck"), ..fields(LITERAL, "scans") }
                .acl(FeatureLevel::NEWEST)
                .is_err()
        );
        let from = |host, level| Fields { host: Some(host), ..fields(LITERAL, "scans") }.acl(level);
        assert!(from("10.0.0.0/8", Rule::RANGES_SINCE).is_ok());
        assert!(from("10.0.0.0/8", FeatureLevel::OLDEST).is_err());
        let flawed = ["10.0.0.0/33", "10.0.0.0/", "::ffff:10.0.0.0/104"];
        assert!(flawed.iter().all(|it| from(it, FeatureLevel::NEWEST).is_err()));
        assert!(fields(MATCH, "scans").acl(FeatureLevel::NEWEST).is_err());
    }
}
