#!/usr/bin/env bash
# Installs Tarn as docs/installing.md says, in a virtual machine with a minimal Debian, and tries the
# systemd unit, fstab, an automount, an ordinary user's mount and a reboot. Needs root, but no KVM.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/require.sh

require mmdebstrap:mmdebstrap qemu-system-x86_64:qemu-system-x86 /usr/sbin/mke2fs:e2fsprogs
cargo build --locked
scratch=$(mktemp -d)
trap 'rm -rf --one-file-system "$scratch"' EXIT
root=$scratch/root

mmdebstrap --quiet --variant=apt --include=systemd-sysv,udev,fuse3,ca-certificates,linux-image-cloud-amd64 \
    bookworm "$root"
install -D --strip target/debug/tarn "$root/tarn/target/release/tarn"
package=$(packaging/deb.sh target/debug/tarn)
mv "$package" "$root/tarn/target"
cp scripts/boot/guest.sh "$root/tarn"
sed -n '/^## Installing/,/^```$/p' docs/installing.md | sed '1,/^```sh/d;$d' >"$root/tarn/install.sh"
cp scripts/boot/*.service "$root/etc/systemd/system"
systemctl --quiet --root "$root" enable store.service guest.service
systemctl --quiet --root "$root" mask serial-getty@ttyS0.service
mke2fs -q -t ext4 -d "$root" "$scratch/disk" 1500M

timeout 15m qemu-system-x86_64 -cpu max -smp 2 -m 1500 -nic none -display none \
    -serial "file:$scratch/console" -drive "file=$scratch/disk,if=virtio,format=raw" \
    -kernel "$root"/boot/vmlinuz* -initrd "$root"/boot/initrd* \
    -append "root=/dev/vda rw console=ttyS0 quiet systemd.show_status=0" || true
grep -a '^Everything was there after the reboot' "$scratch/console" || { cat "$scratch/console" && false; }
