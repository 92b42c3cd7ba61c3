# A program with no C library could not start in a run

**Found by** trying real tools in a run. conda-forge's git-lfs and OpenTofu use the dynamic loader, and no C library.

**Cause.** The preloaded library names no other, so that any glibc can load it, and takes eight symbols from whoever has them. With nobody to give them, the loader gave up, and the status was 127.

**Fix.** All eight are weak, and the code that runs at load returns if they are missing. Nothing else can run, since such a program calls no function of the C library.

**Test.** `program-without-libc-cannot-start-in-a-run`.
