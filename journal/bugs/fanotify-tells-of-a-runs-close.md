# fanotify told of a run's close

**Found by** an independent hunt through e47d27c6.

**How it showed.** An outsider's mark on the mount heard of a member's close while the store was down.

**Cause.** The kernel raises the event by itself, and the daemon surveyed only inotify's watches.

**Fix.** Marks of fanotify are noted as they are added, and surveyed, in the same way. One on a whole mount or filesystem, as a virus scanner has, makes every close in a run wait.

**Test.** `fanotify-tells-of-a-runs-close`.
