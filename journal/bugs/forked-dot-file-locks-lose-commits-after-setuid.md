# Dot-file locks lose commits after `fork` and `setuid`

**Found by** a tester of how locks hand files over, in an attack on [the fix for `setuid`](dot-file-locks-lose-commits-after-setuid.md). It is what remained of that regression: the case holds on a92076ba.

**How it showed.** Programs on two mounts opened root's database with `unix-dotfile` locks and `synchronous=OFF`, forked, and went on in children that became another user. Five of ten committed rows were lost,
with no fault and no error (promise 56). SQLite advises against carrying a connection across `fork`, but a local disk keeps all ten.

**Cause.** `Holders::include_caller` knew the process that opened the file. One that has inherited it is known only as an owner of locks, and the removal of `NAME.lock` names none.
A daemon in another pid namespace knows no process at all, and so lost rows even without a `fork`.

**Fix.** The removal also commits the database if it comes from the user who last wrote through the descriptor. Every WRITE names its user, in any pid namespace, and a transaction writes before it unlocks.
Whoever has that descriptor could commit the file anyway, so [a stranger](strangers-lock-directory-commits-a-private-file.md) gains nothing. Accepting the directory's owner instead would have admitted a user who has no descriptor, and missed a program in `/tmp`.

**Cost.** None.

**Test.** `forked-dot-file-locks-lose-commits-after-setuid` and `unseen-dot-file-locks-lose-commits-after-setuid`.

**Attacked.** Both cases fail on 9335c3d8 and hold now. SQLite kept every row in 34 scenes, of which 28 lost rows before: seen and unseen, five journal modes and a mapping, with `fork`, `seteuid`, and a first transaction as root.
