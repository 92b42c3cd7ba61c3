# A mount that slept through a detach freed nothing that was adopted

**Found by** a tester of backup and restore, at f13bc70f.

**How it showed.** With no fault. `tarn gc` said that the space of inherited files had returned, and it had not.

**Cause.** A store listed and deleted by the first head that it had seen, to stop a steward from before the detach from deleting adopted objects.

**Fix.** The store goes by the latest head. `Upkeep::delete` gives that protection instead, by passing over what the head that listed the garbage inherits.

**Test.** `gc-frees-nothing-adopted-beside-a-mount-that-slept-through-a-detach`.

**A changed test.** `a_process_that_outsleeps_a_detaching_reads_the_adopted_objects_and_deletes_none` deleted through the bare store. It now deletes as a steward does, with the head from before the detach. Its assertions are the same.
