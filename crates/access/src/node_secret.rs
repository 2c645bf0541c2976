//! How two nodes prove to each other that they know the cluster's secret, without sending it.
//!
//! # Invariant
//!
//! A proof is valid for one side of one handshake with one node. It cannot be replayed, reflected
//! to the node that made it, or relayed to another node.

use hawser_model::NodeId;
use ring::hmac;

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
