# Small writes to many open files piled up behind their uploads

**How it showed.** The test that writes 60 kB to each of 7,000 open files came to its limit of 350 MiB. With a store that takes 20 to 50 ms, the same writes
took 350 to 370 MiB, where they had taken 235 to 265.

**Cause.** It was not the records of the open files, which take about 4 kB each. A write that spills other files used to wait for their uploads' turns. Since
[uploads became tasks](refused-pack-is-never-sent-again.md), it waited only behind 192 MiB, which small files reach as soon as the store is slower than their writer.
On top of that, each thread's heap keeps its own peak as a writer moves between processors: with one heap, the writes took 165 MiB instead of up to 300.

**Fix.** While the staged bytes are near their limit, only 8 MiB may wait for a turn. That limit is now 64 MiB instead of 96. The writes take 155 to 250 MiB.

**Cost.** Over a thousand small unclosed files begin to spill sooner, and so wait sooner in an outage.

**Test.** `small-files-pile-up-behind-uploads`.
