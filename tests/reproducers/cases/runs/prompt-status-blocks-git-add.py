"""A prompt's `git status` holds index.lock while it looks for untracked files, and any `git add` fails meanwhile.

In a run it must not list the tree, even after a `git add` on another mount. Both are at one path, as on two machines.
It does, since a run turns on neither the hook nor the untracked cache, with which git gave wrong answers.
"""
import json
import subprocess

DIRECTORIES = 200
FILL = f"git init -q; for n in $(seq {DIRECTORIES}); do mkdir d$n; echo $n >d$n/file; done; sleep 1; git add .; git status -s"


def run(rig):
    rig.start()
    editor, prompt, place = rig.mount("a"), rig.mount("b"), rig.home / "workspace"
    place.mkdir()

    def in_run(mount, script):
        enter = 'mount --bind "$1" "$2"; cd "$2"; exec "$0" run . -- sh -ec "$3"'
        words = ["unshare", "--mount", "sh", "-ec", enter, rig.binary, mount, place, script]
        return subprocess.run(words, stdin=subprocess.DEVNULL, capture_output=True, text=True, check=True)

    in_run(editor, FILL)
    for number in range(1, 6):
        in_run(editor, f"echo new >d{number}/added; echo new >d{number}/untracked; git add d{number}/added")
        status = in_run(prompt, "GIT_TRACE2_EVENT=2 GIT_TRACE2_EVENT_NESTING=9 git status -s")
        rig.expect({f"A  d{number}/added", f"?? d{number}/untracked"} <= set(status.stdout.splitlines()), "the status missed a change")
        events = map(json.loads, status.stderr.splitlines())
        [listed] = [int(event["value"]) for event in events if event.get("key") == "directories-visited"]
        rig.expect(listed <= 1 + number, f"git listed {listed} of {DIRECTORIES} directories while it held index.lock")
