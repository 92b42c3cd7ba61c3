# The local store hung up when it had no descriptor for a timer

**Found by** a full run of the tests, in which `a_store_with_fewer_descriptors_than_mounts_still_serves_them_all` failed. It then failed 1 run of 24 on two cores.

**How it showed.** A new mount gave up after about 4 s, with "connection closed before message completed".

**Cause.** `tarn store` delays each reply with a timer that takes a descriptor. Without one it dropped the connection, even if the reply was the 500 that [should show that it is there](../swamped-store.md).
A mount that had met only such hang-ups took the store to be down.

**Fix.** The store answers 500. The request still fails, and no longer frees a descriptor by itself. The test is unchanged.

**Not chosen.** A mount could wait longer for a store that only hangs up. But that is how a store that is down looks from behind a proxy, and `tarn mount` and `tarn status` are meant to say so within seconds.

**Cost.** None.

**Test.** `local-store-hangs-up-for-want-of-a-timer`.

**Checked.** The test then passed 100 runs of 100. A reader found it as strict, though its fault no longer includes those hang-ups. A new mount still gives up after about 4 s on a store that only hangs up.
