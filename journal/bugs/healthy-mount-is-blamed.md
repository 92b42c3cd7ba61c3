# Five seeds in which a healthy mount was taken for silent or dead

**Found by** the simulator. Each seed was replayed on its own build. None lost confirmed data or gave a wrong answer. The tests are in `tools/simulator/src/tests/blame.rs`.

## A newcomer lapses a living steward (open)

Seeds 1770028299 and 1770082533 at 10d268fe, and 2027138389 with `--contested` at f13bc70f.

**How it showed.** Links were half open as several mounts started. A newcomer took over within 0.2 s, and the first steward lapsed.

**Cause.** The simulator's mounts all advertise one host, and its half-open cut also makes `has_died` say that a living mount has died. The newcomer believes that, takes over at once, and drops the old writers.
So this is [the known case of a shared address](../newcomers.md#what-is-left), and not a lone mount's stall, as was first guessed. With `has_died` made truthful during that cut, and nothing else changed, all three seeds pass.

**Fix.** None was tried. The simulator's cut is left as it is.

**Tests.** `a_newcomer_that_advertises_the_stewards_host_lapses_nobody` is expected to fail. `a_newcomer_on_another_host_lapses_no_half_open_steward` is the same scene without the trigger, and passes.

## An isolated steward suspends a mount that has just joined again

Seed 2027100259 at f13bc70f.

**How it showed.** A mount's link was reset with a recall unanswered. It joined again, and at that moment the steward was isolated for 1 s. Half a second later the steward suspended the mount.

**Cause.** `reason_to_evict` takes a fresh join as proof that the network works, and so suspends a mount that is still in arrears without asking `may_blame`. A second fault just after the join makes that untrue.

**Fix.** The short grace applies only if the steward has heard other mounts without a break for 0.2 s since the recall, or has no other to hear. Otherwise the mount gets a whole grace from its first such join.
`may_blame` alone would not do: with three mounts it needs no witness, and a renewal counts as recent for 1.5 s.

**Cost.** If every other mount is quiet, one that can dial and not answer holds a lease up for a second longer.

**Test.** `an_isolated_steward_does_not_blame_a_mount_that_has_just_joined_again`.

## A cut between the only two mounts that are awake

Seed 2027149642 with `--sleepy` at f13bc70f.

**How it showed.** Of three mounts, one fell asleep, and 77 ms later a firewall cut the steward off for 7 s. The steward could still reach the store, and suspended the other mount after 1.5 s.

**Cause.** With no witness, neither of two mounts can tell whose network has failed. The judge demands the right blame only where a cut parts one mount from at least two others, but `cut_has_a_wrong_side` counts a dormant mount, which has no link, among those.

**Fix.** None. The judge is unchanged, so such a seed can fail again.

**Test.** `a_cut_between_two_mounts_costs_only_time_while_the_third_is_dormant` requires that nobody lapses and no call fails, and passes.
