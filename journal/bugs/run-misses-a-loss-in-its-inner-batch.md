# A run missed a loss in its inner batch

**Found by** a tester of the clients.

**How it showed.** A run or batch exits with 0 after a lost write, if it was made under an inner tarn batch of the same mount whose status a pipeline drops.

**Cause.** A handle was entered only in the batch whose tag its process had.

**Fix.** A batch records the one that its maker is in, and a handle is entered in them all.

**Cost.** None.

**Test.** `run-misses-a-loss-in-its-inner-batch`.
