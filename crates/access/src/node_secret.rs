//! How two nodes prove to each other that they know the cluster's secret, without sending it.
//!
//! # Invariant
//!
//! A proof is good for one side of one meeting with one node. It cannot be replayed, sent back to
//! whoever made it, or passed on to another node.

use hawser_model::NodeId;
use ring::hmac;
use subtle::ConstantTimeEq;

use crate::{Random, Secret};

pub struct NodeSecret(hmac::Key);

pub struct Meeting {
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
    /// A shorter one might be guessed from an overheard proof.
    pub const LEAST_BYTES: usize = 16;

    pub fn new(secret: &Secret) -> Option<Self> {
        let key = || Self(hmac::Key::new(hmac::HMAC_SHA256, secret.expose()));
        (secret.expose().len() >= Self::LEAST_BYTES).then(key)
    }

    pub fn prove(&self, side: Side, meeting: &Meeting) -> [u8; 32] {
        let Meeting { called, callers_nonce, called_nonce } = meeting;
        let text = [&[side as u8][..], &called.get().to_be_bytes(), callers_nonce, called_nonce];
        hmac::sign(&self.0, &text.concat()).as_ref().try_into().expect("SHA-256 gives 32 bytes")
    }

    pub fn is_proof(&self, side: Side, meeting: &Meeting, proof: &[u8; 32]) -> bool {
        self.prove(side, meeting).ct_eq(proof).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proof_serves_one_side_of_one_meeting() {
        let secret = |text| NodeSecret::new(&Secret::new(text)).unwrap();
        let meeting = |node, nonce| Meeting {
            called: NodeId::new(node),
            callers_nonce: [0; 32],
            called_nonce: [nonce; 32],
        };
        let ours = secret("sixteen or more bytes");
        let proof = ours.prove(Side::Caller, &meeting(1, 1));
        assert!(ours.is_proof(Side::Caller, &meeting(1, 1), &proof));
        assert!(!ours.is_proof(Side::Called, &meeting(1, 1), &proof));
        assert!(!ours.is_proof(Side::Caller, &meeting(2, 1), &proof));
        assert!(!ours.is_proof(Side::Caller, &meeting(1, 2), &proof));
        assert!(!secret("sixteen other bytes").is_proof(Side::Caller, &meeting(1, 1), &proof));
    }
}
