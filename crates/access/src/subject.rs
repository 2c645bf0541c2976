//! Turns a certificate's subject into the name of its user.
//!
//! # Invariant
//!
//! The name is the one that Kafka gives, which is Java's reading of RFC 2253, so ACLs can be carried
//! over. Earlier releases spelt some subjects differently, and what was granted or denied under that
//! spelling still holds.

use x509_cert::attr::AttributeTypeAndValue;
use x509_cert::certificate::{CertificateInner, Raw};
use x509_cert::der::{Decode, Encode, Tag, Tagged};
use x509_cert::name::{Name, RelativeDistinguishedName};

/// The attributes that RFC 2253 has a keyword for. Any other is written in numbers.
const KEYWORDS: [(&str, &str); 9] = [
    ("2.5.4.3", "CN"),
    ("2.5.4.6", "C"),
    ("2.5.4.7", "L"),
    ("2.5.4.8", "ST"),
    ("2.5.4.9", "STREET"),
    ("2.5.4.10", "O"),
    ("2.5.4.11", "OU"),
    ("0.9.2342.19200300.100.1.1", "UID"),
    ("0.9.2342.19200300.100.1.25", "DC"),
];
const TEXT_TAGS: [Tag; 4] =
    [Tag::Utf8String, Tag::PrintableString, Tag::Ia5String, Tag::TeletexString];

/// `None` if the certificate is malformed or has no subject.
pub fn name_in(certificate: &[u8]) -> Option<String> {
    spell(CertificateInner::<Raw>::from_der(certificate).ok()?.tbs_certificate().subject())
}

/// How releases before feature level 3 spelt this name, if they spelt it differently.
pub fn former_spelling(name: &str) -> Option<String> {
    let may_differ = name.contains(|it: char| it == '\\' || it == '#' || it.is_ascii_control());
    let subject: Name = may_differ.then(|| name.parse().ok())??;
    Some(subject.to_string()).filter(|former| former != name)
}

fn spell(subject: &Name) -> Option<String> {
    let part = |part: &RelativeDistinguishedName| {
        Some(part.iter().map(spell_attribute).collect::<Option<Vec<_>>>()?.join("+"))
    };
    let mut parts: Vec<_> = subject.iter_rdn().map(part).collect::<Option<_>>()?;
    parts.reverse();
    Some(parts.join(",")).filter(|name| !name.is_empty())
}

fn spell_attribute(AttributeTypeAndValue { oid, value }: &AttributeTypeAndValue) -> Option<String> {
    let oid = oid.to_string();
    let keyword = KEYWORDS.iter().find(|(known, _)| *known == oid).map(|(_, keyword)| keyword);
    let text = str::from_utf8(value.value()).ok().filter(|_| TEXT_TAGS.contains(&value.tag()));
    if let Some((keyword, text)) = keyword.zip(text) {
        return Some(format!("{keyword}={}", escape(text)));
    }
    let hex: String = value.to_der().ok()?.iter().map(|byte| format!("{byte:02x}")).collect();
    Some(format!("{oid}=#{hex}"))
}

fn escape(text: &str) -> String {
    const BLANKS: [char; 2] = [' ', '\r'];
    let inner =
        text.len() - text.trim_start_matches(BLANKS).len()..text.trim_end_matches(BLANKS).len();
    let escaped = text.char_indices().map(|(at, character)| match character {
        '\0' => "\\00".to_owned(),
        _ if ",=+<>#;\"\\".contains(character) || !inner.contains(&at) => format!("\\{character}"),
        _ => character.to_string(),
    });
    escaped.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second of each pair is what `X500Principal.getName` of Java 17 gives.
    #[test]
    fn a_subject_is_spelt_as_in_kafka_and_its_former_spelling_is_known() {
        for (former, javas) in [
            ("CN=truck-17,O=Depot\\, Inc.,C=DE", "CN=truck-17,O=Depot\\, Inc.,C=DE"),
            ("EMAIL=t@d.eu,CN=truck", "1.2.840.113549.1.9.1=#16067440642e6575,CN=truck"),
            ("SERIALNUMBER=17,CN=truck", "2.5.4.5=#13023137,CN=truck"),
            ("CN=a=b#c,DC=depot", "CN=a\\=b\\#c,DC=depot"),
            ("CN=\\  lkw-ü \\ +UID=7", "UID=7+CN=\\ \\ lkw-ü\\ \\ "),
        ] {
            let subject: Name = former.parse().unwrap();
            assert_eq!(spell(&subject).as_deref(), Some(javas));
            let former = subject.to_string();
            assert_eq!(former_spelling(javas), Some(former).filter(|it| it != javas));
        }
    }
}
