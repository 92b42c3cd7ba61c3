# An heir forgets cached names, and watches that are in a socket

**Found by** a developer, with `tests/reproducers/run --upgrades`.

**How it shows.** After an upgrade:

- A new link to a file that the kernel had cached raises no `CREATE` (`new-link-to-an-open-file-raises-no-create`).
- Before Linux 6.18, a removed file that was only cached keeps its space until the kernel evicts it (`held-file-is-reclaimed-on-an-older-kernel`).
- A watch that is on its way through a socket misses events (`inotify-watch-in-a-socket-misses-events`).

**Cause.** It was read. `Links::shown_as`, `Links::cached_as` and `Lookout::adrift` are not in the estate.

**Fix.** None has been tried.

**Test.** Those cases, with `--upgrades`, once they are taken off `undone-by-upgrades.txt`.
