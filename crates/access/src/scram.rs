//! SCRAM (RFC 5802), for both client and server. Each side proves that it knows the password, which
//! is never sent.
//!
//! As in Kafka, a password's bytes are used without normalisation, and there is no channel binding.

use std::num::NonZeroU32;
use std::ops::RangeInclusive;

use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use hawser_model::metadata::{Credential, ScramHash};
use ring::{digest, hmac, pbkdf2};
use subtle::ConstantTimeEq;

use crate::{Random, Secret};

/// The iteration counts that Kafka allows.
pub const ITERATIONS: RangeInclusive<u32> = 4096..=16384;
pub const USUAL_ITERATIONS: NonZeroU32 = NonZeroU32::new(4096).unwrap();

/// Our own tagged field of a credential in DescribeUserScramCredentials, which stock clients skip. It has
/// the salt, which is no secret: anybody who begins a login is sent it.
pub const SALT_TAG: i32 = 10_000;

/// A password after PBKDF2, which is the form in which clients send it when they set one.
pub struct SaltedPassword {
    hash: ScramHash,
    salt: Vec<u8>,
    iterations: NonZeroU32,
    bytes: Secret,
}

impl SaltedPassword {
    /// Runs PBKDF2, which is slow on purpose.
    pub fn derive(hash: ScramHash, password: &Secret, salt: &[u8], iterations: NonZeroU32) -> Self {
        let algorithm = match hash {
            ScramHash::Sha256 => pbkdf2::PBKDF2_HMAC_SHA256,
            ScramHash::Sha512 => pbkdf2::PBKDF2_HMAC_SHA512,
        };
        let mut bytes = vec![0; digest_of(hash).output_len()];
        pbkdf2::derive(algorithm, iterations, salt, password.expose(), &mut bytes);
        Self { hash, salt: salt.to_vec(), iterations, bytes: Secret::new(bytes) }
    }

    /// Takes a salted password from a client. `None` if its length, salt or iteration count is
    /// invalid.
    pub fn received(hash: ScramHash, bytes: &[u8], salt: &[u8], iterations: u32) -> Option<Self> {
        let iterations = NonZeroU32::new(iterations).filter(|it| ITERATIONS.contains(&it.get()))?;
        (bytes.len() == digest_of(hash).output_len() && !salt.is_empty()).then(|| Self {
            hash,
            salt: salt.to_vec(),
            iterations,
            bytes: Secret::new(bytes),
        })
    }

    pub fn expose(&self) -> &[u8] {
        self.bytes.expose()
    }

    pub fn credential(&self) -> Credential {
        Credential {
            salt: self.salt.clone(),
            iterations: self.iterations,
            stored_key: stored_key(self.hash, &self.client_key()),
            server_key: sign(self.hash, self.expose(), "Server Key"),
        }
    }

    fn client_key(&self) -> Vec<u8> {
        sign(self.hash, self.expose(), "Client Key")
    }
}

/// Whether a password that was sent in the clear matches the credential. This is slow on purpose.
pub(crate) fn is_password(hash: ScramHash, credential: &Credential, password: &Secret) -> bool {
    let salted = SaltedPassword::derive(hash, password, &credential.salt, credential.iterations);
    salted.credential().stored_key.ct_eq(&credential.stored_key).into()
}

/// A client's first message.
pub(crate) struct Greeting<'a> {
    pub user: String,
    header: &'a str,
    bare: &'a str,
    nonce: &'a str,
}

/// The server's state between sending its challenge and receiving the client's proof.
pub(crate) struct Challenge {
    hash: ScramHash,
    credential: Credential,
    header: String,
    nonce: String,
    transcript: String,
}

impl<'a> Greeting<'a> {
    pub fn parse(message: &'a str) -> Option<Self> {
        let (on_behalf_of, bare) = message.strip_prefix("n,")?.split_once(',')?;
        let mut fields = bare.split(',');
        let (user, nonce) = (field(&mut fields, "n=")?, field(&mut fields, "r=")?);
        let is_for_itself =
            on_behalf_of.is_empty() || on_behalf_of.strip_prefix("a=") == Some(user);
        let (header, user) = (message.strip_suffix(bare)?, unescape(user));
        is_for_itself.then_some(Self { user, header, bare, nonce })
    }

    pub fn challenge(
        &self,
        hash: ScramHash,
        credential: Credential,
        random: &Random,
    ) -> (String, Challenge) {
        let nonce = format!("{}{}", self.nonce, BASE64.encode(random));
        let salt = BASE64.encode(&credential.salt);
        let message = format!("r={nonce},s={salt},i={}", credential.iterations);
        let (header, transcript) = (BASE64.encode(self.header), format!("{},{message}", self.bare));
        (message, Challenge { hash, credential, header, nonce, transcript })
    }
}

