//! OAuth tokens and their issuer's keys, and the files of certificates and private keys.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use hawser_access::Secret;
use hawser_node::config::OAuth;
use hawser_node::key_stores::Password;
use hawser_node::{jwks, pem_files, tokens};
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey};
use p12_keystore::{
    Certificate, EncryptionAlgorithm, KeyStore, KeyStoreEntry, PrivateKey, PrivateKeyChain,
};
use pkcs8::PrivateKeyInfoRef;
use pkcs8::pkcs5::pbes2::Parameters;

use crate::{MIB, Target, join, split};

/// A token's header, its claims, and a JWKS.
pub const TOKEN: Target = Target {
    name: "token",
    run: |it| _ = check_token(it),
    seeds: token_seeds,
    max_heap_bytes: MIB,
};

/// A file in PKCS#12, DER or PEM.
pub const KEY_FILE: Target =
    Target { name: "key-file", run: |it| _ = open(it), seeds: key_files, max_heap_bytes: 4 * MIB };

const PASSWORD: &str = "thirty-two bytes, as HS256 needs";

/// The user, if the claims are taken under a true signature.
fn check_token(input: &[u8]) -> Option<String> {
    let [header, claims, document] = split(input)[..] else { return None };
    let (issuer, audience) = (Some("issuer".into()), ["hawser".into()].into());
    let settings = OAuth { issuer, audience, ..OAuth::default() };
    let message = [header, claims].map(|it| BASE64_URL_SAFE_NO_PAD.encode(it)).join(".");
    let key = EncodingKey::from_secret(PASSWORD.as_bytes()).unwrap();
    let signature = jsonwebtoken::crypto::sign(message.as_bytes(), &key, Algorithm::HS256);
    let token = Secret::new(format!("{message}.{}", signature.expect("anything can be signed")));
    let keys = Vec::from_iter(jwks::parse(document).into_iter().flatten().map(|it| it.public));
    let algorithm = jsonwebtoken::decode_header(token.expose()).ok()?.alg;
    let check = |algorithm, keys: &[_]| tokens::check(&settings, &token, (algorithm, keys));
    assert!(check(algorithm, &keys).is_err(), "a token got in without the issuer's signature");
    Some(check(Algorithm::HS256, &[DecodingKey::from_secret(PASSWORD.as_bytes()).unwrap()]).ok()?.0)
}

fn token_seeds() -> Vec<Vec<u8>> {
    let claims = r#"{"iss":"issuer","aud":["hawser"],"sub":"ann","nbf":1,"exp":99999999999}"#;
    let number = BASE64_URL_SAFE_NO_PAD.encode(PASSWORD);
    let keys = [
        ("HS256", r#""kty":"oct","k":"N""#),
        ("RS256", r#""kty":"RSA","n":"N","e":"AQAB""#),
        ("ES256", r#""kty":"EC","crv":"P-256","x":"N","y":"N""#),
        ("EdDSA", r#""kty":"OKP","crv":"Ed25519","x":"N""#),
    ];
    let seeds = keys.map(|(algorithm, key)| {
        let (named, key) = (format!(r#""alg":"{algorithm}","kid":"a""#), key.replace('N', &number));
        let document = format!(r#"{{"keys":[{{{named},"use":"sig",{key}}}]}}"#);
        join(&[format!("{{{named}}}").into(), claims.into(), document.into()])
    });
    seeds.into()
}

/// Whether the file has a certificate or a key.
fn open(file: &[u8]) -> bool {
    let password = Password { secret: Some(&Secret::new(PASSWORD)), source: "" };
    _ = password.open_authorities(file);
    let Ok(plain) = password.open_identity(file) else { return false };
    let chain =
        pem_files::certificates(&plain).and_then(|it| pem_files::ensure_client_can_show(&it));
    pem_files::private_key(&plain).is_ok() || chain.is_ok()
}

fn key_files() -> Vec<Vec<u8>> {
    let own = rcgen::generate_simple_self_signed(["a".to_owned()]).unwrap();
    let (certificate, key) = (own.cert.der().to_vec(), own.signing_key.serialize_der());
    let cipher = Parameters::generate_pbkdf2_sha256_aes256cbc(1, b"the salt", [1; 16]).unwrap();
    let encrypted =
        PrivateKeyInfoRef::try_from(&key[..]).unwrap().encrypt_with_params(cipher, PASSWORD);
    let chain = [Certificate::from_der(&certificate).unwrap()];
    let entry = PrivateKeyChain::new("a", PrivateKey::from_der(&key).unwrap(), chain);
    let mut store = KeyStore::new();
    store.add_entry("a", KeyStoreEntry::PrivateKeyChain(entry));

    let pem = own.cert.pem() + &own.signing_key.serialize_pem();
    let mut files = vec![certificate, key, pem.into(), encrypted.unwrap().as_bytes().to_vec()];
    for cipher in [
        EncryptionAlgorithm::PbeWithHmacSha256AndAes256,
        EncryptionAlgorithm::PbeWithShaAnd3KeyTripleDesCbc,
    ] {
        let writer = store.writer(PASSWORD).encryption_algorithm(cipher);
        let signed = writer.encryption_iterations(1).mac_iterations(1).write().unwrap();
        // The MAC is optional, and would keep any change from the parsers behind it.
        let size = 7 + u16::from_be_bytes([signed[9], signed[10]]);
        let unsigned = [&signed[..2], &size.to_be_bytes(), &signed[4..][..size.into()]].concat();
        files.extend([signed, unsigned]);
    }
    files
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_seeds_get_past_signatures_and_passwords() {
        assert_eq!(check_token(&token_seeds()[0]).as_deref(), Some("ann"));
        assert_eq!(Vec::from_iter(key_files().iter().map(|it| open(it))), [true; 8]);
    }
}
