//! DescribeAcls, CreateAcls and DeleteAcls.

pub mod filter;

use std::collections::BTreeMap;

use hawser_access::Operation::{self, Alter, Describe};
use hawser_access::{Resource, User};
use hawser_model::metadata::{Access, AccessChange, Acl, Pattern};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::create_acls_request::AclCreation;
use hawser_protocol::kafka::messages::create_acls_response::AclCreationResult;
use hawser_protocol::kafka::messages::delete_acls_response::{
    DeleteAclsFilterResult, DeleteAclsMatchingAcl,
};
use hawser_protocol::kafka::messages::describe_acls_response::{
    AclDescription, DescribeAclsResource,
};
use hawser_protocol::kafka::messages::{
    CreateAclsRequest, CreateAclsResponse, DeleteAclsRequest, DeleteAclsResponse,
    DescribeAclsRequest, DescribeAclsResponse,
};
use hawser_protocol::peer::admin::Rejection;

use self::filter::Fields;
use super::controller::{self, Admin, Checked};
use crate::requests::wire::text;

/// The most comparisons of a filter with an ACL that one DeleteAcls request may cause.
const MOST_COMPARISONS: usize = 10_000_000;
const ACLS_PER_STEP: usize = 1000;

/// DescribeAcls and DeleteAcls have filters with the same fields, but of different types.
macro_rules! filter {
    ($asked:expr) => {
        Fields {
            kind: $asked.resource_type_filter,
            matching: $asked.pattern_type_filter,
            name: $asked.resource_name_filter.as_deref(),
            principal: $asked.principal_filter.as_deref(),
            host: $asked.host_filter.as_deref(),
            operation: $asked.operation,
            permission: $asked.permission_type,
        }
    };
}

fn authorize(admin: &Admin, operation: Operation) -> Checked<()> {
    authorize_if(admin.view.cluster.access().acls().next().is_some(), admin, operation)
}

fn authorize_if(needs_no_logins: bool, admin: &Admin, operation: Operation) -> Checked<()> {
    if !admin.view.config.security.authenticates && !needs_no_logins {
        let advice = "ACLs need authentication; set security.sasl or tls.client_ca. Until then \
                      only User:ANONYMOUS can be granted rights";
        return Err(Rejection::new(ErrorCode::SecurityDisabled, advice));
    }
    admin.rights.demand(operation, Resource::Cluster)
}

/// A DescribeAcls that is under way.
pub struct Described {
    /// As it was when the listing began, so that the answer is a picture of one moment.
    access: Access,
    last: Option<Acl>,
    found: BTreeMap<Pattern, DescribeAclsResource>,
}

pub fn describe(
    admin: &mut Admin,
    request: &DescribeAclsRequest,
    built: &mut Option<Described>,
) -> Option<DescribeAclsResponse> {
    let outcome = admin.if_up_to_date(authorize(admin, Describe))?;
    let (code, message) = controller::on_the_wire(&outcome);
    let response =
        DescribeAclsResponse::default().with_error_code(code).with_error_message(message);
    if outcome.is_err() {
        return Some(response);
    }
    let Described { access, last, found } = built.get_or_insert_with(|| {
        let access = admin.view.cluster.access().clone();
        Described { access, last: None, found: BTreeMap::new() }
    });
    let slice = match last {
        None => Vec::from_iter(access.acls().take(ACLS_PER_STEP)),
        Some(last) => Vec::from_iter(access.acls_after(last).take(ACLS_PER_STEP)),
    };
    *last = slice.get(ACLS_PER_STEP - 1).cloned();
    let filter = filter!(request);
    for acl in slice.into_iter().filter(|acl| filter.matches(acl)) {
        let rule = describe_rule(&acl);
        found.entry(acl.pattern).or_insert_with_key(describe_resource).acls.push(rule);
    }
    if last.is_some() {
        admin.pause();
        return None;
    }
    Some(response.with_resources(std::mem::take(found).into_values().collect()))
}

