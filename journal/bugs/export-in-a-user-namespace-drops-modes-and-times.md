# An export in a user namespace drops modes and times

**Found by** a tester of the operator's tools, at 9335c3d8.

**How it showed.** A user who was not root ran `tarn export` in a user namespace that did not map the files' owner. It reported that every file lacked some attributes,
and left each with mode 0600 and the present time. Outside the namespace the same user's export was complete.

**Cause.** `chown` gives `EINVAL` for an id that is not mapped. The export takes only `EPERM`, `EACCES` and `EOPNOTSUPP` for refusals, and after any other error leaves the copy private.

**Fix.** `EINVAL` from `chown` counts as a refusal, so the file stays the caller's, without any set-id bit, and gets its other attributes.

**Cost.** None.

**Test.** `export-in-a-user-namespace-drops-modes-and-times`.

**Attacked.** The case fails on 9335c3d8 and holds at 9616c64b. Set-id files with an unmapped owner, an unmapped group or both, a directory, a link and a FIFO were exported as the namespace's root and as another user. None that changed hands kept a set-id bit, and root was told of each.
