# Under a daemon in a container, another program's chosen time publishes half a rewrite (open)

**Found by** a tester of stores to mappings and commits at a release.

**How it showed.** Another process called `utimensat` on a file that was being rewritten, and another mount read the first half. For `write` that is old. For stores to a mapping it is a regression of [their write-back before a chosen time](write-back-undoes-a-chosen-time.md).

**Cause.** `Nodes::author` takes every caller that it cannot see for the writer.

**Test.** `unseen-touch-publishes-half-a-rewrite`, which is expected to fail.
