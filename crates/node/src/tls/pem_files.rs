//! Reads certificates and keys from PEM files as people save and paste them: with a byte order
//! mark, indented, or on one line. A file of another kind gets the command that converts it.
//!
//! # Invariant
//!
//! No error quotes the file, which may hold a key.

use anyhow::{Context, Result, bail, ensure};
use pem::Pem;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

use super::certificate::Certificate;

pub fn certificates(file: &[u8]) -> Result<Vec<CertificateDer<'static>>> {
    let sections = sections(file)?;
    ensure!(
        sections.iter().all(|it| it.tag() != "PKCS7"),
        "this is a PKCS#7 bundle; convert it with `openssl pkcs7 -print_certs -in FILE -out chain.pem`"
    );
    let found = sections.into_iter().filter(|it| it.tag() == "CERTIFICATE");
    let found = Vec::from_iter(found.map(|it| it.into_contents().into()));
    ensure!(!found.is_empty(), "give a PEM file of certificates");
    Ok(found)
}

/// The file as it is, unless it has a private key.
pub fn without_keys(file: &[u8]) -> Vec<u8> {
    let (keys, rest): (Vec<_>, Vec<_>) = sections(file)
        .unwrap_or_default()
        .into_iter()
        .partition(|it| it.tag().ends_with("PRIVATE KEY"));
    if keys.is_empty() { file.to_vec() } else { pem::encode_many(&rest).into_bytes() }
}

/// A node takes more than rustls's client, which cannot show a certificate of version 1.
pub fn ensure_client_can_show(chain: &[CertificateDer]) -> Result<()> {
    ensure!(
        !chain.iter().take(1).flat_map(|it| Certificate::parse(it)).any(|it| it.is_version_1()),
        "the certificate is of X.509 version 1; reissue it with `openssl req -x509 -key KEY -subj \
         SUBJECT -CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE`"
    );
    Ok(())
}

pub fn private_key(file: &[u8]) -> Result<PrivateKeyDer<'static>> {
    key_section(file)?.into_contents().try_into().ok().context("the private key is malformed")
}

/// For a library that takes a key only as well-formed PEM.
pub fn private_key_as_pem(file: &[u8]) -> Result<String> {
    key_section(file).map(|it| pem::encode(&it))
}

fn key_section(file: &[u8]) -> Result<Pem> {
    let key = sections(file)?.into_iter().find(|it| it.tag().ends_with("PRIVATE KEY"));
    let key = key.context("give a PEM file with a private key")?;
    ensure!(
        key.headers().get("DEK-Info").is_none(),
        "the key has OpenSSL's obsolete encryption; encrypt it anew with `openssl pkcs8 -topk8 -v2 \
         aes256 -in FILE -out key.pem`"
    );
    ensure!(
        !key.tag().starts_with("ENCRYPTED"),
        "the key is encrypted; decrypt it with `openssl pkey -in FILE -out key.pem`"
    );
    Ok(key)
}

pub(super) fn sections(file: &[u8]) -> Result<Vec<Pem>> {
    match file {
        [0xfe, 0xed, 0xfe, 0xed, ..] => bail!(
            "this is a Java key store; convert it with `keytool -importkeystore -srckeystore FILE \
             -destkeystore store.p12`"
        ),
        [0x30, 0x80..=0x84, ..] => bail!(
            "this is PKCS#12 or DER, not PEM; convert it with `openssl pkcs12 -in FILE -noenc -out \
             store.pem`, or with `openssl x509` or `openssl pkey` and `-inform der`"
        ),
        [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => bail!("that file is in UTF-16; save it as UTF-8"),
        _ => pem::parse_many(file).ok().context("a section of that PEM file is damaged"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_reads_the_same_however_it_was_saved_or_pasted() {
        let own = rcgen::generate_simple_self_signed([]).unwrap();
        let clean = own.signing_key.serialize_pem() + &own.cert.pem();
        for (start, line_break) in [("", "\n"), ("\u{feff}", "\r\n"), ("  ", "\n  "), ("", " ")] {
            let file = (start.to_owned() + &clean.replace('\n', line_break)).into_bytes();
            assert_eq!(private_key(&file).unwrap().secret_der(), own.signing_key.serialized_der());
            assert_eq!(certificates(&file).unwrap(), [own.cert.der().clone()]);
        }
    }

    #[test]
    fn a_file_of_another_kind_is_refused_with_the_command_that_converts_it() {
        let encrypted = pem::encode(&Pem::new("ENCRYPTED PRIVATE KEY", [0x30, 0]));
        for (file, advice) in [
            (encrypted.as_bytes(), "openssl pkey -in"),
            (b"\xfe\xed\xfe\xed\0\0\0\x02", "keytool"),
            (b"\x30\x82\x09\x51\x02\x01\x03", "openssl pkcs12"),
            (b"\xff\xfe-\0", "UTF-16"),
            (b"half a file", "give a PEM file"),
        ] {
            assert!(private_key(file).unwrap_err().to_string().contains(advice), "{advice}");
        }
    }
}
