# `link` failed as two mounts removed other names

[Discarding a reply](link-fails-as-an-unlink-returns.md) keeps the kernel's count right only if the reply shows nothing but the removal that is returning. With another mount's change in it, the kernel
took the new count and then one more off. Such a lookup now shows a link more, and such a `stat` is discarded, so the count can be too high but never too low.

That had been rejected because a high count loses `DELETE_SELF`. But the replay now [corrects the count](earlier-name-keeps-delete-self-back.md) of any watched file that outlasts its last name.
Our first version still failed within a second: a removal was not recorded as returning if its lease had already gone to the other mount.
