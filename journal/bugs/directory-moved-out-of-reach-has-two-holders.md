# A directory that was moved out of the daemon's reach could have two holders

A daemon that [cannot reach](open-directory-moved-out-of-reach-cannot-be-opened.md) a directory's new place can neither move its node there nor guard the second. A caller who could go there then got a second lock, or `ESTALE`.

That takes a caller with more rights than the daemon. Root's mount admits everybody, so root now refuses to mount without `CAP_DAC_READ_SEARCH` or `CAP_DAC_OVERRIDE`. A warning would have left the wrong answer.
Any other mount admits only its owner. That leaves an owner's program which has a supplementary group, or a user namespace's capabilities, that the daemon lacks.
