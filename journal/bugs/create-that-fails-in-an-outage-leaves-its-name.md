# A create that fails in an outage leaves its name (open)

**Found by** a tester of the last leads, at 5a015242.

**How it showed.** Programs were creating files as the store went down. Each got `EIO` after 40 s, and about one in ten of those files existed afterwards, empty.

**Cause.** `create` (`fuse/src/adapter/handles.rs`) makes the name and then opens it, in two steps. If the read lease ends between them, the second waits and fails, and nothing takes the first back.

**Test.** `create-that-fails-in-an-outage-leaves-its-name`, which is expected to fail. It is a race. Four outages or cuts, each amid 100 saves in Vim's manner, lost no file.
