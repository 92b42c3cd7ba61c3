# Writes that had failed stayed staged, and came back

**Found by** the first hunt, at ae38934.

**How it showed.** A close or a `truncate` failed in an outage while another program had the file open. The mount went on showing the failed
bytes, and its next fsync or append stored them over what another mount had confirmed. If they were large, that commit could name packs that cleanup had deleted.

**Cause.** Staged writes belong to the open file, which lives as long as any handle. Nothing ended them when the handle that had made them went.

**Fix.** Staged writes always have an owner. The release of the last handle that wrote them discards them, and
[records the loss](fsync-hides-dropped-mapping-stores.md). A `truncate` by name first commits whatever else is staged, so that it can be taken back if it fails.

**Cost.** A `truncate` by name of a file with staged writes makes two commits.

**Test.** `failed-close-writes-come-back` and `failed-changes-stay-staged`.

**Attacked.** Closes failed after a write, an append, a punched hole and mapped stores, beside a reader, an idle writer and an idle mapping. None came
back over another mount's later bytes. But a mapping that was already there still showed the discarded bytes 4 s after the outage ([since fixed](mapping-shows-discarded-writes.md)).
