"""A record that a read has shown keeps its offset when a mount that was cut off in the middle of a close is back.

That close's commit is void, and runs again. If the record was appended before its write, the close succeeds. If it has taken that
write's place during the cut, the close fails, for that file alone. Nor does it cost anything to a mount that has written there and not yet closed.
"""
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

from held_logs import carries_on
from lost_tokens import succeeds

LINE, RECORD = b"a line that is written in place\n", b"a record\n"
CUT = (b"table ip cut { chain i { type filter hook input priority 0; iifname eth0 drop; }; "
       b"chain o { type filter hook output priority 0; oifname eth0 drop; }; }\n")


def append(path):
    with open(path, "ab") as log:
        log.write(RECORD)


def cut(rig, scene, is_steward, is_contested, is_staged=False):
    rig.url = f"s3://b/{scene}"
    rig.tarn("create", rig.url, check=True)
    first, second, reader = (rig.mount(f"{scene}-{name}") for name in "abc")
    writer, appender = (first, second) if is_steward else (second, first)
    # A program that was started later would commit the write, as it closed its copy of the file.
    cutter = subprocess.Popen([*rig.host(writer.name), "sh", "-c", 'read rules; nft "$rules"; echo; read word; nft flush ruleset'],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    (writer / "log").write_bytes(b"")
    file = os.open(writer / "log", os.O_WRONLY)
    os.write(file, LINE)
    if not is_contested:
        append(appender / "log")
        os.pwrite(file, LINE, 0), os.fsync(file)  # This brings the leases back.
        os.pwrite(file, LINE.upper(), 0)
    cutter.stdin.write(CUT), cutter.stdout.readline()
    closing = ThreadPoolExecutor().submit(succeeds, os.close, file)
    os.stat(appender / "log")  # This waits until the writer is suspended.
    if is_staged:
        healthy = os.open(appender / "log", os.O_WRONLY)
        os.write(healthy, RECORD)
    elif is_contested:
        append(appender / "log")
    shown = ((appender if is_staged else reader) / "log").read_bytes()
    cutter.communicate(b"\n")
    is_saved = closing.result()
    rig.expect(not is_staged or succeeds(os.close, healthy), f"{scene}: the healthy mount's close failed")
    final = (reader / "log").read_bytes()
    rig.expect(is_saved != is_contested, f"{scene}: the close {'succeeded' if is_saved else 'failed'}")
    rig.expect(final == (RECORD if is_contested else LINE.upper() + RECORD), f"{scene}: the log is {final}")
    rig.expect(shown.index(RECORD) == final.index(RECORD), f"{scene}: a read showed {shown}, and the log then became {final}")
    rig.expect(carries_on(writer), f"{scene}: the mount lapsed")


def run(rig):
    rig.start(latency="5")
    for role in "member", "steward":
        cut(rig, role, role == "steward", is_contested=False)
        cut(rig, f"contested-{role}", role == "steward", is_contested=True)
        cut(rig, f"staged-{role}", role == "steward", is_contested=True, is_staged=True)
