# A rename below a moved directory gave a false EINVAL

**Found by** a tester who was checking the promises.

**How it showed.** A shell is in `old/project/src` when another mount moves `project` out of `old`. From then on `mv /old .` there fails with "cannot move to a subdirectory of itself", which is untrue.

**Cause.** The kernel looks for a loop among the parents that it has, and refuses without asking. A call had only the directories on its own paths follow their moves, and not those above the place where a relative path begins.

**Fix.** A rename's check of a directory has all the ancestors follow too (`fuse/src/namespace/ancestors.rs`). To learn whether a call is a rename takes a look at `/proc`. So that is done only if the names above cannot be found true at once, and they are checked once in each tenure.

**What is left.** The ancestor does not follow while another program keeps one of its parents locked for the whole of the call.

**Cost.** A look at the tenure in each GETATTR of a directory, and at one name for each directory in each tenure. While a run has changes that are not durable there is no tenure, and each such GETATTR reads `/proc`.

**Test.** `rename-below-a-moved-directory-gives-einval`.
