# overlayfs went through a directory that another mount had moved

**Found by** the first hunt, at ae38934.

**How it showed.** With Tarn as a lower layer, a file could be opened by its old path for about 20 ms after its directory had been moved and that synced.

**Cause.** overlayfs checks permissions on its upper directory. So it used the lower layer's [cached name](../cached-names.md) without the GETATTR that guards it.

**Fix.** A mount caches no more names below a directory that has become a layer (`fuse/src/cached_names.rs`). It knows that from a STATFS within `mount` or `fsconfig`, or from a request for one of overlayfs's own extended attributes.
The old path then gives `ESTALE`, as overlayfs has it for any name that a layer disowns. It would instead follow [a node that the kernel has moved](dot-dot-is-old-parent.md), so a layer's are not given their new names.

**Cost.** Such a tree loses what cached names gained, up to a third of the time of `git status`, until the kernel evicts it. Its locks and watches stay behind when another mount moves a directory, though `..` is right. [Only root and its owner](overlay-leaves-others-locks-behind.md) can bring that about.

**Why no fix is possible** for new names. When a lookup finds nothing in any layer, `ovl_lookup` keeps a negative entry that refers to no layer's, so there is nothing that it could revalidate.
Later calls are answered from that entry. No request for the name reaches Tarn, and a FUSE notification drops only Tarn's own entries (`overlay-hides-a-new-name`).

**Test.** `overlay-goes-through-a-moved-directory`.

**Attacked.** One `getxattr` by any user made the whole mount a layer, which is [mended](overlay-leaves-others-locks-behind.md). The argument for new names was checked against the kernel's source, and holds:
`ovl_dentry_init_flags` gives an entry `DCACHE_OP_REVALIDATE` only from the layers' entries that it refers to, and a negative one has none.
