# An earlier volume's point cannot be named

**Found by** a tester of the operator's tools.

**How it showed.** `tarn history` listed one point for an unconverted volume of a8b8603e, but neither that time nor `now` could be exported.

**Cause.** Such a head has no time, so its point was dated at each reading, which is after the command has parsed its own time.

**Fix.** Any time since the head was written names that point. The store tells the head's age, to a second.

**Cost.** None.

**Not chosen.** Letting any past time name it. `@yesterday` would then give today's files.

**Test.** `earlier-volumes-point-cannot-be-named`, which needs that release's build.
