# A run that was killed as it started held its output

**Found by** a developer, who traced one failure in 20 repeats of `wal-transfers-survive-lost-mounts`.

**How it showed.** That case killed a `tarn run`, and then waited for the end of its output until its time ran out. Over 200 more kills in that scene showed nothing. Kills in a run's first 25 ms showed it within 6 to 52 tries. The first failure left no list of processes, so only its symptoms say that it was this.

**Cause.** Before its `exec`, the command's process waits for the keeper to admit it. It had inherited the keeper's end of that socket too, so it never saw the keeper die. It had left the caller's group already, and so was not killed. It kept the output open, and a witness waiting.

**Fix.** It closes its copy of that end first, and exits if the keeper has gone. The first half alone did not do: the child then failed to report its error, aborted, and its own filter stopped that signal for ever, since it held the filter's listener. It now closes that too.

**Test.** `runs/run-that-is-killed-as-it-starts-holds-its-output`.
