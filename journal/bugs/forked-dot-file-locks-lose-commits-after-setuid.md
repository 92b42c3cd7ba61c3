# Dot-file locks lose commits after `fork` and `setuid` (open)

**Found by** a tester of how locks hand files over, in an attack on [the fix for `setuid`](dot-file-locks-lose-commits-after-setuid.md). It is what remains of that regression: the case holds on a92076ba.

**How it showed.** Programs on two mounts opened root's database with `unix-dotfile` locks and `synchronous=OFF`, forked, and went on in children that became another user. Five of ten committed rows were lost,
with no fault and no error (promise 56). SQLite advises against carrying a connection across `fork`, but a local disk keeps all ten.

**Cause.** `Holders::include_caller` knows the process that opened the file. One that has inherited it is known only as an owner of locks, and the removal of `NAME.lock` names none.

**Test.** `forked-dot-file-locks-lose-commits-after-setuid`, which is expected to fail. It holds if the children stay root.
