# Stores like the real ones, and what racing is worth on them

**Problem.** Every figure came from a store whose latencies are uniform from 20 to 80 ms and independent. That is the best case
for [racing copies](six-copies.md) of a commit, and its ordered listings and hashed ETags are not S3 Express's.
So `tarn store` got [two more profiles](../docs/local-store.md#profiles). A plain lognormal fits S3's published
percentiles as well as ours does, but it has no floor, and so flatters racing.

## What they showed to be wrong

- **A 409 counted as a setback.** Rivals for one key get 409s, so every race would have made the store look strained, and stopped
  prefetching and hedging. It is now an answer of its own. A swap of the head that meets one is sent again as soon as a read shows that the rival has not won.
- **Listing a lane used `start-after`**, which S3 Express refuses. A lane is now listed whole, which is seldom over a few hundred keys.
- **Two `tarn create`s shared a claim only because equal bytes had equal ETags.** With random ones, the second took it from the first, which then
  blamed `tarn destroy`.
- **Ceph's gateway matches an ETag only without its quotes.** We could try both forms after each 412, but every loser of a race would pay for that. Its
  replies are recognised by their request ids instead. The 500s that it gives to losers were already retried.

The checker's `kills`, `store`, `handovers` and `flags` then passed on both profiles.

## How many copies

The mean of the quickest of n, in ms, drawn from the profiles without their stalls:

| copies | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| uniform | 50.1 | 40.1 | 35.0 | 32.0 | 30.0 | 28.6 |
| `s3` | 29.9 | 25.3 | 23.8 | 23.1 | 22.6 | 22.3 |
| `s3`, correlation 0.5 | 30.0 | 27.7 | 26.6 | 25.9 | 25.4 | 24.8 |
| `express` | 7.2 | 6.7 | 6.6 | 6.5 | 6.4 | 6.3 |

The old rule sent a copy if it saved 1.25 ms in a long series, and worked out that saving as if latencies were uniform. For S3 that gives 2.3 ms for
the third copy and 1.4 for the fourth, nearly twice the truth.

We first meant to measure each copy's own saving, and keep one price. But **the third copy on S3 saves as much as the sixth on the uniform store**: 1.5 ms and 1.4. No such
price gives two copies on the one and leaves the other as quick as it was.

**Choice.** The price is put on the race as a whole: its spare copies must save 3.75 ms each on average. Six on the uniform store save 4.3 each. On S3 a second saves
4.6, and two spare ones only 3.0 each. This needs no assumption about the shape, since the winner's lead over the losers, divided by the number of copies, is
exactly that average. So the code got shorter. But it is a looser rule than the economist's: the last copy of a good race rides on the first. The price was chosen
between the figures of these two stores, one of which is a model.

The running mean now covers 128 losers instead of 32. By our arithmetic the shorter one would often dip below the price on S3, and then stay there, since only one write in sixteen is raced to find out.

On the uniform store the cold round on one mount took 28.3 s (27.9 to 28.4) and 4,548 PUTs, where the old rule beside it took 28.2 (27.7 to 28.5) and 4,615.
On `s3` it makes [1,400 to 1,900](earlier-figures.md#on-a-store-like-s3), and the most that we saw was 1,963. A starved machine adds to the losers' times, and can make a third copy look worthwhile.

## What a close costs beyond the store

On a busy machine, with the store set to take 7 to 8 ms, means of 500:

| | ms |
| --- | --- |
| the latency drawn | 7.5 |
| a bare HTTP request from Python, which the store turns away after that time | 8.9 |
| a close of a new 3 KB file | 9.8 |

The first gap is the local store's timer, which rounds up to a millisecond, and two wake-ups. We left it, since shortening it would only flatter us. The second,
0.9 ms, is everything else: the kernel's request, the commit, compression, signing, the HTTP client, and the store's real work. No timer of ours is on that path. A profile of the daemon
is flat: a quarter is the scheduler, the allocator is 7%, and no function of signing or HTTP reaches 0.5%. Each further copy of a PUT costs about 0.13 ms of processor
time. So an HTTP client of our own might win 0.1 s of a round, and we did not write one.
