//! Reading the heads of formats 1 to 8, whose fields are in postcard, one after another.

use super::Head;
use crate::Level;

/// For each field after those of format 1, in order, the format that added it.
const LATER_FIELDS: [u32; 6] = [2, 3, 4, 5, 7, 8];
/// How postcard writes `None`, an empty list, zero, or `false`.
const NOTHING: u8 = 0;

pub(super) fn decode(format: u32, content: &[u8]) -> Option<Head> {
    let mut content = content.to_vec();
    content.extend(LATER_FIELDS.iter().filter(|added_by| **added_by > format).map(|_| NOTHING));
    // The checksum does not cover the format, so a wrong one shows as bytes left over.
    let ((office, contents, later), []) = postcard::take_from_bytes(&content).ok()? else {
        return None;
    };
    let (volume, revision, nonce, epoch, steward, next_writer, members) = office;
    let (stray_read_lease, manifest, garbage, secret) = contents;
    // The testimony is about writers that cannot resume under this build.
    let (log, kinship, stranded, has_unemptied_log, _testimony, long_read_lease_ms): (
        _,
        _,
        _,
        _,
        &[u8],
        _,
    ) = later;
    Some(Head {
        level: Level::POSITIONAL,
        revision,
        nonce,
        epoch,
        steward,
        next_writer,
        members,
        stray_read_lease,
        garbage,
        log,
        kinship,
        stranded,
        has_unemptied_log,
        long_read_lease_ms,
        ..Head::new(volume, secret, manifest)
    })
}
