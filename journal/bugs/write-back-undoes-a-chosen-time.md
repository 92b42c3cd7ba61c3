# The write-back of earlier stores undoes a chosen time (open)

**Found by** a tester of the clients and connectors.

**How it showed.** A program stored to a mapping, set the file's times with `futimens`, unmapped and closed it. The file then had the present time, where a local disk keeps the chosen one.

**Cause.** Stores are dated when the kernel writes them back, and a change of attributes does not have dirty pages written back first. [A rename](rename-publishes-zeros-for-mapped-stores.md) has the same gap.

**Test.** `write-back-undoes-a-chosen-time`, which is expected to fail.
