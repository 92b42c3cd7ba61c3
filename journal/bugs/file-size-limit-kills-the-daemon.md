# A limit on file sizes killed the daemon

**Found by** the first hunt, at ae38934.

**How it showed.** Under `ulimit -f`, the daemon died without a word as soon as it cached anything.

**Cause.** The cache is one sparse file of `--cache-size` bytes, and a write beyond the limit raises SIGXFSZ.

**Fix.** The daemon ignores that signal, so the write fails and is only a miss. The same holds for the log.

**Cost.** None.

**Test.** `file-size-limit-kills-the-daemon`.

**Attacked.** Under limits of 20 bytes, 4 KiB and 1 MiB, a mount saved 9 MiB and read it back, `tarn gc`, `fsck` and `fork` worked, and `tarn export` failed in good order.
