"""An heir joins by a new link, which is no sign that the steward's links are breaking."""
import time


def run(rig):
    rig.start()
    rig.mount("steward")
    others = [rig.mount(name) for name in "abc"]
    time.sleep(2)
    for mount in others * 4:
        rig.tarn("upgrade", mount, check=True)
        (mount / "file").write_text("text")
    rig.expect("stands aside" not in rig.log("steward"), "the steward took itself for unfit")
