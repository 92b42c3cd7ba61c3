"""An outsider learns nothing of a run's change, though both have just used the same names."""
from leaks import expect_held

PREPARE = "os.mkdir('d'); [open(name, 'w').close() for name in ('old', 'd/old')]; os.fsync(os.open('.', 0))"
WARM = "[os.path.exists(name) for name in ('.', 'old', 'new', 'd', 'd/old', 'd/new') * 3]"
HAS_NAME = "until(lambda: succeeds(os.open, '{}', os.O_PATH))"
SCENES = {
    "a new name": ("os.mkdir('new')", HAS_NAME.format("new")),
    "a removal": ("os.unlink('old')", "until(lambda: not succeeds(os.open, 'old', os.O_PATH))"),
    "a renamed file": ("os.rename('d/old', 'new')", "until(lambda: os.access('new', os.F_OK))"),
    "a renamed directory": ("os.rename('d', 'new')", "until(lambda: os.access('new/old', os.F_OK))"),
    "a name that a rename has carried": ("os.rename('d/old', 'new')", HAS_NAME.format("new")),
    "a listing": ("os.listdir('d'); os.mkdir('d/new'); os.listdir('d')", "until(lambda: 'new' in os.listdir('d'))"),
    "a page": ("open('old', 'w').write('work'); open('old').read()", "until(lambda: open('old').read())"),
    "a mode": ("os.chmod('old', 0o700)", "until(lambda: os.access('old', os.X_OK))"),
    "a size": ("open('old', 'w').write('work')", "until(lambda: os.stat('old').st_size)"),
    "a count of links": ("os.mkdir('d/new')", "until(lambda: os.stat('d').st_nlink == 3)"),
}


def run(rig):
    rig.start()
    rig.mount("a")
    for name, (tell, learn) in SCENES.items():
        expect_held(rig, name, f"{WARM}; {tell}; {WARM}", learn, inside=PREPARE, outside=WARM)
