# A destroyed copy of a volume kept its objects and its name

**Found by** a tester of the operator's tools.

**How it showed.** The prefix of a volume with a snapshot was copied. `tarn destroy` on the copy said that a fork needed its objects, and left all its files' bytes. It had no fork.

**Cause.** The copy has the original's pins, and `release_if_stale` finds their forks alive. It does not ask whose forks they are.

**Fix.** A retired volume drops a pin whose fork has its parent at another URL, if the head there is another too. The URL alone could be an alias. Retiring mixes the URL into the head's nonce, so that the two differ even if both are destroyed.
A copy that is not destroyed keeps such pins on purpose, since it may be restored in its original's place.

**Cost.** Three more reads for each such pin.

**Test.** `destroyed-copy-keeps-its-objects`.

**Attacked.** The case fails on 0c457dc2 and holds at 36ff6e0c. A destroyed original kept what five forks needed, and gave up its data and name with the last, as this build and the last two releases destroyed them in turn. Aliases of a bucket were not tried.
