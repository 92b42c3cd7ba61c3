# A gateway's clock lets `tarn destroy` delete a mounted volume (open)

**Found by** a tester of the clients and connectors.

**How it showed.** A proxy before the store gave replies its own `Date`, as reverse proxies do, and its clock was 90 s ahead. `tarn destroy` deleted a volume that was mounted and had just been written to. `tarn move-log` got past its check for mounts too, and was stopped only by commits that were not yet checkpointed.

**Cause.** `transport.rs` takes `Date` less `Last-Modified` for an object's age, though two machines may have set them. `is_abandoned` believes an age of 60 s without watching the head or calling its members. The pins of mounted snapshots, and unfinished forks, are judged in the same way.

**Test.** `gateways-clock-destroys-a-mounted-volume`, which is expected to fail.
