# `tarn mount` misses keys at a relative path

**Found by** a tester of the clients, at 9335c3d8.

**How it showed.** With `AWS_SHARED_CREDENTIALS_FILE=keys`, `tarn status` worked, and `tarn mount` said "no AWS credentials".

**Cause.** The daemon changes its directory to `/` before it first fetches keys (`start` in `tarn/src/commands/mount.rs`). It then goes on to the other sources, such as the machine's role.

**Fix.** Such paths are made absolute as the variables are read.

**Cost.** None.

**Test.** `mount-misses-keys-at-a-relative-path`.

**Attacked.** The case fails on 9335c3d8 and holds at 9616c64b. A relative token file works too, an empty variable is still ignored, and files of keys that lead through the mount point are still refused. But [a token file that does so](token-file-in-the-mount-stalls-mounting.md) now stalls the command, as its absolute path always has.
