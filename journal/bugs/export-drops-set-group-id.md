# An export succeeded, though a file had lost its set-group-id bit

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 6157f82b.

**How it showed.** Root without `CAP_FSETID` exported another group's set-group-id program. The copy lacked the bit, and the status was 0.

**Cause.** Linux drops that bit from such a caller's `chmod` without an error, and the export reported only the calls that failed.

**Fix.** The mode is read back, and any difference is reported like a refusal (`volume/src/export/local.rs`). That also covers filesystems that accept a `chmod` and keep no modes.

**Cost.** One `stat` for each file. An export to such a filesystem still copies everything, but now ends with status 1.

**Test.** `export-drops-set-group-id`.

**Attacked.** Root and a user exported set-id and sticky files, directories and FIFOs, also into another group's set-group-id directory. No export failed needlessly.
