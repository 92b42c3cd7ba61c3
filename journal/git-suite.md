# Git's own tests in a run

We built git 2.47.3 without curl, expat, gettext, Tcl or OpenSSL, and ran its scripts on a local disk, and in a run on one mount with a store of 1 ms.
We compared each script's status, its failed tests and its skipped ones. Those for other version control systems and for the shell's completion were left out.

| | Scripts |
| --- | --- |
| Chosen | 886 |
| Compared, with about 29,400 tests | 881 |
| Of those, skipped whole | 30 |
| **Different** | **0** |
| Unfinished when our time ran out: `t5526`, `t7408`, `t7518`, `t9350` and `t9351` | 5 |

`t1092` first met our limit of 900 s, at a low priority on a busy machine. With a longer limit and the usual priority it agreed, in 736 s against the disk's 44 s.

The first 320 scripts used the build from before [the keeper heeded Landlock](bugs/keeper-binds-a-port-that-landlock-forbids.md), and the rest one with that fix. There were no faults, and no second mount.
