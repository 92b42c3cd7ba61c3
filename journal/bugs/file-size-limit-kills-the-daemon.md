# A limit on file sizes killed the daemon

**How it showed.** Under `ulimit -f`, the daemon died without a word as soon as it cached anything.

**Cause.** The cache is one sparse file of `--cache-size` bytes, and a write beyond the limit raises SIGXFSZ.

**Fix.** The daemon ignores that signal, so the write fails and is only a miss. The same holds for the log.

**Cost.** None.

**Test.** `file-size-limit-kills-the-daemon`.
