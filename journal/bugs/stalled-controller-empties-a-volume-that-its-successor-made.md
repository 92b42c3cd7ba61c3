# A stalled controller emptied a volume that its successor had made

**Found by** an independent hunt through e47d27c6.

**How it showed.** The first controller woke, destroyed the volume with a pod's fsynced file, and made an empty one. Nobody got an error.

**Cause.** It saw an unfinished volume in `tarn list`, and then ran a plain `tarn destroy`. It did the same for an unfinished snapshot.

**Fix.** Both now pass `--if-unfinished`. That refuses a head which is finished, and swaps the head only if it is still the one that was read.

**Test.** `connectors/stalled-controller-empties-a-volume-that-its-successor-made`.
