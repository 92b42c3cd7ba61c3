# Small writes to many open files piled up behind their uploads

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in e36614df.

**How it showed.** The test that writes 60 kB to each of 7,000 open files came to its limit of 350 MiB. With a store that takes 20 to 50 ms, the same writes
took 350 to 370 MiB, where they had taken 235 to 265.

**Cause.** It was not the records of the open files, which take about 4 kB each. A write that spills other files used to wait for their uploads' turns. Since
[uploads became tasks](refused-pack-is-never-sent-again.md), it waited only behind 192 MiB, which small files reach as soon as the store is slower than their writer.
On top of that, each thread's heap keeps its own peak as a writer moves between processors: with one heap, the writes took 165 MiB instead of up to 300.

**Fix.** While the staged bytes are near their limit, only 8 MiB may wait for a turn. That limit is now 64 MiB instead of 96. The writes take 155 to 250 MiB.

**Cost.** Over a thousand small unclosed files begin to spill sooner, and so wait sooner in an outage.

**Test.** `small-files-pile-up-behind-uploads`.

**Attacked.** Somebody who did not write the fix wrote incompressible bytes to up to 9,000 open files, 9 kB to 1 MB each, from 1 to 200 threads, plainly and with `O_APPEND`, to a store that took
0.2 or 1 s. Memory levelled off every time: at 160 to 210 MiB for plain writes of up to 60 kB, and at 370 to 450 MiB for larger ones and for appends. A sample of the files read back right. Another file's close took
at most 2 s, while one of the flood's own writes waited up to 34 s.
