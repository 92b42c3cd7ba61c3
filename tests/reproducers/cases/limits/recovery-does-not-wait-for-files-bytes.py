"""A mount after a crash reads only the starts of the lanes' segments before it serves."""
import re
import threading

from backlogs import MIB, crash_with_a_backlog

TIMEOUT = 240


def run(rig):
    files, is_mounted = crash_with_a_backlog(rig), threading.Event()

    def hold_files_bytes(method, path, headers, forward):
        end = re.fullmatch(r"bytes=\d+-(\d+)", headers.get("Range", ""))
        if method == "GET" and "/log/" in path.partition("?")[0] and (not end or int(end[1]) > MIB // 4):
            is_mounted.wait()
        return forward()

    try:
        later = rig.mount("later", env=rig.proxy(hold_files_bytes))
    except RuntimeError as error:
        return rig.expect(False, str(error))
    is_mounted.set()
    rig.expect(all((later / name).read_bytes() == content for name, content in files.items()), "a saved file is wrong")
