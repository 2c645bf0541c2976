//! Reads a certificate of any version, where rustls reads only version 3.

use std::time::SystemTime;

use tokio_rustls::rustls::pki_types::SignatureVerificationAlgorithm;
use x509_cert::certificate::{CertificateInner, Raw, TbsCertificateInner, Version};
use x509_cert::der::asn1::Any;
use x509_cert::der::{self, Decode, Encode};
use x509_cert::ext::pkix::BasicConstraints;
use x509_cert::spki::AlgorithmIdentifierOwned;

type Algorithm = &'static dyn SignatureVerificationAlgorithm;

#[derive(Debug, PartialEq)]
pub struct Certificate(CertificateInner<Raw>);

impl Certificate {
    pub fn parse(bytes: &[u8]) -> der::Result<Self> {
        CertificateInner::from_der(bytes).map(Self)
    }

    /// What its issuer has signed.
    pub fn body(&self) -> &TbsCertificateInner<Raw> {
        self.0.tbs_certificate()
    }

    pub fn is_version_1(&self) -> bool {
        self.body().version() == Version::V1 && self.body().extensions().is_none()
    }

    pub fn is_valid_at(&self, time: SystemTime) -> bool {
        let validity = self.body().validity();
        (validity.not_before.to_system_time()..=validity.not_after.to_system_time()).contains(&time)
    }

    /// Whether it may sign others. Version 1 cannot say so, and may if it is its own issuer.
    pub fn is_authority(&self) -> bool {
        let constraints = self.body().get_extension::<BasicConstraints>();
        matches!(constraints, Ok(Some((_, BasicConstraints { ca: true, .. }))))
            || self.is_version_1() && self.body().issuer() == self.body().subject()
    }

    pub fn has_issued(&self, other: &Self, algorithms: &[Algorithm]) -> bool {
        let named = algorithms
            .iter()
            .filter(|it| is_named(&it.signature_alg_id(), other.body().signature()));
        let signed = other.body().to_der().ok().zip(other.0.signature().as_bytes());
        self.body().subject() == other.body().issuer()
            && signed.is_some_and(|(body, signature)| self.has_signed(&body, signature, named))
    }

    pub fn has_signed<'a>(
        &self,
        message: &[u8],
        signature: &[u8],
        algorithms: impl Iterator<Item = &'a Algorithm>,
    ) -> bool {
        let key = self.body().subject_public_key_info();
        let mut fitting = algorithms.filter(|it| is_named(&it.public_key_alg_id(), &key.algorithm));
        fitting.any(|it| {
            it.verify_signature(key.subject_public_key.raw_bytes(), message, signature).is_ok()
        })
    }
}

fn is_named(algorithm: &[u8], name: &AlgorithmIdentifierOwned) -> bool {
    Any::encode_from(name).is_ok_and(|it| it.value() == algorithm)
}
