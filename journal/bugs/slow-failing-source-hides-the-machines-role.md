# A source that is slow to fail hides the machine's role

**Found by** a tester of the fixes to the operator's tools. It is a regression, from [b4d7ecf5](failed-renewal-takes-the-machines-keys.md).

**How it showed.** A profile's `credential_process` failed after 17 s, on a machine whose role could use the volume. `tarn status` said after 23 s that the store was not answering.
On 9335c3d8 it succeeded after 17 s. With a process that fails after 8 s it still succeeds, but takes 16 s.

**Cause.** `Sources::ask` asks the chosen sources, and then the whole chain, which begins with them again.

**Fix.** If the chosen sources give nothing, only the machine's role is asked next. The whole chain is asked only after an error, which is what a profile gives if it assumes its role with the machine's keys.

**Cost.** None.

**Test.** Its case demanded a fallback that [was a hole](failed-renewal-takes-the-containers-role.md), and gave way to `failing-source-takes-the-machines-role`.

**Attacked.** With the machine's role alone, that role disabled, a missing profile, a process that fails at once, and profiles whose role cannot be assumed. Each ends as on 9335c3d8, and the last do not fall back on the machine's keys. No role was assumed successfully, for want of an STS.

**Since then.** That fallback was itself [a hole](failed-renewal-takes-the-containers-role.md). It is gone, and `failing-source-takes-the-machines-role` has replaced this test.
