# A run in a substitution could not read the keyboard

**Found by** a tester of the clients, at f13bc70f.

**How it showed.** The command's read failed at once with `EIO`.

**Cause.** A piped run learns that its command wants the keyboard by `SIGTTIN`, which bash has a substitution ignore.

**Fix.** A command for which the keyboard could be had starts with the default actions for `SIGTTIN` and `SIGTTOU`.

**Cost.** None.

**Test.** `run-in-a-substitution-cannot-read-the-keyboard`.
