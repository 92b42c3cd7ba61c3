# A backslash in an Azure volume's name emptied its listings

**Found by** an independent hunt through e47d27c6.

**How it showed.** A fork lacked a file that had been fsynced, no snapshot was listed, and `tarn destroy` deleted nothing.

**Cause.** Azure stores a backslash as a slash, so no listed name had the volume's prefix.

**Fix.** It is a refusal: no `az://` URL may have one. The same goes for a part that ends in a dot, which Azure advises against, and for U+FFFE and U+FFFF, which it lists encoded. Those were not tried on Azure. `names_that_azure_would_change_are_refused_there` checks them all.

**Test.** `connectors/backslash-in-an-azure-volumes-name-empties-its-listings`.
