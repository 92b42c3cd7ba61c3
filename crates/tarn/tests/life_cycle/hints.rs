//! The resume hint, which a volume keeps from one stay to the next.

use tarn_testbed::Testbed;

use crate::TARN;

#[test]
fn reads_reach_the_hint_though_their_steward_leaves_first() {
    let testbed = Testbed::with_volume(TARN);
    let writer = testbed.mount();
    writer.run("for n in $(seq 40); do echo $n > $n; done");
    let steward = testbed.start_cold([writer]);
    let successor = testbed.mount();
    let hints = || {
        let store = testbed.scratch().join("store");
        tarn_testbed::run_script(&store, "find . -path '*hint*' -name '*.o' | wc -l")
    };
    assert_eq!(hints(), "0");
    steward.run("cat $(seq 40)");
    steward.unmount();
    successor.unmount();
    assert_eq!(hints(), "1");
}
