# A gateway's clock lets `tarn destroy` delete a mounted volume

**Found by** a tester of the clients and connectors.

**How it showed.** A proxy before the store gave replies its own `Date`, as reverse proxies do, and its clock was 90 s ahead. `tarn destroy` deleted a volume that was mounted and had just been written to. `tarn move-log` got past its check for mounts too, and was stopped only by commits that were not yet checkpointed.

**Cause.** `transport.rs` takes `Date` less `Last-Modified` for an object's age, though two machines may have set them. `is_abandoned` believes an age of 60 s without watching the head or calling its members. The pins of mounted snapshots, and unfinished forks, are judged in the same way.

**Fix.** The head, or the pin, is [watched for a lease](destroy-after-an-outage-takes-a-mounted-volume.md) before its age is believed. A pin is rewritten with the same bytes, so there the sign of life is that its age falls.

**Cost.** As there.

**Test.** `gateways-clock-destroys-a-mounted-volume`, `gateways-clock-destroys-a-stalled-mounts-volume`, `gateways-clock-undoes-a-fork` and `gateways-clock-unpins-a-mounted-snapshot`.

**Attacked.** All four cases with a gateway's clock fail on 0c457dc2 and hold at 36ff6e0c. A snapshot that ae38934 or 71999aae had mounted stayed readable when this build deleted it and destroyed its volume.
