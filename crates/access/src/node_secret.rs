//! How two nodes prove to each other that they know the cluster's secret, without sending it. It also
//! seals what every node must be able to read, and no disk may show.
//!
//! # Invariant
//!
//! A proof is valid for one side of one handshake with one node. It cannot be replayed, reflected
//! to the node that made it, or relayed to another node.

use hawser_model::NodeId;
use ring::{aead, hmac};

use crate::{Random, Secret};

/// The keys that a node knows. It makes proofs with the first and accepts proofs made with any, so
/// that the secret can be rotated one node at a time.
pub struct NodeSecret(Vec<hmac::Key>);

/// What a proof is bound to: the node that was called, and a fresh nonce from each side.
pub struct Handshake {
    pub called: NodeId,
    pub callers_nonce: Random,
    pub called_nonce: Random,
}

#[derive(Clone, Copy)]
pub enum Side {
    Caller,
    Called,
}

impl NodeSecret {
    /// The minimum length of a key. A shorter one might be guessed from an overheard proof.
    pub const LEAST_BYTES: usize = 16;

    /// Takes each line as a key. `None` if any line is shorter than [`Self::LEAST_BYTES`].
    pub fn new(lines: &Secret) -> Option<Self> {
        let key = |line: &[u8]| {
            (line.len() >= Self::LEAST_BYTES).then(|| hmac::Key::new(hmac::HMAC_SHA256, line))
        };
        let lines = lines.expose().split(|byte| *byte == b'\n').map(<[u8]>::trim_ascii);
        lines.map(key).collect::<Option<_>>().map(Self)
    }

    pub fn prove(&self, side: Side, handshake: &Handshake) -> [u8; 32] {
        let proof = hmac::sign(&self.0[0], &handshake.statement(side));
        proof.as_ref().try_into().expect("SHA-256 gives 32 bytes")
    }

    pub fn is_proof(&self, side: Side, handshake: &Handshake, proof: &[u8; 32]) -> bool {
        self.0.iter().any(|key| hmac::verify(key, &handshake.statement(side), proof).is_ok())
    }
}

/// Every private key in PEM has this, on a line that is no secret.
const KEY_LABEL: &[u8] = b"PRIVATE KEY-----";

/// An operator's token shows a node without logins that its caller can read the secret's file.
impl NodeSecret {
    /// No handshake's statement and no sealing key's begins like it.
    const OPERATOR: &[u8] = b"operator's token";

    /// Of a node secret's file, or of the private key of a node that has only its certificate to link with.
    pub fn for_operator(contents: &Secret) -> Option<Self> {
        let whole = contents.expose();
        match whole.windows(KEY_LABEL.len()).any(|it| it == KEY_LABEL) {
            true => Some(Self(vec![hmac::Key::new(hmac::HMAC_SHA256, whole)])),
            false => Self::new(contents),
        }
    }

    pub fn operators_token(&self) -> Vec<u8> {
        hmac::sign(&self.0[0], Self::OPERATOR).as_ref().to_vec()
    }

    pub fn is_operators_token(&self, token: &[u8]) -> bool {
        self.0.iter().any(|key| hmac::verify(key, Self::OPERATOR, token).is_ok())
    }
}

/// Each sealed text begins with random bytes, from which it has a key of its own.
impl NodeSecret {
    pub fn seal(&self, plain: &[u8], random: &Random) -> Vec<u8> {
        let (mut text, (key, nonce)) = (plain.to_vec(), sealing_key(&self.0[0], random));
        key.seal_in_place_append_tag(nonce, aead::Aad::empty(), &mut text).expect("it is short");
        [random, &text[..]].concat()
    }

    /// The plain text, and whether the first key has sealed it. `None` if no key has.
    pub fn open(&self, sealed: &[u8]) -> Option<(Vec<u8>, bool)> {
        let (random, text) = sealed.split_first_chunk()?;
        self.0.iter().enumerate().find_map(|(place, key)| {
            let (mut text, (key, nonce)) = (text.to_vec(), sealing_key(key, random));
            let plain = key.open_in_place(nonce, aead::Aad::empty(), &mut text).ok()?;
            Some((plain.to_vec(), place == 0))
        })
    }
}

/// No handshake's statement begins like this one, so no proof gives such a key away.
fn sealing_key(secret: &hmac::Key, random: &Random) -> (aead::LessSafeKey, aead::Nonce) {
    let bytes = hmac::sign(secret, &[&b"sealing key"[..], random].concat());
    let key = aead::UnboundKey::new(&aead::CHACHA20_POLY1305, bytes.as_ref());
    let nonce = aead::Nonce::assume_unique_for_key([0; aead::NONCE_LEN]);
    (aead::LessSafeKey::new(key.expect("SHA-256 gives 32 bytes")), nonce)
}

impl Handshake {
    fn statement(&self, side: Side) -> Vec<u8> {
        let Self { called, callers_nonce, called_nonce } = self;
        [&[side as u8][..], &called.get().to_be_bytes(), callers_nonce, called_nonce].concat()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proof_serves_one_side_of_one_handshake() {
        let secret = |text| NodeSecret::new(&Secret::new(text)).unwrap();
        let handshake = |node, nonce| Handshake {
            called: NodeId::new(node),
            callers_nonce: [0; 32],
            called_nonce: [nonce; 32],
        };
        let ours = secret("sixteen or more bytes");
        let proof = ours.prove(Side::Caller, &handshake(1, 1));
        assert!(ours.is_proof(Side::Caller, &handshake(1, 1), &proof));
        assert!(!ours.is_proof(Side::Called, &handshake(1, 1), &proof));
        assert!(!ours.is_proof(Side::Caller, &handshake(2, 1), &proof));
        assert!(!ours.is_proof(Side::Caller, &handshake(1, 2), &proof));
        assert!(!secret("sixteen other bytes").is_proof(Side::Caller, &handshake(1, 1), &proof));
        let changing_over = secret("sixteen other bytes\nsixteen or more bytes");
        assert!(changing_over.is_proof(Side::Caller, &handshake(1, 1), &proof));
    }
}
