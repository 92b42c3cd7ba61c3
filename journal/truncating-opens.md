# When does an `open` with `O_TRUNC` empty its file?

**Only once the kernel has granted the open.** Tarn does without `FUSE_ATOMIC_O_TRUNC`, and stages the truncation that follows on the handle that was just opened.

## The problem

With that feature, the OPEN carries `O_TRUNC`, and the daemon empties the file. But the kernel asks Landlock, and looks for a running program, only afterwards, in `handle_truncate`.
It sends nothing to say that it has granted the open. Testers lost data to refused opens in seven ways.

## What was tried

| Attempt | Why it failed |
| --- | --- |
| A RELEASE that no FLUSH came before [takes the truncation back](bugs/refused-open-empties-the-file.md). | [Two such opens](bugs/two-refused-opens-empty-the-file.md) shared one truncation. It had also replaced other handles' writes. |
| The OPEN [first commits those writes](bugs/refused-open-empties-a-file-with-unsaved-writes.md). | [Half a rewrite](bugs/refused-open-empties-a-file-that-is-being-rewritten.md) must not be committed. It also added a commit that no program had asked for. |
| Other handles' calls wait for the releases ahead of them. | [A write](bugs/refused-open-empties-a-busy-log.md) can come before the RELEASE is queued. |
| Keep the feature, and stage the truncation at the handle's first use. This was only reasoned about. | `fuse_open` cuts the kernel's pages off by itself, [with their stores](bugs/refused-open-drops-stores-to-a-mapping.md). |

All of those were deleted. That was wrong for the commit of earlier writes, which also [kept their handles from publishing the rewrite](bugs/earlier-writers-close-publishes-a-rewrite-empty.md). It is back, but only for an open that has been granted.

## The choice

Without the feature, the kernel sends a plain OPEN, makes its checks, and sends a SETATTR. That names no handle, and so looks like a `truncate`, which is committed at once. Other mounts would see every rewrite as empty, which is why the feature was used.

Reading the call from `/proc` would fail for a daemon that may not trace. But the requests themselves differ. `truncate` checks permissions just before its SETATTR, and since the kernel may cache no attribute, that is a GETATTR from the same thread.
An `open` makes that check before its OPEN. So a truncation is an open's exactly if its thread has opened the file for writing since its last GETATTR of it. That fact is recorded for an heir.

- **A CREATE** still carries the flag, and can find that another mount has just made the file. If that has bytes, the answer is `ESTALE`, and the kernel starts again with a LOOKUP. It does so only once, so a second such race in one call empties the file at once.
  A first version forgot the restart at the next OPEN. Landlock refuses before that is sent, and 109 of 500 files were emptied. It is now forgotten at the GETATTR.
- **`O_RDONLY | O_TRUNC`** can begin no rewrite, and is committed at once, as `truncate` is.
- **A mount that f13bc70f made** keeps the feature through `tarn upgrade`, since a connection's features are fixed. A refused open empties its file there, as under that release, until it is mounted again.
- **f13bc70f cannot serve a connection without the feature**, since it would publish every rewrite as empty. So the trial of an upgrade refuses it for a mount that a later release made.

## The cost

Each such open takes one more request, and holds the file's lock while it waits for the write token. Each `stat` of a file makes two more lookups in memory. None of this was measured.
