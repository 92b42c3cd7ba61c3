# A run missed a loss two batches down

**Found by** a tester of the fixes to commands and runs.

**How it showed.** A run or batch exits with 0 over an inner batch's lost write, if a batch between them is of another mount or has ended.

**Cause.** [The first fix](run-misses-a-loss-in-its-inner-batch.md) followed tags, and so stopped at either.

**Fix.** A batch that ends hands its own outer one on, and a maker with no tag of this mount goes by its ancestors.

**Cost.** None.

**Test.** `run-misses-a-loss-two-batches-down`.
