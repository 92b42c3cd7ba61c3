# A call in flight succeeded at its deadline, with no second copy

For a short while, a call that had waited 40 s for its second copy returned success unless its mount knew that it was suspended. That kept a `truncate`
from failing in an outage and then taking effect. But a mount that is cut off from everything cannot know: it sees the same as in an outage. So its `mkdir` of
a lock directory succeeded 38 s after another mount's had.

Such a call fails with `EIO` again, which leaves its outcome unknown. A change that has its second copy still succeeds, though it cannot be announced in time.

Found by a review of the second copy.
