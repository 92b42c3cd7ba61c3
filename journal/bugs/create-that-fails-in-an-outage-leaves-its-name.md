# A create that fails in an outage leaves its name

**Found by** a tester of the last leads, at 5a015242.

**How it showed.** Programs were creating files as the store went down. Each got `EIO` after 40 s, and about one in ten of those files existed afterwards, empty.

**Cause.** `create` (`fuse/src/adapter/handles.rs`) makes the name and then opens it, in two steps. If the read lease ends between them, the second waits and fails, and nothing takes the first back.

**Fix.** The transaction that makes the name also takes the handle's stake, so the open that follows needs no lease. It still tries to read the attributes again, for another mount's first write, and goes by the new ones if it cannot.

That was half of it, though the case held on its first run. The kernel then checks the new file's permissions, with a GETATTR that failed in the same way. If that one request fails, it is now answered with what the CREATE showed, and the kernel is told to keep none of it.

**Test.** `create-that-fails-in-an-outage-leaves-its-name`. It is a race. Four outages or cuts, each amid 100 saves in Vim's manner, lost no file.
