# A storm against a store that cannot keep up

Every request already backed off with jitter, and renewals bypassed every queue, so we expected a
throttling store to be dull. It was not. What follows are single runs of `tarn-bench fleet`.

## Too few requests

900 resumes a minute and two workspaces at a tenth of the brief's load ask for about 340 writes and
240 reads a second. We cut the limits to 130 and 150 for 40 s, on one busy machine.

| | failed resumes of 700 | lapses | attempts a second | busy metadata p99 |
| --- | --- | --- | --- | --- |
| as it was | 381 | 0 | 5,700 | 7.6 and 16.8 s |
| renewals retry at once; starting and closing back off (8cda118) | 117 | 78 | 2,900 | 9 ms |
| closing hurries too; reads and writes back off apart; a mount waits a minute (c5baa67) | 0 | 0 | 3,200 | 0.7 and 1.9 s |
| a throttled claim gives up, and waits up to 12 s (2855298) | 0 | 2 | 2,300 | 29 and 33 ms |

The store serves at random, so each caller's share is its share of the *attempts*. Priority can only
mean asking more often, and we had it backwards. A renewal was resent every 400 ms, and a commit after
20. Meanwhile every mount whose renewal was late read the head several times a second, which made
twenty times the usual reads, and newcomers gave up after 4 s.

Our wrong turns were all of one kind: we made something wait that a lease depended on.

- The last swap of a pause seemed the least urgent of all. Its mount lapsed while it waited.
- So did two mounts in the last row, which had handed over and were waiting for a claim. Now the line
  is drawn by who asks: a mount that has a lease hurries, and one that is starting backs off (6bf07b0).
- At the fleet's full size, with limits at half of demand, over nine attempts in ten were turned away,
  and a busy mount lost changes. We did not keep its log, but at those odds some commit is bound to
  lose every draw for 30 s. Now a request that has waited 4 s asks every 80 ms instead of every 500,
  and a newcomer's pause triples instead of doubling (d27a1fd). On an idle machine at 500 resumes a
  minute that took the slowest close from 9.5 s to 7.7, and the attempts from 1,160 a second to 970.

One number does the backing off, `Store::pushback`. At first reads and writes shared it, and each
successful look at the head undid what a throttled claim had added.

## Too few bytes

The first run at full size collapsed with no 503 at all: 7,262 of 7,648 resumes failed. The store's
virtual machine was getting half of its processors, and could not keep up. The storm needs about 190 MB
a second, and was asking for 530. A hedge budget protects a process that lives long; here every process
is new, and has its whole budget. Peers, tired of waiting for the steward's copy of the index, each
fetched it and hedged it too. Once slow, the store stayed slow.

To repeat that, we put a 50 MB/s link before the store, for a storm that needs 15, and cut it to a
quarter for 10 s of a minute.

| | failed resumes of 274 | mount and first read, p50 | p99 | GB that the store set out to send |
| --- | --- | --- | --- | --- |
| as it was (face252) | 75 | 2.9 s | 87 s | 29 |
| hedges budgeted by bytes, and put off when every request is slow (2a8adab), twice | 0 | 1.9 and 2.2 s | 15 and 16 s | 3.7 and 3.8 |
| no large hedge then, and up to 5 s of patience with a peer (19b7e74) | 0 | 0.36 s | 8.0 s | 1.3 |

The second row survived but never recovered, since the link stayed full of copies. The sign that we
use is the *quickest* of the last three requests: a straggler cannot move it, and a queue must.

**It could still collapse**, until [later](swamped-store.md). With half of that link, so only 1.6 times the demand, and a run of 90 s, the
same cut failed 193 of 415 resumes and 623 mounts lapsed. The full-size throttled run, before 19b7e74,
collapsed too, when its limit was lifted and a minute's backlog arrived at once: up to 1,700 mounts on
four cores. So did the end of the first storm at c24a40a, when ten cold readers joined it. No answer was
wrong. Connections are what sustain it: that store ran out of file descriptors, and machines ran out of
ports. Nothing bounds a mount's foreground requests, and a request for the head that times out is abandoned with its connection, and is resent at a fixed pace.
That pace is part of how takeovers are timed, so we have left it. A platform should admit resumes no
faster than they finish.

**A waiting mount can give up too soon.** `read_patiently` allows two minutes only if the last 503 is
under a second old, and otherwise four seconds from its start. So one read that times out fails a mount
that has been queueing. A last throttled run, at c24a40a, lost 130 of 587 resumes, the first of them in
that way. That has [since been fixed](swamped-store.md#waiting-to-mount).

**A takeover can seal healthy writers.** In the same test on an overloaded machine, the busy workspace's
steward was replaced 40 s into the throttling. Closes were taking several seconds by then, a writer must
store its commits before it joins, and it is given three. Seven of ten were sealed, and lapsed. The new
steward should go on waiting for a writer that has answered its summons, for as long as the store is
throttling. That changes when a writer is sealed, so it needs the simulator first. (In the end we
[took the store out of joining](joining-without-the-store.md) instead.)
