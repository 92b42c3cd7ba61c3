# A late pin keeps a later volume's name

**Found by** a tester of the operator's tools, at 9335c3d8.

**How it showed.** On a store whose writes can land late, a pin arrived after its volume had been destroyed. The next volume of that name had no fork, and yet
kept its name when it was destroyed. Repeating `tarn destroy`, as the error advises, did not help.

**Cause.** `reclaim` leaves a head retired while there is any pin under its prefix. `release_stale_pins` does nothing unless that head has `has_pins`.
Only a volume that is destroyed by retiring meets this: a fork, or one with a fast log.

**Fix.** A retired volume looks for stale pins whatever its head says. What proves a pin stale is unchanged.

**Cost.** One more listing for each such `tarn destroy`.

**Test.** `late-pin-keeps-a-later-volumes-name`.

**Attacked.** The case fails on 9335c3d8 and holds at 9616c64b. In 199 races of a first fork against two `tarn destroy`, of a parent that was a fork or had a fast log, every fork that succeeded could be read. Every name was free once the fork had gone and the command had been repeated.
