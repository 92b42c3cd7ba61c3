# Under a daemon in a container, another program's chosen time publishes half a rewrite (open)

**Found by** a tester of stores to mappings and commits at a release.

**How it showed.** Another process called `utimensat` on a file that was being rewritten, and another mount read the first half. For `write` that is old. For stores to a mapping it is a regression of [their write-back before a chosen time](write-back-undoes-a-chosen-time.md).

**Cause.** `Nodes::author` takes every caller that it cannot see for the writer.

**Fix, for mappings.** If a file has only been stored to since it was emptied, an unseen caller's chosen time commits nothing (`Nodes::author_of_time`). The stores are still written back, so the time lasts.

**Cost.** If that caller is the writer, the time applies to the old bytes until the close.

**What is left.** After a `write`, the request is the same as that of `cp -p`, whose time must be committed with its bytes. It names neither a handle nor a process.

**Test.** `unseen-touch-publishes-half-a-mapped-rewrite`, and `unseen-touch-publishes-half-a-rewrite`, which is expected to fail.

**Attacked.** The case for mappings fails on eea4a4d9, and on 0c457dc2 for its time. The change was read, and not otherwise tried.
