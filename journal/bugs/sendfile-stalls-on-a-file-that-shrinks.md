# `sendfile` stalls on a file that shrinks

**Found by** the history checker, in `races` with seed 471906 at 5a015242, on a busy machine.

**How it showed.** One `sendfile` took 4.2 s and gave `EINTR`, on a mount that no fault had touched. That mount had just written 222,288 bytes, and two others were rewriting the file at smaller sizes. Their syncs and closes took up to 1.7 s meanwhile.
[The semantics](../../docs/semantics.md) allow `EINTR` on a file that shrinks, though the checker's blind `sendfile` does not. They do not allow for the wait.

A tight loop with no fault stalled 12 times in 2,391 sends of the file, each for one to four times 1.04 s. At 9335c3d8 it was 13 in 2,382, so the last fixes did not cause it. None of those gave `EINTR`, which has been seen only that once.

**Cause.** A READ beyond the new end waits for the daemon's own `stat` to lower the kernel's size (`fill_pages`). Its waits add up to 1,022 ms, and then it answers `EINTR`. The kernel asks again, and a program sees the error only if nothing has been sent.

Why that `stat` does not return is read from the code, and was not traced. Its reply first drops the file's pages if the size is beyond `pages_end` (`drop_outgrown_pages`), and that waits for the pages which the READ holds.
A size can be beyond `pages_end` and yet below the kernel's, so the reply both counts as growth and is what the READ needs. It is [an earlier deadlock](../telling-the-kernel.md), in the case that its fix left out.

**Test.** `sendfile-stalls-on-a-file-that-shrinks` showed it in 2 s, in each of three runs. It also shows if the sending mount never writes, and with a single writer.
With the sending mount not writing, it held for 25 s with `pread` in place of `sendfile`, with one size, and with only two, as that cause predicts.

**Fix.** A READ notes which pages it holds while it waits for the size to fall. The reply then drops only the padded pages outside those. That is safe, since the READ reads again after each wait.
