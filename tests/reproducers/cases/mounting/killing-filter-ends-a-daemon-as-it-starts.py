"""A daemon starts under a seccomp filter that kills for `open_by_handle_at`, as systemd's `SystemCallFilter=` does by default."""
from rig import WITHOUT_BREAKPOINTS


def run(rig):
    rig.start(latency="2")
    source = WITHOUT_BREAKPOINTS.replace("SYS_perf_event_open", "ALSO").replace("SECCOMP_RET_ERRNO | EPERM", "SECCOMP_RET_KILL_PROCESS")
    confine = rig.compile(source, "-DALSO=SYS_open_by_handle_at")
    for name, prefix in {"root": [], "limited": ["setpriv", "--bounding-set=-dac_read_search"]}.items():
        try:
            path = rig.mount(name, prefix=[*prefix, confine]) / name
        except RuntimeError as error:
            rig.expect(False, str(error).splitlines()[0])
            continue
        path.write_text("saved")
        assert path.read_text() == "saved"
