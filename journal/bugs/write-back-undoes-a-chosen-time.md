# The write-back of earlier stores undoes a chosen time

**Found by** a tester of the clients and connectors.

**How it showed.** A program stored to a mapping, set the file's times with `futimens`, unmapped and closed it. The file then had the present time, where a local disk keeps the chosen one.

**Cause.** Stores are dated when the kernel writes them back, and a change of attributes does not have dirty pages written back first. [A rename](rename-publishes-zeros-for-mapped-stores.md) has the same gap.

**Fix.** The same as the rename's. But stores that are written back could let a bystander's change commit half of a rewrite. So while a file is emptied, only a chosen time
has them written back, and they count as the writes of the process that emptied it or last wrote to it.

**Cost.** As for the rename.

**Test.** `write-back-undoes-a-chosen-time`, and `commit-skips-dirty-pages` for a rewrite.

**Attacked.** The case fails on 0c457dc2. A bystander's mode, time or extended attribute commits no half of a mapped rewrite, except for [a chosen time under a daemon in a container](unseen-touch-publishes-half-a-rewrite.md), which was a regression and is fixed.
