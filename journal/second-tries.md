# Is this call in its second try?

**The problem.** The kernel starts a call again after `ESTALE`, but only once, and no request says which try it belongs to. A review of the design found five records that each guessed, and none knew of the others' refusals.

| Record | Kept for | Ended | Wrong when |
| --- | --- | --- | --- |
| `SecondTries` | A thread, at every `ESTALE` | At its next RENAME | Any earlier call had been turned back. A rename then waited under the kernel's locks. |
| `TurnedBack` | A thread's registers and path | After 2 s | [A loop repeated both](bugs/repeated-open-leaves-no-getcwd-behind.md). |
| `rivals::Restarts` | A directory | After 2 s | Another thread came. It was given a guard, of which there are few. |
| `Trail::refusal` | A thread and a name | At a later lookup | Another rule had used the call's turn. |
| `OpenFiles::restarted` | A thread | At its next CREATE, or a lookup of a file | The same. |

**The decision.** `fuse/src/second_tries.rs` is the one record. The dispatcher writes it before any `ESTALE` of a call with a path, with that call's registers and paths. It ends at the first of these:

- the answer to a request after which no call walks a path, such as an OPEN or a RENAME;
- a lookup that follows a GETATTR, once the second try has found a file or a rename's target, or missed a rename's source;
- a question about a call with other registers or paths.

| Option | Why not |
| --- | --- |
| A fact from the kernel | `LOOKUP_REVAL` reaches no request, and `/proc` counts no thread's calls. |
| Registers and paths alone | A loop repeats them. |
| The last request alone | A `chdir`, or a call that the kernel refuses, ends at a GETATTR like any other. |
| End at any lookup that finds nothing | An `open` with `O_CREAT` can look the same name up again. |

**What is left.** Two `chdir` calls with the same registers and path, within 2 s, [still pass for one](bugs/repeated-chdir-leaves-a-descriptors-path-behind.md). The mirror keeps its own two lists of the threads that it has turned back for a late receipt, and a contest its own. The rules that turn a call back because it holds a lock do so in a second try too, since it would otherwise wait for ever.

**The cost** is a look at the caller for each `ESTALE`, and one more for each question about a thread that has a record. Any other request makes one lookup in a map. It was not timed.

**What we guessed wrong.** We expected this to mend [rival moves](bugs/rival-moves-give-estale.md) and [the directory that a restart left stuck](bugs/restart-leaves-a-directory-that-cannot-be-moved.md). Both were the kernel's own `ESTALE`, from a wrong record of places.
We also tried to show a rename that is turned back both for a stalled writer and for a moved directory. The second needs `RENAME_NOREPLACE`, and such a rename did its waiting under the locks.
