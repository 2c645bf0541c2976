//! Keeps other web pages from using a visitor's browser against this node.
//!
//! A page could read our answers by pointing its own name at our address (DNS rebinding), send a
//! request that changes something (CSRF), or show our page inside its own (framing).

use std::collections::BTreeSet;
use std::net::IpAddr;

use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, header};

const PROTECTIONS: [(&str, &str); 5] = [
    ("x-frame-options", "DENY"),
    ("content-security-policy", "default-src 'none'; frame-ancestors 'none'"),
    ("x-content-type-options", "nosniff"),
    ("cross-origin-resource-policy", "same-origin"),
    ("cache-control", "no-store"),
];

/// Adds each protective header that the response does not set itself.
pub fn protect(response: &mut HeaderMap) {
    for (name, value) in PROTECTIONS {
        response.entry(name).or_insert(HeaderValue::from_static(value));
    }
}

/// Whether the request's `Host` is one that no attacker could own: one of this node's own names, an
/// IP address, or a name without a dot, which nobody can register.
pub fn is_addressed_to_us(request: &HeaderMap, own_names: &BTreeSet<String>) -> bool {
    // Browsers always send `Host`, so this client is not one.
    let Some(host) = request.get(header::HOST) else { return true };
    let Ok(authority) = Authority::try_from(host.as_bytes()) else { return false };
    let name = authority.host().to_ascii_lowercase();
    !name.contains('.') || name.parse::<IpAddr>().is_ok() || own_names.contains(&name)
}

/// Whether a browser sent the request from another origin. Browsers say so in `Sec-Fetch-Site` or
/// `Origin`. Other clients send neither header.
pub fn is_from_another_page(request: &HeaderMap) -> bool {
    let text = |name: &str| request.get(name).map(|value| value.to_str().unwrap_or_default());
    match (text("sec-fetch-site"), text("origin")) {
        (Some(site), _) => !matches!(site, "same-origin" | "none"),
        (None, Some(origin)) => {
            origin.split_once("://").is_none_or(|(_, it)| Some(it) != text("host"))
        }
        (None, None) => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn headers<const N: usize>(pairs: [(&'static str, &'static str); N]) -> HeaderMap {
        pairs.into_iter().map(|(name, it)| (name.parse().unwrap(), it.parse().unwrap())).collect()
    }

    #[test]
    fn only_names_that_no_stranger_can_own_are_ours() {
        let own = BTreeSet::from(["depot.example".to_owned()]);
        let is_ours = |host| is_addressed_to_us(&headers([("host", host)]), &own);
        assert!(
            ["10.0.0.7:9094", "[::1]:9094", "localhost", "Depot.example:80"].map(is_ours)
                == [true; 4]
        );
        assert!(
            ["evil.example", "10.0.0.7.evil.example", "localhost.evil.", ""].map(is_ours)
                == [false; 4]
        );
    }

    #[test]
    fn a_page_is_ours_only_at_our_very_host_and_port() {
        let is_foreign =
            |name, value| is_from_another_page(&headers([("host", "depot:9094"), (name, value)]));
        assert!(!is_foreign("origin", "http://depot:9094"));
        assert!(!is_foreign("sec-fetch-site", "same-origin"));
        assert!(!is_foreign("user-agent", "curl"));
        assert!(is_foreign("origin", "http://depot:8080"));
        assert!(is_foreign("origin", "null"));
        assert!(is_foreign("sec-fetch-site", "same-site"));
    }
}
