# A direct read into a mapping is lost if its file is mapped again meanwhile (open)

**Found by** a developer who was working on related bugs, and first recorded in 7af63542.

**How it showed.** A `read` from one mount had a mapping of a file on another for its buffer. That file was mapped a second time during the call, and never got the bytes.

**Cause.** The read pins the pages, and [the kernel drops them](read-into-mapping-lost.md).

**Why no fix is possible.** `fuse_file_mmap` (`fs/fuse/file.c`) calls `invalidate_inode_pages2` for every direct handle, shared or private, and sends no request, and that takes pinned pages out of the file too.
When the read ends, its pages belong to no file, so marking them dirty does nothing. The target's daemon gets the same requests as if the program had only touched those pages. It
never has the bytes, and cannot even tell that any are missing. What else was weighed:

- *Handles that are not direct* would avoid that drop. But `read` would then use the kernel's pages, and could [return zeros that nobody wrote](../telling-the-kernel.md). And each commit on another mount would still drop them.
- *The source's daemon could write to the buffer itself*, just before it answers. That needs a look at the caller's mappings for every read, at 0.7 ms, since it cannot know what
  other mounts have mapped. A drop between that write and the kernel's own is harmless, but it helps only where the source is on Tarn too, and not for `O_DIRECT` from a disk.

Reads from the same mount [are saved](read-into-mapping-lost.md).

**Test.** `direct-read-into-mapping-lost`, which is expected to fail.
