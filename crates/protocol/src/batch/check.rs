//! Validates the record batches that clients produce.
//!
//! # Invariant
//!
//! A batch that passes can be read to its end by any consumer, and its header tells the truth
//! about its records. Checking it takes bounded memory, and time in proportion to the request.

use std::io::BufRead;

use bytes::Bytes;
use hawser_model::metadata::Cluster;
use hawser_model::{Offset, Timestamp};

use super::digest::{Digest, FingerprintKey};
use super::fingerprint::Fingerprints;
use super::invalid::Origin;
use super::layout::{self, Fields};
use super::record::{self, Skim, Source};
use super::{Allowance, Compression, Contents, Invalid, Keyless, PREFIX_BYTES, Records, Submitted};

/// The least that one batch counts against the decompression limit, so that many tiny batches are
/// not free.
const SETUP_COST_BYTES: usize = 1024;

impl Submitted {
    /// Checks what a Produce request carries for one partition. The body shares `bytes`.
    pub fn check(bytes: Bytes, allowance: &mut Allowance) -> Result<Self, Invalid> {
        Self::check_with(bytes, allowance, None)
    }

    /// Like [`Self::check`], but with a key it leaves nothing for [`Self::key_fingerprints`] to do.
    pub fn check_with(
        bytes: Bytes,
        allowance: &mut Allowance,
        key: Option<&FingerprintKey>,
    ) -> Result<Self, Invalid> {
        let (_, epoch, body_bytes) = layout::read_prefix(&bytes)?.ok_or(Invalid::NotOneBatch)?;
        let (fields, records) = Fields::verify(&bytes[PREFIX_BYTES..][..body_bytes])?;
        if bytes.len() != PREFIX_BYTES + body_bytes {
            return Err(Invalid::NotOneBatch);
        }
        check_fields(&fields)?;
        let (Summary { max_timestamp, keyless, fingerprints }, plain_bytes) =
            match fields.compression()? {
                Compression::None => {
                    (summarize(records, &fields, Origin::Producer, key)?, records.len())
                }
                codec => summarize_compressed(codec, records, &fields, allowance, key)?,
            };

        // Some clients leave the greatest timestamp unset, and lookups by time depend on it.
        let corrected = Fields { max_timestamp, ..fields };
        let contents = record::contents(&corrected, records)?;
        let body = if max_timestamp == fields.max_timestamp {
            bytes.slice(PREFIX_BYTES..)
        } else {
            corrected.encode_body(records)
        };
        Ok(Self {
            contents,
            keyless,
            objection: None,
            fingerprints,
            plain_bytes: plain_bytes as u32,
            has_zeros_for_unknown: epoch == 0 && fields.producer_epoch >= 0,
            body,
        })
    }

    /// What a batch's header says, which takes no decompression.
    pub fn peek(bytes: &[u8]) -> Option<Contents> {
        let (_, _, body_bytes) = layout::read_prefix(bytes).ok()??;
        let (fields, records) = Fields::verify(&bytes[PREFIX_BYTES..][..body_bytes]).ok()?;
        check_fields(&fields).and_then(|()| record::contents(&fields, records)).ok()
    }

    /// Completes the fingerprints of a batch that was checked without the cluster's key. That may
    /// take another pass over its records.
    pub fn key_fingerprints(&mut self, cluster: &Cluster) {
        if !self.fingerprints.lack_key() {
            return;
        }
        let fields = Fields::of_checked(&self.body).0;
        if let Some(key) = FingerprintKey::of(cluster).filter(|it| it.covers(&fields)) {
            let records = Records::of(Offset::ZERO, &self.body).expect("the batch was checked");
            let summary = summarize(records.plain(), &fields, Origin::Log, Some(&key));
            self.fingerprints.replace(summary.expect("the batch was checked").fingerprints);
        } else if let Some(secret) = cluster.secret() {
            self.fingerprints.key_with(secret);
        }
    }

    pub fn compression(&self) -> Compression {
        Fields::of_checked(&self.body).0.compression().expect("the codec was checked")
    }
}

fn check_fields(fields: &Fields) -> Result<(), Invalid> {
    if fields.has_reserved_attribute() {
        Err(Invalid::Attributes)
    } else if fields.count <= 0 || fields.last_offset_delta != fields.count - 1 {
        Err(Invalid::Count)
    } else if fields.producer_id >= 0 && fields.base_sequence < 0 {
        Err(Invalid::Producer)
    } else {
        Ok(())
    }
}

pub struct Summary {
    max_timestamp: Timestamp,
    pub keyless: Keyless,
    pub fingerprints: Fingerprints,
}

pub fn summarize(
    plain: impl BufRead,
    fields: &Fields,
    origin: Origin,
    key: Option<&FingerprintKey>,
) -> Result<Summary, Invalid> {
    let mut source = Skim { stream: plain, origin, digest: Digest::of(fields, key) };
    let (mut max_timestamp, mut keyless) = (Timestamp::new(i64::MIN), Keyless::default());
    for expected in 0..fields.count.unsigned_abs() {
        let record = record::read(&mut source)?;
        if record.offset_delta != expected {
            return Err(Invalid::Offsets);
        }
        let timestamp = record.timestamp(fields);
        max_timestamp = max_timestamp.max(timestamp);
        if record.key.is_none() {
            keyless.push(expected);
        }
        if let Some(digest) = &mut source.digest {
            digest.end_record(timestamp);
        }
    }
    if source.byte().is_some() {
        return Err(Invalid::Count);
    }
    let mut fingerprints = source.digest.map(Digest::finish).unwrap_or_default();
    key.into_iter().for_each(|it| fingerprints.key_with(&it.secret));
    Ok(Summary { max_timestamp, keyless, fingerprints })
}

/// Also returns the size of the plain records.
fn summarize_compressed(
    codec: Compression,
    records: &[u8],
    fields: &Fields,
    allowance: &mut Allowance,
    key: Option<&FingerprintKey>,
) -> Result<(Summary, usize), Invalid> {
    let limit = allowance.bytes.min(Allowance::BATCH_BYTES);
    let (result, bytes) = codec.stream(records, limit, Origin::Producer, |plain| {
        summarize(plain, fields, Origin::Producer, key)
    });
    allowance.bytes = allowance.bytes.saturating_sub(bytes.max(SETUP_COST_BYTES));
    Ok((result?, bytes))
}
