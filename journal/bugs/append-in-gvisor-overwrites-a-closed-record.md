# An append under gVisor overwrote a closed record

**Found by** an independent hunt through e47d27c6.

**How it showed.** A sandbox and another mount appended to one log. A fifth of the other's closed records were overwritten, with no error.

**Cause.** gVisor asks for the size, and sends a plain write at that offset.

**Fix.** It asks by a `statx` of its descriptor with `STATX_SIZE` alone, which it sends for nothing else, and it keeps its other writes to the file out until this one is made. We read that in four versions of its source, and ran Debian's of December 2022.
So the sandbox's next write is an append if it names the size that was shown (`fuse/src/open_files/sandbox_appends.rs`), and goes to the true end as one with `RWF_APPEND` does.

To take every write at the last shown end for an append would misplace a `pwrite`, and to refuse those would fail a fifth of the appends. The first build told an heir nothing, and [one of six upgrades](../../tests/reproducers/cases/shared-files/upgrade-has-gvisors-append-overwrite-a-record.py) lost a record, so the estate has each announcement.

**What is left.** With `--file-access=exclusive`, gVisor keeps the size itself, and assumes that nobody else writes.

**Test.** `append-in-gvisor-overwrites-a-closed-record`, `only-gvisors-appends-go-to-the-end`, `upgrade-has-gvisors-append-overwrite-a-record`.
