# An import silently left out a file that was moved meanwhile (open)

**Found by** a tester of the operator's tools.

**How it showed.** A file was moved from a directory that `tarn create --from` had yet to list into one that it had listed. The command succeeded, and the volume had the file under neither name.
Likewise, a file that was empty when the walk saw it, and was written before the command ended, was imported empty, with no error.

**Cause.** `Walk` lists each directory once and never looks at it again. Only the files whose bytes are read have their change times compared.

**Test.** `import-misses-a-moved-file`, which is expected to fail.
