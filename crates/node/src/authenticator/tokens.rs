//! Checks OAuth tokens, which are JWTs.
//!
//! # Invariant
//!
//! A token is taken only if a key of the issuer's has signed it, and it names that issuer, one of our
//! audiences, a user, and an expiry that has not come. No refusal quotes it.

use std::time::{Duration, UNIX_EPOCH};

use hawser_access::Secret;
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{Algorithm, DecodingKey, Validation};
use serde_json::Value;

use crate::config::OAuth;

/// How far the issuer's clock may be ahead, so that a new token is not valid yet.
const CLOCK_SKEW_SECONDS: u64 = 30;
/// A client must show a token at least this often, so a withdrawn key ends open connections too.
const LONGEST_LOGIN: Duration = Duration::from_hours(1);

/// Why a token was not taken. Only one with a true signature is told more than that it has none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadToken {
    #[error("the token is not a signed JWT")]
    Malformed,
    #[error("the token is not signed by a key of the issuer's")]
    Forged,
    #[error("the token has expired")]
    Expired,
    #[error("the token is not valid yet")]
    Early,
    #[error("the token is not from oauth.issuer")]
    Issuer,
    #[error("the token is not meant for oauth.audience")]
    Audience,
    #[error("the token lacks iss, aud, exp or the claim oauth.user_claim")]
    Incomplete,
    #[error("the token is of another user than the client has named")]
    OtherUser,
    /// The token may be good, so its client should try again.
    #[error("the token's key is unknown, and oauth.jwks_url cannot be fetched")]
    Undecided,
}

/// The token's user, and how long its login holds.
pub fn check(
    settings: &OAuth,
    token: &Secret,
    (algorithm, keys): (Algorithm, &[DecodingKey]),
) -> Result<(String, Duration), BadToken> {
    let mut rules = Validation::new(algorithm);
    rules.set_required_spec_claims(&["iss", "aud", "exp"]);
    rules.set_issuer(settings.issuer.as_slice());
    rules.set_audience(&Vec::from_iter(&settings.audience));
    (rules.validate_nbf, rules.leeway) = (true, CLOCK_SKEW_SECONDS);
    let decode = |key| {
        jsonwebtoken::decode::<Value>(token.expose(), key, &rules).map_err(|it| explain(it.kind()))
    };
    let signed = keys.iter().map(decode).find(|it| !matches!(it, Err(BadToken::Forged)));
    let claims = signed.ok_or(BadToken::Forged)??.claims;
    // The library also takes a list that has the issuer.
    if !claims["iss"].is_string() {
        return Err(BadToken::Issuer);
    }

    let name = claims[&settings.user_claim].as_str().filter(|it| !it.is_empty());
    let (name, expiry) = name.zip(claims["exp"].as_f64()).ok_or(BadToken::Incomplete)?;
    let seconds_left = expiry - UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
    let lifetime = Duration::try_from_secs_f64(seconds_left.min(LONGEST_LOGIN.as_secs_f64()));
    // To a client, a lifetime of 0 ms means for ever.
    Ok((name.to_owned(), lifetime.ok().filter(|it| it.as_millis() > 0).ok_or(BadToken::Expired)?))
}

fn explain(error: &ErrorKind) -> BadToken {
    match error {
        ErrorKind::ExpiredSignature => BadToken::Expired,
        ErrorKind::ImmatureSignature => BadToken::Early,
        ErrorKind::InvalidIssuer => BadToken::Issuer,
        ErrorKind::InvalidAudience => BadToken::Audience,
        ErrorKind::MissingRequiredClaim(_) | ErrorKind::InvalidClaimFormat(_) => {
            BadToken::Incomplete
        }
        _ => BadToken::Forged,
    }
}