fn describe_rule(acl: &Acl) -> AclDescription {
    let (principal, host) = filter::principal_and_host(acl);
    AclDescription::default()
        .with_principal(text(principal))
        .with_host(text(host))
        .with_operation(acl.rule.operation as i8)
        .with_permission_type(acl.rule.permission as i8)
}

fn describe_resource(pattern: &Pattern) -> DescribeAclsResource {
    DescribeAclsResource::default()
        .with_resource_type(pattern.kind as i8)
        .with_resource_name(text(&pattern.name))
        .with_pattern_type(pattern.matching as i8)
        .with_acls(Vec::with_capacity(1))
}

pub fn create(admin: &mut Admin, request: &CreateAclsRequest) -> Option<CreateAclsResponse> {
    let [for_strangers, for_others] = [true, false].map(|it| authorize_if(it, admin, Alter));
    let level = admin.view.cluster.feature_level();
    let results = admin.change_access(request.creations.iter().map(|asked| {
        let acl = fields_of(asked).acl(level);
        let is_for_strangers = acl.as_ref().is_ok_and(User::admits_strangers);
        if is_for_strangers { &for_strangers } else { &for_others }.clone()?;
        Ok(vec![AccessChange::AddAcl(acl?)])
    }))?;
    let rows = results.iter().map(controller::on_the_wire).map(|(code, message)| {
        AclCreationResult::default().with_error_code(code).with_error_message(message)
    });
    Some(CreateAclsResponse::default().with_results(rows.collect()))
}

fn fields_of(asked: &AclCreation) -> Fields<'_> {
    Fields {
        kind: asked.resource_type,
        matching: asked.resource_pattern_type,
        name: Some(&asked.resource_name),
        principal: Some(&asked.principal),
        host: Some(&asked.host),
        operation: asked.operation,
        permission: asked.permission_type,
    }
}

pub fn delete(admin: &mut Admin, request: &DeleteAclsRequest) -> Option<DeleteAclsResponse> {
    let outcome = admin.if_up_to_date(authorize(admin, Alter))?;
    let mut left: Vec<_> = admin.view.cluster.access().acls().filter(|_| outcome.is_ok()).collect();
    left.sort_unstable();
    let mut comparisons = 0;
    // An ACL is counted under the first filter that matches it, so the response lists none twice.
    let results = admin.change_access(request.filters.iter().map(|asked| {
        outcome.clone()?;
        comparisons += left.len();
        if comparisons > MOST_COMPARISONS {
            let advice = "the request has too many filters; send this one in another";
            return Err(Rejection::new(ErrorCode::PolicyViolation, advice));
        }
        let filter = filter!(asked);
        Ok(left.extract_if(.., |acl| filter.matches(acl)).map(AccessChange::RemoveAcl).collect())
    }))?;
    Some(
        DeleteAclsResponse::default()
            .with_filter_results(results.into_iter().map(deleted).collect()),
    )
}

fn deleted(changes: Checked<Vec<AccessChange>>) -> DeleteAclsFilterResult {
    let (code, message) = controller::on_the_wire(&changes);
    let removed = |change| if let AccessChange::RemoveAcl(acl) = change { Some(acl) } else { None };
    let rows = changes.into_iter().flatten().filter_map(removed).map(|acl| {
        let (principal, host) = filter::principal_and_host(&acl);
        DeleteAclsMatchingAcl::default()
            .with_error_message(None)
            .with_resource_type(acl.pattern.kind as i8)
            .with_resource_name(text(acl.pattern.name))
            .with_pattern_type(acl.pattern.matching as i8)
            .with_principal(text(principal))
            .with_host(text(host))
            .with_operation(acl.rule.operation as i8)
            .with_permission_type(acl.rule.permission as i8)
    });
    let result = DeleteAclsFilterResult::default().with_matching_acls(rows.collect());
    result.with_error_code(code).with_error_message(message)
}
