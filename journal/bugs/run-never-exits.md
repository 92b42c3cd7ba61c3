# About one run in 2,000 never exited

A benchmark's script once [stalled for good](../run-speed.md#tools-in-a-run), and we suspected `git status`. But that script first starts 100 short runs, and
a loop of `tarn run . -- true` hung too, on Linux 6.18 and 7.3. The keeper had no child left, and none of its threads was at a barrier.

When the command ends, the keeper asks each relay to flush, at the very moment when the relay is ending because its pipe has closed. A message that is sent to a tokio
channel while its receiver is being dropped can stay queued until the last sender goes. So the flush was neither answered nor dropped. The keeper now waits for the answer or
for the relay's end, whichever comes first.

In loops side by side on a busy machine, 6 of 11,969 runs hung before, and none of 14,120 after. A test in `crates/gate/src/relay.rs` strands a flush on purpose.
