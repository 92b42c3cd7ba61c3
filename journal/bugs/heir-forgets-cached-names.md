# An heir forgets cached names, and watches that are in a socket

**Found by** a developer, with `tests/reproducers/run --upgrades`.

**How it shows.** After an upgrade:

- A new link to a file that the kernel had cached raises no `CREATE` (`new-link-to-an-open-file-raises-no-create`).
- Before Linux 6.18, a removed file that was only cached keeps its space until the kernel evicts it (`held-file-is-reclaimed-on-an-older-kernel`).
- A watch that is on its way through a socket misses events (`inotify-watch-in-a-socket-misses-events`).

**Cause.** `Links::shown_as` and `Links::cached_as` were not in the estate. Nor is `Lookout::adrift`, which was only read to be the third's cause.

**Fix.** The first two are in each node's record. The third was fixed apart.

**Cost.** About twenty bytes for each node in the estate, and its names before Linux 6.18.

**Test.** Those cases, with `--upgrades`. The third has [a case of its own](watch-in-a-socket-misses-events-across-an-upgrade.md).
