# A failed renewal took the container's role

**Found by** a tester of the store's rules and of permissions.

**How it showed.** If a mount's `credential_process` fails once, the mount drops its good keys and signs with the role of the task or pod that it runs in.

**Cause.** The library's chain passes over a source that fails. An [earlier fix](failed-renewal-takes-the-machines-keys.md) had taken only the instance's role out of it.

**Fix.** The chain is gone. Settings alone choose one source, in the old order of precedence, and its failure is final (`credentials/source.rs`). Each fetch reads a file once, so that the choice and the fetch agree. Once a profile has named a source, a missing file is a failure too. So is an `AWS_PROFILE` that gives nothing which Tarn reads.

Remembering which source first answered was rejected: it leaves the first try, and an heir, to chance.

**Cost.** A broken `credential_process` or a mistyped profile is now an error, where the machine's role used to hide it.

**Test.** `failed-renewal-takes-the-containers-role`, `failing-source-takes-the-machines-role` and `a_missing_profile_is_not_replaced_by_the_containers_role`. The second replaces `slow-failing-source-hides-the-machines-role`, which demanded that fallback. It has the same two faults, and demands the source's own error.