impl Challenge {
    /// Verifies the client's proof and, if it is valid, returns the server's own.
    pub fn verify(&self, message: &str) -> Option<String> {
        let Self { hash, credential, .. } = self;
        let (without_proof, proof) = message.rsplit_once(",p=")?;
        let mut fields = without_proof.split(',');
        let (header, nonce) = (field(&mut fields, "c=")?, field(&mut fields, "r=")?);
        // Older versions of librdkafka put their own part of the nonce in twice.
        let is_this_exchange = header == self.header && nonce.ends_with(&self.nonce);

        let transcript = format!("{},{without_proof}", self.transcript);
        let signature = sign(*hash, &credential.stored_key, &transcript);
        let client_key = xor(&BASE64.decode(proof).ok()?, &signature)?;
        let is_proven: bool = stored_key(*hash, &client_key).ct_eq(&credential.stored_key).into();
        (is_this_exchange && is_proven).then(|| server_proof(*hash, credential, &transcript))
    }
}

/// The client's side of SCRAM, for our own tools.
pub struct Client {
    hash: ScramHash,
    nonce: String,
    bare: String,
}

impl Client {
    const HEADER: &str = "n,,";

    pub fn new(hash: ScramHash, user: &str, random: &Random) -> Self {
        Self::with_nonce(hash, user, BASE64.encode(random))
    }

    fn with_nonce(hash: ScramHash, user: &str, nonce: String) -> Self {
        Self { hash, bare: format!("n={},r={nonce}", escape(user)), nonce }
    }

    pub fn greeting(&self) -> String {
        format!("{}{}", Self::HEADER, self.bare)
    }

    /// Returns the client's proof, and the answer that a server which knows the password must give.
    pub fn prove(&self, challenge: &str, password: &Secret) -> Option<(String, String)> {
        let mut fields = challenge.split(',');
        let nonce = field(&mut fields, "r=").filter(|nonce| nonce.starts_with(&self.nonce))?;
        let salt = BASE64.decode(field(&mut fields, "s=")?).ok()?;
        let iterations =
            field(&mut fields, "i=")?.parse().ok().filter(|it| ITERATIONS.contains(it));
        let salted =
            SaltedPassword::derive(self.hash, password, &salt, NonZeroU32::new(iterations?)?);
        let credential = salted.credential();

        let without_proof = format!("c={},r={nonce}", BASE64.encode(Self::HEADER));
        let transcript = format!("{},{challenge},{without_proof}", self.bare);
        let signature = sign(self.hash, &credential.stored_key, &transcript);
        let proof = BASE64.encode(xor(&salted.client_key(), &signature)?);
        Some((
            format!("{without_proof},p={proof}"),
            server_proof(self.hash, &credential, &transcript),
        ))
    }
}

fn server_proof(hash: ScramHash, credential: &Credential, transcript: &str) -> String {
    format!("v={}", BASE64.encode(sign(hash, &credential.server_key, transcript)))
}

fn field<'a>(fields: &mut impl Iterator<Item = &'a str>, label: &str) -> Option<&'a str> {
    fields.next()?.strip_prefix(label)
}

fn escape(user: &str) -> String {
    user.replace('=', "=3D").replace(',', "=2C")
}

fn unescape(user: &str) -> String {
    user.replace("=2C", ",").replace("=3D", "=")
}

fn xor(left: &[u8], right: &[u8]) -> Option<Vec<u8>> {
    (left.len() == right.len()).then(|| left.iter().zip(right).map(|(a, b)| a ^ b).collect())
}

fn stored_key(hash: ScramHash, client_key: &[u8]) -> Vec<u8> {
    digest::digest(digest_of(hash), client_key).as_ref().to_vec()
}

fn sign(hash: ScramHash, key: &[u8], text: &str) -> Vec<u8> {
    hmac::sign(&hmac::Key::new(hmac_of(hash), key), text.as_bytes()).as_ref().to_vec()
}

fn digest_of(hash: ScramHash) -> &'static digest::Algorithm {
    hmac_of(hash).digest_algorithm()
}

fn hmac_of(hash: ScramHash) -> hmac::Algorithm {
    match hash {
        ScramHash::Sha256 => hmac::HMAC_SHA256,
        ScramHash::Sha512 => hmac::HMAC_SHA512,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_client_speaks_the_example_of_rfc_7677() {
        let client = Client::with_nonce(ScramHash::Sha256, "user", "rOprNGfwEbeRWgbNEkqO".into());
        let nonce = "rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
        let challenge = format!("r={nonce},s=W22ZaJ0SNY7soEsUEjb6gQ==,i=4096");
        let (proof, answer) = client.prove(&challenge, &Secret::new("pencil")).unwrap();
        assert_eq!(
            proof,
            format!("c=biws,r={nonce},p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=")
        );
        assert_eq!(answer, "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
    }

    #[test]
    fn a_name_survives_the_characters_that_scram_reserves() {
        let greeting = Client::new(ScramHash::Sha512, "a=2C,b", &[0; 32]).greeting();
        assert_eq!(Greeting::parse(&greeting).unwrap().user, "a=2C,b");
    }
}
