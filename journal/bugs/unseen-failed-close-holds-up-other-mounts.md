# A close that fails in a container holds up other mounts

**Found by** a tester of [late commits under a daemon in a container](unseen-direct-close-is-overtaken.md). It came with that fix.

**How it showed.** A mount was cut off from the store alone, or had its keys refused, with 5 MiB written to a file. The close failed after 40 s. A healthy mount's `stat` of that file then waited for 40 s and gave `EIO`.
If the writer had been killed, every `ls -l` of the directory did so until the store was back. On 9335c3d8 none waited. Nothing was lost.

**Cause.** The close leaves its writes to the release, and [the others wait for that](late-commit-without-a-store-holds-up-other-mounts.md). Up to 4 MiB go through the steward, and need no store.

**Fix.** That fix was undone.

**Cost.** The bug that it had fixed is open again.

**Test.** `unseen-failed-close-holds-up-other-mounts`.
