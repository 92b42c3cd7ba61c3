# A store that is swamped, and does not say so

**Problem.** Tarn [backed off from 503s](overload.md) and from nothing else. A full-size storm collapsed
when ten cold readers joined it, and stayed collapsed. We first made that happen on one machine
(`scripts/storm.sh`), in two ways. Both are 90 s of 274 resumes a minute, which need 14 MB a second and
about 350 of the store's descriptors, beside a workspace of ten mounts at a fifth of the brief's load.

- **Too few bytes:** a link of 25 MB a second, cut to 6 for ten seconds.
- **Too few descriptors:** the store has 420, and ten cold readers join at 30 s.

Cold readers do the first without any cut: ten of them on a link of 50 MB a second failed 101 resumes.
They now fail none.

These are single runs, on a machine that was busy with other work. "At the end" is the median wait for
a mount and its first read in the last ten seconds, which is about 0.3 s if nothing has gone wrong.

| | Bytes: failed of 368 | at the end | GB asked for | Descriptors: failed | at the end | busy fsync p99 |
| --- | --- | --- | --- | --- | --- | --- |
| as it was (676166e) | 138 | 6.0 s | 31 | 50 | 2.8 s | 4.4 s |
| patience: one rule, no copy of an arriving reply (0202e78) | 0 | 0.45 s | 1.3 | **56** | **31 s** | **33 s** |
| that, hanging up after a 500, and a sliding bound on reads (1ea8776) | 0 | 0.46 s | 1.3 | 0 | 0.31 s | 1.5 s |
| the same without the bound | | | | 0 | 0.25 s | 0.85 s |

## What sustained it

**Copies of requests that were doing well.** A read was presumed lost after 2 s and a second for each
megabyte. On a full link every read is that slow, so each had two rivals, which were dropped and sent
afresh: 31 GB were asked for to deliver 1.2. And every mount that was waiting for its steward's copy
of the index gave up after 200 ms, and did the same.

Time alone cannot tell a slow reply from a lost one, and after an outage we need the resend to be prompt.
But the connection can tell. The S3 client now reports each piece of a reply, and a request whose reply is
arriving is never copied and never given up. A peer passes that on: while it hears from the store it
tells those who are waiting for it, and if it does not, they try for themselves as before.

**Connections that were kept.** We had blamed *abandoned* connections for the second collapse, so we
expected patience to cure it. It made it far worse, and the busy workspace met 6,504 errors. A server
with no descriptor to spare answers 500 at once, since it cannot open the object, and a patient client
asks again on the same connection for ever. The old code's timeouts had at least let go of some.
Now the eight requests after a 500 each close their connection. A 503 does not do that: a new TLS
handshake is the last thing that a throttling store needs.

## One rule

A 503, an error and an answer that is 0.8 s overdue are all a *setback* (`store/src/congestion.rs`).
Two of them with no timely answer between, or a store that is slow even at its quickest, stop hedges,
races and prefetch, and make a starting mount wait. The requests for the head use the same three
copies as any other, where a swap could have twenty connections, and the oldest is never dropped.

Prefetch took two more steps to give way. A mount that had waited twelve seconds for its turn had heard
no 503 for twelve seconds, and so took the store for well: the memory of a setback now outlasts the
wait that it causes. And a guess that was turned away was retried like upkeep; now it is dropped. With
limits at half of demand for 30 s of 90, prefetch's attempts went from 0.64 a mount to 0.58 and then
0.48, of 11.5 in all. Unthrottled they are 0.31 of 6.2.

That was only halved, and we blamed mounts that had been lucky. Counting at the store showed otherwise: a
throttled mount asked for its hint six times as *often*, 0.79 times against 0.13. Most guesses go through a peer,
and the peer took them for upkeep, which is retried for 30 s. Now a peer may decline one, and the asker then drops
it. And one 503 stops guesses until eight answers have come in time, where it took two in a row: so they end once
one request in nine is turned away, and a stray 503 only interrupts them. Together those gave 0.02 (2953129). Nothing
changes on a store that sends no 503 and keeps up.

Giving up more guesses made an old bug likelier. A request may bridge spans that another is fetching, and its failure
was handed to whoever waited for any of them, so a dropped guess could fail a program's read with `EIO` (b677445).

## A bound on reads gained nothing that we could measure

We had thought that it would be the heart of the design. It slid from 16 reads at once down to 4 as the
pushback grew. With ten cold readers on a link of 50 MB a second, the storm's p99 was 4.9 s with it and
6.4 s without, and the readers took 24 s and 20. A storm is thousands of processes with one or two
requests each, and no bound within a process touches that. It also did harm: a store that is slow
whatever the load got four requests at a time. We kept a plain bound, of 256 at ease and 16 under
strain, because a program can have any number of threads. Commits do not wait for it.

## Waiting to mount

A mount gave up on its first read after 4 s unless the last 503 was under a second old, so one timeout
failed a mount that had been queueing. Now any reply at all, even a 500, shows that the store is there,
and earns it two minutes. One that refuses connections still gets 4 s, and one that says nothing 20.

Two of our own changes were wrong at first. A mount whose first read had been lost did not pause
between the 503s that followed, and made 1,058 requests in 20 s. And a peer whose room was taken up by
paused mounts said that it was waiting for the store, and was believed for 20 s.

## What is left

- Nothing here gives a renewal the right of way on a full link. It only keeps the queue short.
- An upload's progress cannot be seen, so a large one is still copied, at intervals that double.
- A reply that trickles on a bad connection of a healthy store is waited for, where it was once hedged.
- Demand that stays above what the store can serve still builds a backlog, of waiting mounts.
- At full size we could only starve the store of processors, and once in three runs [a mount lapsed](lapses-on-a-slow-store.md).

## A deadline that ran away

A request's deadline doubles when a slow copy is joined by another. It also doubled at every retry while
one silent copy was out, so a few seconds of 503s stretched it past all patience. In one seed of 12,000 a
commit then waited on a second lost copy for 24 s, eight of them after the store had recovered, and its
mount lapsed. A retry now leaves the deadline alone (014b69c).
