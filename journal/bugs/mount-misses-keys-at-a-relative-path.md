# `tarn mount` misses keys at a relative path

**Found by** a tester of the clients, at 9335c3d8.

**How it showed.** With `AWS_SHARED_CREDENTIALS_FILE=keys`, `tarn status` worked, and `tarn mount` said "no AWS credentials".

**Cause.** The daemon changes its directory to `/` before it first fetches keys (`start` in `tarn/src/commands/mount.rs`). It then goes on to the other sources, such as the machine's role.

**Fix.** Such paths are made absolute as the variables are read.

**Cost.** None.

**Test.** `mount-misses-keys-at-a-relative-path`.
