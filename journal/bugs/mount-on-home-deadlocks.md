# A mount on `$HOME` waited for itself

**Found by** the first hunt, at ae38934.

**How it showed.** With the keys in variables, mounting a volume on the home directory never returned if the volume had a fast log. A fork of
a volume in another bucket mounted, and never answered.

**Cause.** The clients for the log and for the other bucket are made after the mount is attached. Each read `~/.aws/config`, and any CA bundle, which
by then meant asking the daemon itself.

**Fix.** The profile and the bundle are read once, before mounting, and every later client is made from what they held (`S3Config::with_files_read`).
Files from which keys are renewed must be read again, and are still refused if the mount would hide them.

**Cost.** Every command reads the profile twice, once for a fast log that the volume may not have.

**Test.** `mount-on-home-deadlocks`.

**Attacked.** A volume with a fast log still mounted over the file that `SSL_CERT_FILE` named. The stores were reached by plain HTTP.
