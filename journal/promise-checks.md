# Checks of the promises

[The promise check](../tests/promises) records what programs see while faults strike, and judges that against
[a frozen list](../tests/promises/PROMISES.md), whose numbers these are. Whoever runs it has written none of the fixes. A *root* is the most specific promise that a violation breaks.

## What the first version missed

It ran SQLite under faults and never saw the lost commit. Its faults came at random moments, on mounts so busy that some other program's fsync stored
every change within milliseconds. It now also has scenes on an idle mount, files that two mounts change at once, mappings beside watchers, and a mount that starts as an outage ends.

| Commit | Profile | Seed | Verdict |
| --- | --- | --- | --- |
| ae38934 | `last-calls` | 5101 | Every addition finds its bug: the scenes break 1, 53, 56 and 72; staged files 25, 26 and 32; mappings 64, 68 and 79 (`EPERM`, `EIO`); the newcomer 36 and 71. As before, 14, 28, 29, 42, 46 and 75 break too. |
| ae38934 | `--self-test` | 5102 | All 53 doctored histories are caught. |
