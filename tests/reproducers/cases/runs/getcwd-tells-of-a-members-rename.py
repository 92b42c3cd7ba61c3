"""A member closes a file and then renames a directory. An outsider who works in that directory must not get its new name before the close is durable."""
from leaks import expect_held


def run(rig):
    rig.start()
    rig.mount("a")
    expect_held(rig, "getcwd", inside="os.mkdir('building')", outside="os.chdir('building')", tell="os.rename('building', 'done')",
                learn="until(lambda: os.getcwd().endswith('done'))")
