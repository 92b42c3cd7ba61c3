# A steward that kept stalling took the store for slow

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in 398b2027.

**How it showed.** In the simulator. The steward's process was paused again and again, for over a second each time, while the other mount was idle. The head got format 8 on a healthy store, and
when the steward stalled for good, the other mount waited for 4.9 s.

**Cause.** [Long read leases](slow-store-serves-nothing.md) go by how long the last two swaps took, and that included the steward's own pauses.

**Fix.** A swap during which the steward was paused is not counted, unless it is still unanswered 0.3 s after the pause.

**Cost.** A mount that is paused for over 1.6 s during every swap serves nothing until it runs for long enough to finish one.

**Fix for a slow route.** A steward whose own route to the store was slow took that for a slow store too, and an idle mount then waited 9.2 s. It now [asks one other mount](../fitness.md#a-slow-route).

**Test.** `a_steward_that_keeps_stalling_does_not_take_the_store_for_slow`, and `a_steward_that_alone_finds_the_store_slow_holds_nobody_up_for_longer`.

**Attacked.** At first no swap that spanned a pause counted. With a store that was truly slow and a steward that paused for 0.8 s every second or two, the read leases then never grew, and another mount's calls failed
in 17 of 40 runs. Hence the exception (`a_slow_store_serves_a_steward_that_is_paused_now_and_then`).
