# What gives way on separate machines at twice the load and more?

**Problem.** Twenty-five machines of four cores fell behind at two or three times the design load, with most of their cores idle. [The last look](busy-on-separate-machines.md) could not say why, so `busy` now reports each host's round trip under load, the slowest mount by kind of call, and how long its threads ran and waited for a core.

**It is the steward's machine that is full.** Each row is one run of 15 s, with 2 ms between machines, whose network ran on their own cores.

    tarn-bench busy --size small --hashed-names --seconds 15 --drop-backlog --load N

| Load | Build | p99, ms | A close: median, ms | The steward's host, % busy | Its daemon, cores | The steward's thread: ran, and in line, % | The busiest other thread there | The median other host, % busy |
| --- | --- | ---: | ---: | ---: | ---: | --- | --- | ---: |
| 1 | e8bb45e8 | 120 | 85 | 52 | 0.96 | | | 8 |
| 1, uneven | 97359fc3 | 124 | 90 | 52 | 0.97 | 27 and 12 | 15 and 9 | 7 |
| 2 | 97359fc3 | 471 | 160 | 75 | 1.61 | 39 and 41 | 22 and 58 | 20 |
| 3 | e8bb45e8 | 5,480 | 154 | 75 | 1.57 | | | 19 |
| 3 | 97359fc3 | 5,864 | 641 | 75 | 1.62 | 50 and 39 | 27 and 46 | 25 |

That host never passed 75% and 6% stolen, and its threads waited for a core for as long as they ran, or longer. Its daemon is only half of what it does. We take the rest for the network's tunnel, but did not measure it.
The slowest mount was the steward's own in both runs that told. That mount also stores every small batch and serves every fresh byte, so all closes and reads slow down with it. The wires were not the cause: the median round trip went from 2.2 to 3.3 ms.
The build of 97359fc3 had no link-time optimisation, and its steward's daemon took a fifth more processor at the same load. So the two builds do not compare.

## With eight cores for the steward

The same, with a build that has [the renames' changes](renames-in-turn.md) and link-time optimisation. Each row is one run.

| Load | Stolen from the steward's host, % | Done a second | Median, ms | p99, ms | The median mount's own p99 | A close, and a read: medians | The steward's thread ran, % | Its daemon, cores |
| --- | ---: | ---: | ---: | ---: | ---: | --- | ---: | ---: |
| 3 | 26 | 7,694 | 24 | 2,588 | 464 | 154 and 110 | 51 | 2.1 |
| 5 | 1 | 12,938, all | 13 | 387 | 247 | 122 and 80 | 63 | 2.6 |

**So five times the load now keeps up**, where [an earlier run](busy-on-separate-machines.md) with such a host, and two mounts on each of the others, did 11,197 a second with a median of 483 ms. The target of 200 ms is still missed, at three times too, whose run was robbed.
The slowest mount was again the steward's own, whose renames had a p99 of 2.7 s. Its two workers also apply and store every mount's batches, under the lock that its own calls need, and the busier one ran or was in line for 66% of the time.
On the other mounts the tail is in closes and reads. We guess that the reads wait until a log's last batch is durable, which they may for 125 ms.
On one machine, with no kernel and a twentieth of the changes, grants were postponed 5 times for 3,000 reads at the design load, and 3,546 times for 15,000 at five times. But the median read took only 13 ms there, so that does not show it.

## What the steward does for an operation

These are counts from 25 mounts with no kernel, 2 ms apart on one machine, at the design load of 2,600 operations a second.

| Messages a second | In | Out |
| --- | ---: | ---: |
| Second copies, and their answers | 2,520 | about as many, from the links' own tasks |
| Requests for leases, and grants | 1,620 | 1,620, with 330 of excerpts |
| Recalls | 720 | 710 |
| Offers, and news of what is durable | 560 | 550 |
| Announcements | 420 | 420 |
| Batches to carry, nearly all by bytes to its own mount | | 290, of 1.9 MB |
| Other mounts' reads of chunks in its segments | 1,900, several in a packet | as many |

So an operation costs that machine about three messages each way. The steward's thread took 77 µs for each at twice the load, on a crowded machine and with no link-time optimisation. On the machine of eight cores it took 49 µs, so **it would be full at eight times the load**.
Its profile has no peak. Of all four of its threads' samples, 22% were in waking and sleeping, about 8% in the allocator and 7% in searches of trees, and none of Tarn's own functions had 1%.

| Option | Verdict |
| --- | --- |
| On a busy volume, a reader asks only for the inode or the directory that it needs | Tried in d3ab4714, and removed by 54b7228a. With no kernel it spared 21% of the recalls and 7% of the requests. Ten real mounts made 5% and 11% *more*, in one run each. A scan would also pay a round trip for each file, unless it were told apart. |
| A close's offer leaves with its copy, and the answer to its announcement with the news that it is durable | Not built. They are 9% of the messages. |
| Another mount stores the shared lane, and so serves its reads | Not built. It would move a third of the daemon's work away, but every close would take a round trip more, and depend on one more machine. |

**What stands in the way** is therefore the number of messages, of which the second copies alone are over a third, and no one change removes a tenth of the rest. On such machines a steward with four cores is full before twice the design load, and one with eight carries five times.
