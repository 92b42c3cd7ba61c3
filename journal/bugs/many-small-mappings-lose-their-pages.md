# A hundred small mappings lost their pages again and again

**Found by** a reviewer who was trying to break earlier fixes, and first recorded in ccd48835.

**How it showed.** A program mapped 110 files of 1 MiB for writing, and touched them at random. It managed 18,000 touches in 10 s, where it had managed 5 million.

**Cause.** All pages were [dropped to make room](huge-mapping-overwrites-other-mounts-bytes.md) once the twins took 88 MiB. That was meant to take 1.5 GiB of pages, most of them hashed. But each
file's first 256 twins are copies, so 88 MiB of small files did it too.

**Fix.** Copies and hashes each have their own room, and only the hashes' decides. So copies can no longer leave a page without any twin, either.

**Cost.** Twins can take 160 MiB, where they took 128.

**Test.** `many-small-mappings-lose-their-pages`.

**Attacked.** 200 mappings of 1 MiB were stored to while another mount wrote to their files. No byte was lost silently. Beyond the room for copies, a page that both had changed gave `EIO`, as documented.
