#!/usr/bin/env bash
# What the virtual machine of test-boot.sh does, each time that it starts.
# Its kernel is older than Linux 6.18, so every mount needs --best-effort.
set -euxo pipefail

keys=(AWS_ACCESS_KEY_ID=tarn AWS_SECRET_ACCESS_KEY=tarn-secret AWS_ALLOW_HTTP=true
    AWS_ENDPOINT_URL=http://127.0.0.1:9000)
export "${keys[@]}"
volumes=(unit fstab automount agent)

if [[ -e /etc/tarn ]]; then
    tarn list s3://bucket/agent | grep paused
    systemctl start tarn-agent
    TARN_AGENT=/run/tarn-agent/socket tarn mount s3://bucket/agent /mnt/agent --best-effort
    for name in "${volumes[@]}"; do
        timeout 60 sh -c "until [ -d /mnt/$name/never-synced ]; do sleep 1; done"
    done
    echo "Everything was there after the reboot."
    exec systemctl poweroff
fi

bash -eu install.sh
mkdir /etc/tarn /mnt/fstab /mnt/automount /mnt/agent
printf '%s\n' "${keys[@]}" TARN_URL=s3://bucket/unit "TARN_FLAGS=--listen 0.0.0.0:7400 --best-effort" \
    >/etc/tarn/unit.env
for name in "${volumes[@]}"; do tarn create "s3://bucket/$name"; done

systemd-analyze verify tarn@unit.service
systemctl enable --now tarn@unit
echo closed >/mnt/unit/file
systemctl kill --signal KILL tarn@unit
timeout 60 sh -c 'sleep 1; until grep closed /mnt/unit/file; do sleep 1; done'
(cd /mnt/unit && exec sleep 1h) &
systemctl restart tarn@unit
grep closed /mnt/unit/file

options=_netdev,nofail,best-effort,env-file=/etc/tarn/unit.env
cat >>/etc/fstab <<FSTAB
s3://bucket/fstab      /mnt/fstab      tarn  $options  0 0
s3://bucket/automount  /mnt/automount  tarn  $options,x-systemd.automount  0 0
FSTAB
systemctl daemon-reload
systemctl start mnt-fstab.mount mnt-automount.automount
timeout 60 ls /mnt/automount

systemd-analyze verify tarn-agent.service
systemctl enable --now tarn-agent
TARN_AGENT=/run/tarn-agent/socket tarn mount s3://bucket/agent /mnt/agent --best-effort
{ systemctl restart tarn-agent && echo closed; } >/mnt/agent/file
tarn agent list | grep serving
systemctl stop tarn-agent
grep closed /mnt/agent/file
systemctl start tarn-agent

useradd --create-home user
tarn create s3://bucket/user --from /home/user
runuser -u user -- bash -euxc 'cd && mkdir tree
    tarn mount s3://bucket/user tree --best-effort --pid-file pid && echo closed >tree/file && kill -KILL "$(<pid)"
    tarn mount s3://bucket/user tree --best-effort && grep closed tree/file && tarn status tree && tarn umount tree'

for name in "${volumes[@]}"; do
    findmnt --types fuse.tarn,fuseblk.tarn "/mnt/$name"
    mkdir "/mnt/$name/never-synced"
done
systemctl reboot
