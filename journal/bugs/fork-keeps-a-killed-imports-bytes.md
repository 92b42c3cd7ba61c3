# A fork keeps a killed import's bytes

**Found by** a tester of the operator's tools. **A fix caused it:** the one that keeps a stalled cleanup from deleting a detached fork's copies.

**How it showed.** A fork was made at the URL of a killed `tarn create --from`. `tarn gc` left the import's objects, every purge failed, and after a detach so did `tarn destroy`'s count.

**Cause.** The import's objects are of epoch 0, so their names pass for an ancestor's. Cleanup dropped such names, and a detached fork sent their deletion to its adopted copies alone.

**Fix.** Cleanup deletes such a name under the fork's own prefix, by a key that is never sent on to a copy. A detached fork deletes in both places. Nothing reads an object of such a name under the fork's own prefix, and no later volume reuses a name.

**Rejected.** Refusing the URL would miss an import that is still sending, and the forks that exist.

**Cost.** A fork's cleanup names inherited objects in its requests to delete, as f13bc70f did. A detached fork's can take two requests in place of one.

**Test.** `fork-keeps-a-killed-imports-bytes`.
