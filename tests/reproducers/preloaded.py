"""Runs a program with and without the preloaded library."""
import subprocess


def expect_no_difference(rig, mount, *command, prefix=()):
    def outcome(*launcher):
        done = subprocess.run([*prefix, *launcher, *command], cwd=mount, capture_output=True, text=True, timeout=60, check=False)
        return done.returncode, done.stdout[-200:], done.stderr[-200:]

    plain = outcome()
    assert plain[0] == 0, plain
    for launcher in "preload", "run":
        preloaded = outcome(rig.binary, launcher, ".", "--")
        rig.expect(preloaded == plain, f"under tarn {launcher} it gave {preloaded}, and otherwise {plain}")
