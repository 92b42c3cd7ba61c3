# A create that failed left a lock file with no holder

**Found by** a tester of others' leads, at f13bc70f.

**How it showed.** All mounts were cut off for 45 s. An exclusive create and a `mkdir` gave `EIO`, and their names were there afterwards.

**Cause.** The call ran out of time while its change waited for a second copy, and the change stood.

**Fix.** The change is [taken back](../failed-calls.md) as its call fails.

**Cost.** Where there is a keeper, a create notes the old values of its two or three keys.

**Test.** `failed-create-leaves-a-lock-file`, and `a_name_whose_call_fails_in_an_outage_is_not_left_behind` in the simulator.
