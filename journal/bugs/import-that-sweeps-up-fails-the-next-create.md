# An import that swept up failed the next create

**Found by** a tester of the operator's tools.

**How it showed.** A `tarn create` said that its volume had been destroyed, though the only `tarn destroy` had ended before it began.

**Cause.** [An import that was destroyed](destroyed-url-keeps-what-its-import-sent.md) replaces the marker as it deletes what it has sent since. The next create had read the old marker, and its claim lost.

**Fix.** A create whose claim loses checks again that the URL is vacant. If the sweep is still going on, it says that instead.

**Test.** `import-that-sweeps-up-fails-the-next-create`.
