//! Makes up the credential that a login is challenged with when it names no user.
//!
//! # Invariant
//!
//! A made-up salt is the same on every node and at every try, and has the form and the iteration
//! count of some real user's. It changes only if the forms that real users have change.

use hawser_model::metadata::{
    Access, ClusterSecret, Credential, CredentialForm, SaltForm, ScramHash,
};

use crate::scram::USUAL_ITERATIONS;

/// These two bound the work for one login. Tools make salts of up to 64 bytes, in a handful of forms.
const MOST_FORMS: usize = 64;
const LONGEST_SALT_BYTES: usize = 1024;

/// No password matches it.
pub fn credential(
    secret: &ClusterSecret,
    access: &Access,
    name: &str,
    hash: ScramHash,
) -> Credential {
    let draw =
        |purpose, detail: &[u8]| secret.hash(purpose, &[name.as_bytes(), &[hash as u8], detail]);
    let length = |form: &CredentialForm| match form.salt {
        SaltForm::Base36 => 0,
        SaltForm::Hex(length) | SaltForm::Bytes(length) => length,
    };
    // Each form draws its own lot, so a new form moves no name from one old form to another.
    let lot = |form: &CredentialForm| {
        let is_hex = matches!(form.salt, SaltForm::Hex(_));
        let detail =
            [form.iterations.get(), length(form) as u32, is_hex.into()].map(u32::to_le_bytes);
        draw("form of a made-up salt", detail.as_flattened())
    };
    let real =
        access.credential_forms().filter(|it| it.hash == hash && length(it) <= LONGEST_SALT_BYTES);
    let usual = CredentialForm { hash, iterations: USUAL_ITERATIONS, salt: SaltForm::Base36 };
    let form = real.take(MOST_FORMS).max_by_key(lot).unwrap_or(usual);

    let random = (0..=u8::MAX).flat_map(|block| draw("made-up salt", &[block]));
    let salt = match form.salt {
        SaltForm::Base36 => in_base_36(random),
        SaltForm::Hex(length) => {
            random.take(length).map(|byte| b"0123456789abcdef"[usize::from(byte % 16)]).collect()
        }
        SaltForm::Bytes(length) => random.take(length).collect(),
    };
    Credential { salt, iterations: form.iterations, stored_key: Vec::new(), server_key: Vec::new() }
}

/// Writes 130 of these bits as a number, without leading zeros.
fn in_base_36(random: impl Iterator<Item = u8>) -> Vec<u8> {
    let (mut number, mut digits): (Vec<_>, Vec<_>) = (random.take(17).collect(), Vec::new());
    number[0] &= 0b11;
    while number.iter().any(|&byte| byte != 0) {
        let remainder = number.iter_mut().fold(0, |carry, byte| {
            let part = carry << 8 | u32::from(*byte);
            *byte = (part / 36) as u8;
            part % 36
        });
        digits.push(char::from_digit(remainder, 36).expect("it is below 36") as u8);
    }
    digits.reverse();
    digits
}
