# An unseen failed close is committed much later

**Found by** a tester of releases and unmounts, in an attack on [the fix for unseen exits](long-outage-drops-writes-at-an-unseen-exit-or-an-exec.md). It is a regression: the case holds on 9335c3d8.

**How it showed.** A mount whose daemon was in another pid namespace was cut off from the store alone. A program wrote 6 MiB, got `EIO` from `close`, and ended. Over a minute later another mount rewrote the file with 9 bytes and closed it.
When the cut ended, the file had those bytes, a hole, and the 6 MiB. A rewrite whose `write` and `close` had both failed replaced its file with the first 88 MiB, as it did after an outage of the whole store.
If the mount was also cut off from its peers, nothing was committed.

On 9335c3d8 that rewrite is committed too, under any daemon, but only if the store is back within the 40 s of the release.

**Cause.** Such a daemon cannot tell `close` from an exit, whose writes must be kept. `fs/src/merge.rs` refuses failed writes only where they would replace bytes that have arrived since.

**Fix.** The [write token's](../write-token.md) check keeps a failed write out of a file that has been rewritten. A rewrite whose last `write` failed needs no inspection, since every program hears of that: its failed close
counts as heard. And the release after a close that was heard to fail no longer tries for another 40 s. It throws the writes away at once, unless more have come since.

**What stays.** If every `write` succeeded, such a daemon keeps them all, since `close` looks just like the `dup2` that ends a shell's redirection and reports nothing. They are whole, and replace nothing that came later.

**Tests.** `untraced-failed-close-is-committed-much-later` and `failed-close-is-committed-by-its-release`.
