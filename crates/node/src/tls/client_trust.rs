//! Checks a client's certificate against the trusted ones.
//!
//! rustls checks every chain. Kafka also takes two kinds that need no chain, and so does this: a
//! certificate that is itself trusted, and one of version 1 that a trusted authority has signed.
//!
//! # Invariant
//!
//! A trusted certificate that is not an authority's vouches only for itself. Otherwise its holder
//! could sign one with any user's name.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use tokio_rustls::rustls::client::danger::HandshakeSignatureValid;
use tokio_rustls::rustls::crypto::{
    CryptoProvider, WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key,
};
use tokio_rustls::rustls::pki_types::{CertificateDer, UnixTime};
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use tokio_rustls::rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, RootCertStore,
    SignatureScheme,
};
use x509_cert::der::Encode;
use x509_cert::ext::pkix::NameConstraints;

use super::certificate::Certificate;

#[derive(Clone, Debug)]
pub struct ClientTrust {
    /// Whether a client without a certificate is refused.
    pub insists: bool,
    trusted: Arc<[Certificate]>,
    /// `None` if no authority is trusted.
    chains: Option<Arc<dyn ClientCertVerifier>>,
    /// Java shows only a certificate that one of these has issued.
    issuers: Vec<DistinguishedName>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ClientTrust {
    pub fn new(
        listed: &[CertificateDer<'static>],
        provider: Arc<CryptoProvider>,
    ) -> anyhow::Result<Self> {
        let (mut roots, mut trusted, mut issuers) =
            (RootCertStore::empty(), Vec::new(), Vec::new());
        for bytes in listed {
            let certificate = Certificate::parse(bytes)?;
            match certificate.is_authority() {
                true => roots.add(bytes.clone())?,
                false => issuers.push(certificate.body().issuer().to_der()?.into()),
            }
            trusted.push(certificate);
        }
        issuers.extend(roots.subjects());
        let algorithms = provider.signature_verification_algorithms;
        let chains = (!roots.is_empty())
            .then(|| WebPkiClientVerifier::builder_with_provider(roots.into(), provider).build());
        Ok(Self {
            insists: true,
            trusted: trusted.into(),
            chains: chains.transpose()?,
            issuers,
            algorithms,
        })
    }

    fn vouches_for_version_1(&self, own: &Certificate) -> bool {
        let is_unconstrained =
            |it: &Certificate| matches!(it.body().get_extension::<NameConstraints>(), Ok(None));
        let mut authorities =
            self.trusted.iter().filter(|it| it.is_authority() && is_unconstrained(it));
        authorities.any(|it| it.has_issued(own, self.algorithms.all))
    }
}

fn parse(bytes: &[u8]) -> Result<Certificate, CertificateError> {
    Certificate::parse(bytes).or(Err(CertificateError::BadEncoding))
}

impl ClientCertVerifier for ClientTrust {
    fn client_auth_mandatory(&self) -> bool {
        self.insists
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &self.issuers
    }

    fn verify_client_cert(
        &self,
        bytes: &CertificateDer,
        intermediates: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let own = parse(bytes)?;
        if !self.trusted.contains(&own) {
            match &self.chains {
                Some(chains) if !own.is_version_1() => {
                    return chains.verify_client_cert(bytes, intermediates, now);
                }
                Some(_) if self.vouches_for_version_1(&own) => {}
                _ => return Err(CertificateError::UnknownIssuer.into()),
            }
        }
        match own.is_valid_at(UNIX_EPOCH + Duration::from_secs(now.as_secs())) {
            true => Ok(ClientCertVerified::assertion()),
            false => Err(CertificateError::Expired.into()),
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let named = self.algorithms.mapping.iter().filter(|(scheme, _)| *scheme == signed.scheme);
        match parse(certificate)?.has_signed(message, signed.signature(), named.flat_map(|it| it.1))
        {
            true => Ok(HandshakeSignatureValid::assertion()),
            false => Err(CertificateError::BadSignature.into()),
        }
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let key = parse(certificate)?.body().subject_public_key_info().to_der();
        let key = key.or(Err(CertificateError::BadEncoding))?.into();
        verify_tls13_signature_with_raw_key(message, &key, signed, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
