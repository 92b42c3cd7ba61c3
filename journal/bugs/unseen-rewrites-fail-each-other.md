# Under daemons in containers, two mounts' rewrites of one file failed each other

**Found by** a tester, in [the hunt through the fixes](../hunt-through-the-fixes.md), and first recorded in dc605f75.

**How it showed.** Two mounts ran `echo $$ > pid`, or `cc -c` with one output, at the same moment. One got `EINTR` from its write, which a shell does not repeat, or `EIO` from its close.
ae38934 let the later commit win.

**Cause.** A write at the end of a file is [in doubt](rwf-append-overwrites.md), unless a truncation to nothing is staged with it. A shell commits its truncation first, by closing a duplicate,
and an open that makes the file has none. So the commonest rewrites were all taken for possible appends.

**Fix.** What a descriptor with `O_TRUNC` writes before its bytes are first committed is a rewrite here too, as it already was for a rival's commit. It is stored as a plain write,
and fails only for bytes that are or may be appends (`Spares`, in `fs/src/write/survey.rs`).

**Cost.** If those first bytes do have `RWF_APPEND`, unseen, they can replace or be replaced by another mount's plain write or rewrite of the same range, as with a staged truncation.
Other [plain writes at the end](unseen-writes-at-the-end-fail.md) still fail, such as a `>` that races with a `>>`, or the `cp` that makes a file.

**Test.** `unseen-rewrites-fail-each-other`.

**Attacked.** The cost is real: of two records with `RWF_APPEND` through two such descriptors, the first is lost with no error, as with ae38934 (`unseen-append-after-o-trunc-overwrites`, which is expected to fail).
The two cases make the same requests, so only one can hold. We know of no program that appends like that, and every shell rewrites like that, so the fix stays.

**Undoing it was tried, and loses more.** With real shells on two mounts, 27 of 60 pairs of `echo x > file` then failed, against none. Worse, when both had written before either closed, the later one's output was thrown away
in 10 runs of 10, and `bash -e` still exited with 0, since a shell never sees the error of its last close. A local disk keeps that output, and so does the present rule.
Nor did undoing it make such appends safe. If no duplicate is closed first, the same two programs lose the first record under any daemon, since the later of two rewrites replaces the earlier whole.
So the choice is between a silent loss for every shell, and one for programs that both empty a shared log and then append with `RWF_APPEND`.

No rule keeps both. The flag changes nothing in a request but its offset, and that is 0 either way. The offsets would differ if the kernel held a false size, but any `stat` undoes that, and `sendfile` and mappings would show it.
