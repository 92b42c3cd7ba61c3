# A signal to the process group reached the command twice

**Found by** a tester of the clients, at f13bc70f.

**How it showed.** One SIGINT also interrupted the command's clean-up, in 8 of 10 runs and 5 of 10 batches.

**Cause.** The command shares the caller's group, and the wrapper passed on its own copy too.

**Fix.** Two idle children, one in the group and one outside it, show how a signal was sent. With only the first, `pkill tarn` would look like a signal to the group, and reach nobody. A group of the command's own would miss the caller's SIGKILL and SIGSTOP.

**Cost.** Two more processes for each batch, and for each run that has no terminal.

**Test.** `signal-to-the-group-comes-twice`.

**What remains.** The kernel merges two signals of one number that come before the wrapper has taken the first. Under load, `run-is-like-the-host` once lost a `kill` that came just after a `killpg` in that way,
as far as its record shows. By reasoning, two such signals to the group can also arrive as three. Only leaving the group would prevent that, which a session's leader cannot do.
That test now waits until the wrapper has taken each signal to the group.
