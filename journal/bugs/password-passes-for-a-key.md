# A password passed for a key

**Found by** an independent tester.

**How it showed.** `tarn create` took a phrase of 32 bytes with one letter beyond ASCII, or one of 43 letters and hyphens. It was in no release.

**Cause.** Only ASCII counted as text, spaces were dropped, and any 43 letters are base64.

**Fix.** Printable UTF-8 is text. Base64 with a space in it, or with only one case of letter after its first, is refused. A phrase that is made to look like base64 still passes, since no test can tell it from a key.

**Test.** `anything_else_is_named_for_what_it_is`.
