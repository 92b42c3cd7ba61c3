"""The caller of a run still has all the input that no member has read, and a long input comes whole."""
import hashlib
import random
import subprocess


def run(rig):
    rig.start(latency="5")
    here = rig.mount("a")
    data = random.Random(1).randbytes(8 << 20)

    def output(script, given):
        return subprocess.run(["sh", "-ec", script.replace("RUN", f"{rig.binary} run {here} --")], input=given, stdout=subprocess.PIPE, timeout=60, check=True).stdout

    for script, given, expected in [
        ('while read line; do RUN echo "$line"; done', b"1\n2\n3\n", b"1\n2\n3\n"),
        ("RUN sh -c 'read one; echo in $one'; RUN sh -c 'read one; echo in $one; exec 0<&-; sleep 0.1'; cat", b"1\n2\n3\n", b"in 1\nin 2\n3\n"),
        ("RUN dd bs=100001 count=1 iflag=fullblock status=none; cat", data, data),
        ("RUN sha256sum /dev/stdin", data, f"{hashlib.sha256(data).hexdigest()}  /dev/stdin\n".encode()),
        ("RUN sh -c 'read one; read two <&3; echo $one $two' 3<&0; cat", b"1\n2\n3\n", b"1 2\n3\n"),
        ("dd bs=777 status=none | RUN dd bs=1000 status=none", data, data),
        ("python3 -c 'import fcntl, shutil, sys; fcntl.fcntl(1, 1031, 4096); shutil.copyfileobj(sys.stdin.buffer, sys.stdout.buffer)' | (sleep 0.5; RUN cat)", data, data),
        (f"mkfifo {rig.home}/begun; (cat {rig.home}/begun; python3 -c 'import fcntl, shutil; fcntl.fcntl(1, 1031, 4096); shutil.copyfileobj(open(0, \"rb\"), open(1, \"wb\", 0))') | RUN sh -c ': > {rig.home}/begun; cat'", data, data),
        ("python3 -c 'import fcntl, shutil, sys; fcntl.fcntl(1, 1031, 1 << 20); shutil.copyfileobj(sys.stdin.buffer, sys.stdout.buffer)' | RUN cat", data, data),
        ("(sleep 0.5; echo late) | RUN sh -c '(sleep 1; cat <&3) &' 3<&0", b"", b"late\n"),
        ("yes | RUN head -1", b"", b"y\n"),
        ("RUN cat", b"", b""),
    ]:
        found = output(script, given)
        rig.expect(found == expected, f"`{script}` gave {len(found)} bytes: {found[:40]}")
    # No keeper is left.
    rig.tarn("umount", here, check=True)
