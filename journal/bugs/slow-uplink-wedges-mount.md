# On a slow uplink, uploads started again for ever

**Found by** the first hunt, at ae38934.

**How it showed.** Seven closes of 3.8 MiB at once on 8 Mbit/s failed, and the mount never saved anything again (`slow-uplink-wedges-mount`). On 16 Mbit/s, a copy of
100 MiB never ended, and an import failed (`slow-uplink-never-stores-packs`).

**Cause.** A download showed its progress, but an upload did not. So a slow one was taken for lost. It was joined by two copies that took most of the link,
and all three were given up after half a minute, and begun again.

**Fix.** A body is handed to its connection in pieces of 16 KiB, and an upload makes progress for as long as the connection asks for more, once its
buffers have first filled (`s3/src/upload.rs`). As for a download, no copy is sent meanwhile, and patience does not run out (`store/src/bucket/persist.rs`).
The seven closes now all succeed, in 33 s.

**Cost.** An upload whose connection dies part of the way through is sent again up to one deadline later, which is 2 s and a second for each megabyte.

**Test.** The two cases, and `an_upload_that_is_still_leaving_is_neither_copied_nor_given_up` in `crates/store/tests/store/pacing.rs`.

**Attacked.** Two closes of 3.8 MiB on 3 Mbit/s, with the link cut for 5 s part of the way through, succeeded in 39 s. So did the next, and another mount read all three.
