//! The settings for OAUTHBEARER: whose tokens are taken.

use std::collections::BTreeSet;
use std::path::PathBuf;

use hawser_access::sasl::Mechanism;
use reqwest::Url;

use super::{Checked, Config, is_loopback, require};

#[derive(Clone, Debug)]
pub struct OAuth {
    pub jwks_url: Option<Url>,
    /// The authorities that may have signed the certificate at `jwks_url`, if not the system's.
    pub jwks_ca: Option<PathBuf>,
    pub issuer: Option<String>,
    /// A token must be meant for one of these.
    pub audience: BTreeSet<String>,
    pub user_claim: String,
}

impl Default for OAuth {
    fn default() -> Self {
        let (jwks_url, jwks_ca, issuer, audience) = Default::default();
        Self { jwks_url, jwks_ca, issuer, audience, user_claim: "sub".to_owned() }
    }
}

pub fn check(config: &Config) -> Checked {
    let OAuth { jwks_url, issuer, audience, .. } = &config.oauth;
    let is_on = config.client_listeners().any(|it| it.sasl.contains(&Mechanism::OAuthBearer));
    let advice = match is_on {
        true => "OAUTHBEARER needs it; see docs/security.md",
        false => "no token is asked for; add OAUTHBEARER to security.sasl, or to a listener's sasl",
    };
    require(jwks_url.is_some() == is_on, "oauth.jwks_url", advice)?;
    require(issuer.is_some() == is_on, "oauth.issuer", advice)?;
    require(audience.is_empty() != is_on, "oauth.audience", advice)?;
    let is_safe = jwks_url.as_ref().is_none_or(|url| match url.scheme() {
        "http" => url.host_str().is_some_and(|host| is_loopback(host.trim_matches(['[', ']']))),
        "file" => url.to_file_path().is_ok(),
        scheme => scheme == "https",
    });
    let advice = "whoever could alter these keys on their way could log in as anybody; use https:// or file:///";
    require(is_safe, "oauth.jwks_url", advice)
}
