# Numbered fields, and a level that rises only on command

## The problem

The head and the messages were in postcard, which goes by position. A message could grow only at its very end, so the protocol
had reached version 16, and each version meant unmounting every machine of a volume. The messages for chunks had no version at all.
The head had nine formats, made by popping trailing bytes, and its format rose by itself: a slow store made it 8, which shut older builds out.

## The encoding

Each cell has the bytes of one message, and the nanoseconds to encode it, decode it and free it. Each time is the best of 300 turns, taken
alternately on a busy machine, and the range is over three runs. The program is `journal/encodings` in commit 75dd6572. It uses the real batches and keys, in copies of the messages.

| message | postcard, as it was | **minicbor** | prost | MessagePack, by name |
| --- | --- | --- | --- | --- |
| a receipt | 3 B, 45–52 | 5 B, 41–51 | 3 B, 21–32 | 9 B, 60–85 |
| a heartbeat | 11 B, 72–82 | 17 B, 89–103 | 17 B, 60–94 | 37 B, 162–243 |
| a request for a lease | 60 B, 203–253 | 65 B, 173–203 | 68 B, 298–438 | 97 B, 424–598 |
| a copy of 3 changes | 207 B, 362–485 | 214 B, 281–366 | 219 B, 524–753 | 277 B, 709–1,001 |
| 4 changes and 4 KiB | 4,382 B, 632–868 | 4,393 B, 640–882 | 4,404 B, 930–1,337 | 4,486 B, 1,155–1,631 |
| 4 changes and 256 KiB | 5,673–6,363 | 5,717–6,349 | 7,057–8,392 | 6,436–7,442 |
| 1,000 changes | 64,016 B, 37,000–45,700 | 64,024 B, 37,200–38,300 | 67,020 B, 150,000–164,000 | 66,081 B, 75,400–76,600 |

- **prost**, which we had expected to use, wins on the smallest messages. But it knows nothing of keys, ranges or `Arc`, so each type needs a twin and two
  conversions, and those make a batch 1.5 to 4 times as slow. Implementing its trait by hand would avoid the copies, and cost more lines still.
- **Names** need no annotations, but take twice as long, and make every identifier part of the format.
- **minicbor** derives numbers on our own types. Only the heartbeat is slower than before, by 20 ns. Bytes are copied once each way, as they were.

minicbor was slower than postcard at first, and three things changed that:

| step | by itself |
| --- | --- |
| Start with a buffer of 256 bytes. Postcard would have gained from this too. | 3 changes: 545 to 366 ns |
| Inline the decoding of keys and values. | 1,000 changes: 1.40 to 1.22 times postcard's time. |
| Send a batch's changes as a map, and not as a list of pairs. | 1,000 changes: 1.22 to 0.99 times |

We did not try decoding values as slices of their message. One small value in a view would then keep a whole welcome in memory.

Segments, values, runs and pins stay in postcard. They are most of what is stored, and can change behind a level. The control socket was JSON already.

## What to do with the unknown

| option | verdict |
| --- | --- |
| Skip unknown fields of the head. | An older steward drops them at its next swap, within a second. |
| Keep them as bytes, and write them back, as protobuf does. | They survive, but go stale: a steward would checkpoint, and faithfully keep a field that describes the old index. |
| **Refuse the head.** | Chosen. A field is stored only from its level on, so this never happens between correct builds. If one has a bug, the other stops with a clear error. |

The check is to encode the head again and compare, which needs no code for each type, and reaches every depth. It ties the head to one spelling of CBOR,
so the golden files compare bytes. Messages are not checked in that way, which would double their cost. They are also not state: whatever must be heeded waits for its level.

`tarn level --raise` joins the volume like `tarn gc`, and asks the steward. Swapping a paused head directly would have been a second mechanism, and a crashed volume a third.

## Volumes of a8b8603e

We keep no encoder for formats 1 to 8, so whoever writes such a head converts it, and there is no way back. Demanding a command first would have broken every script that mounts.
A read-only mount with keys that can write used to become steward, as did `tarn quota` with nothing to change. On these volumes they poll instead.

The election takes over early, because that costs a live mount only time. For a mount that cannot read the new head it costs everything. Restarting one machine's
daemon as the new release, on the same port, would have shut all the others out at once. So `mount/conversion.rs` first calls every member, and watches the head: for 10 s if all ports are closed, and
for a write lease otherwise. That is paid once in a volume's life, and only if it had crashed.

**A wrong guess.** We took forking for a read, since "every steward sets `has_pins`". A steward of a8b8603e does not. So the first fork of a mounted volume rewrote its head, and
its mounts gave `EIO`. `upgrade_beside.py` found that on its first run. Such a fork is now refused until the volume is unmounted.

## Testing the next release

A switch that makes the product speak another level would be code that knows about tests. So `scripts/test-releases.sh` copies the sources, makes nine edits of a line each
(a level, a field in the head, a field in each heartbeat, a new message), and mounts that build beside this one. Each is steward in turn, through handovers, a stall and a crash.
