# Snapshots mount refuses new keys that may only pin

**Found by** an independent test of the clients and connectors.

**How it showed.** `tarn credentials` refuses new keys for a snapshot's mount, though they have just the rights of its old ones: to read, and to write pins.

**Cause.** The new keys were tried on a key outside `pin/`.

**Fix.** They are tried on that mount's own pin.

**Test.** `snapshots-mount-refuses-new-keys-that-may-only-pin`.
