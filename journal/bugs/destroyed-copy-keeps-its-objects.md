# A destroyed copy of a volume kept its objects and its name (open)

**Found by** a tester of the operator's tools.

**How it showed.** The prefix of a volume with a snapshot was copied. `tarn destroy` on the copy said that a fork needed its objects, and left all its files' bytes. It had no fork.

**Cause.** The copy has the original's pins, and `release_if_stale` finds their forks alive. It does not ask whose forks they are.

**Test.** `destroyed-copy-keeps-its-objects`, which is expected to fail.
