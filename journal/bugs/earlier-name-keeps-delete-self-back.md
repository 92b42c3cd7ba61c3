# A name that another mount had removed kept `DELETE_SELF` back

The kernel raises that event as it drops the last name that it has for a dead file. The replay [evicted old names](cached-name-keeps-delete-self-back.md) once, and only for watches that it knew at the removal.

A newly found watch is now checked against the table of names. And a dead, watched file that the kernel keeps is evicted again twice a second until it goes, since the close of a descriptor with `O_PATH` sends
no request. After half a second its count of links is corrected too, which raises one more `ATTRIB`. To look up every name that a file has lost would have needed those names, which are kept only before Linux 6.18.
