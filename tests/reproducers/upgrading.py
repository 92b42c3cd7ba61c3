"""For `run --upgrades`: upgrades a case's daemons before each line of its `run`, the first time that line is reached.

Nothing is upgraded while a fault stands, since the upgrade would be refused, and would take the fault's time. A refusal ends the upgrades.
"""
import os
import subprocess
import sys
from pathlib import Path

from rig import Rig

# A child of the case's own process would close its descriptors, and so end up in its scene.
UPGRADER = 'while read -r point; do timeout 30 "$0" upgrade "$point" >&2; echo $?; done'


class UpgradingRig(Rig):
    def __init__(self, binary, home):
        super().__init__(binary, home)
        self.own_binary, self.process, self.daemons, self.faults, self.lines = self.binary, os.getpid(), set(), set(), set()
        self.upgrader = subprocess.Popen(["sh", "-c", UPGRADER, binary], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0, env=self.env)

    def perform(self, run):
        def before_line(frame, event, _):
            if event == "line" and frame.f_lineno not in self.lines and os.getpid() == self.process:
                self.lines.add(frame.f_lineno)
                self.upgrade_all(frame.f_lineno)
            return before_line

        sys.settrace(lambda frame, *_: before_line if frame.f_code is run.__code__ else None)
        run(self)

    def upgrade_all(self, line):
        for name in sorted(self.daemons & self.pids.keys()):
            if self.faults or any(map(self.is_stopped, self.pids)):
                return
            if self.alive(name):
                print(f"Before line {line}:", flush=True)
                self.upgrader.stdin.write(f"{self.home / name}\n".encode())
                if int(self.upgrader.stdout.readline()):
                    self.faults.add("refusal")
                else:
                    self.pids[name] = int(Path(f"{self.home / name}.pid").read_text())

    def mount(self, name, *flags, **more):
        point = super().mount(name, *flags, **more)
        (self.daemons.add if self.binary == self.own_binary else self.daemons.discard)(name)
        return point

    def control(self, endpoint=None, **settings):
        if "down" in settings:
            (self.faults.add if settings["down"] else self.faults.discard)(("outage", endpoint))
        return super().control(endpoint, **settings)

    def cut(self, name, *which, **more):
        self.faults.add(("cut", name))
        super().cut(name, *which, **more)

    def heal(self, name):
        super().heal(name)
        self.faults.discard(("cut", name))
