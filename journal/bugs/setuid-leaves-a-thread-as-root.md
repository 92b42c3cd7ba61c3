# In a run, `setuid` could leave a thread as root

**Found by** a tester of the clients, at f13bc70f.

**How it showed.** Under a quick timer, `seteuid` now and then succeeded while another thread stayed root.

**Cause.** glibc reaches each other thread by `tgkill`, and takes any failure for a thread that has ended. A run stopped that call, so a signal could fail it with `EINTR`.

**Fix.** A `tgkill` of glibc's own signals, 32 and 33, is left to the kernel. That covers `pthread_cancel` too.

**Cost.** None.

**Test.** `setuid-leaves-a-thread-as-root`.
