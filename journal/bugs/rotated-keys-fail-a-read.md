# Calls fail just after keys are rotated

**Found by** a tester of the clients, at 9335c3d8.

**How it showed.** A mount's file of keys was given new ones, and the store began to answer the old with `InvalidAccessKeyId`. Reads and opens that needed the store gave `EIO` at once, and worked again within a second.

**Cause.** The file is read once a minute. A 403 brings that forward (`classify` in `s3/src/backend.rs`), but is still a refusal, which `persist` does not send again. Only `ExpiredToken` is tried again with the new keys.

**Fix.** A request whose keys the store disowns waits for the next fetch, and is sent once more if that brings other keys. `AccessDenied` does not wait: it is the usual answer to read-only keys, and a role gives new keys at every fetch, so each such answer would cost up to a second.

**Test.** `rotated-keys-fail-a-read`.
