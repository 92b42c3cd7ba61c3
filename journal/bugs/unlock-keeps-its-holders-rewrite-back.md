# An unlock kept its holder's rewrite back

**Found by** a tester of the fix for [a reader's unlock](readers-unlock-publishes-half-a-rewrite.md), of which it is a regression.

**How it showed.** A program took `flock` on a read-only descriptor, dropped root, rewrote a counter and unlocked. The next holder, on another mount, read the old count, and an increment was lost.
The same happened with a child of another user, with a downgrade, with an `fcntl` lock that a read-only descriptor's close ended, and with a shared lock that `flock -s FD` had taken for the writer.

**Cause.** That fix judged by who opened the descriptor and who asked for the lock. Neither says whose work the lock guards.

**Fix.** It was undone, with its test `unlock-commits-only-a-rewrite-that-it-may-guard`. Every unlock commits again.

**Test.** `unlock-keeps-its-holders-rewrite-back`.

**Attacked.** The case fails at 0c4e73fe in all five ways, and holds now. The code of locks is again just what it was before 272ad6b2, and the other half of that commit still holds its test.
