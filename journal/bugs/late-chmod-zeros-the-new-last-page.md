# A `chmod` put zeros into the new last page of a file

**Found by** `a_change_of_attributes_does_not_zero_what_another_mount_has_added`, once in 53 runs on an overloaded machine.

**How it showed.** `sendfile` sent zeros from the start of the last page of a file that another mount had shrunk and grown again.

**Cause.** Linux 7.3 takes a larger size in the reply to a SETATTR for an extension, and zeros the partial pages at both ends of it in place. [The first fix](chmod-zeros-the-last-page.md) left
three ways for the kernel to have a smaller size by then. Each gives that result, and we cannot tell which was met.

- The file shrank while the reply was on its way, and a lookup or a page that came back short lowered the size.
- An older reply lowered it. Raising the size voids those only if it changes something. This one was found by reading.
- The thread that raises the size slept deeply before it had begun, as for a page fault. That was taken for its wait for a page, which comes afterwards.

**Fix.** Until the kernel has taken such a reply, it is made to discard smaller sizes as well as larger ones, those of short READs included. Older replies are voided before the size is raised.
A deep sleep counts only inside the call that raises it.

**Cost.** One more notification in each of those cases. A `sendfile` beside a truncation can meet `EINTR` or the padding of the last page for a little longer, until that truncation's alert has been heeded.

**Test.** `kernel_cache/sizes_in_replies.rs`, whose three tests fail every time without the fix. None covers the older reply.

**Attacked.** Another mount shrank and grew a file 11,123 times, beside loops of `fchown`, `fchmod`, `futimens`, `stat` and `sendfile`, under an ordinary daemon and one in a container.
After each `fsync`, one of `lseek`, `fstat` and `sendfile` was checked. None gave an old size, zeros or an error.
