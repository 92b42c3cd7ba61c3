//! Comparing volumes that have an ancestor in common.

use crate::{FORK, SIBLING, VOLUME, new_testbed, session, tarn};

/// The same steps in two siblings give the same inode numbers, chunk ids, versions and names of runs.
#[test]
fn a_diff_of_siblings_goes_by_content_and_not_by_numbers() {
    let testbed = new_testbed(&[]);
    session(&testbed, VOLUME, "mkdir src; echo old | tee src/{edited,same,kept} >/dev/null");
    tarn(&testbed, &["snapshot", VOLUME, "start"]);
    for (url, word) in [(FORK, "one"), (SIBLING, "two")] {
        tarn(&testbed, &["fork", VOLUME, url]);
        let script = format!(
            "mkdir new; echo {word} | tee new/file src/edited >/dev/null; echo x | tee new/twin src/same >/dev/null
            ln -s {word} link; touch -h -d @5 new/* src/edited link"
        );
        session(&testbed, url, &script);
    }
    let between_siblings = "M\tlink\nM\tnew/file\nM\tsrc/edited\n";
    assert_eq!(tarn(&testbed, &["diff", FORK, SIBLING]), between_siblings);
    session(&testbed, VOLUME, "rm src/kept; echo x > src/same");
    let grandchild = "s3://bucket/merged-grandchild";
    tarn(&testbed, &["fork", FORK, grandchild]);
    for url in [VOLUME, FORK, SIBLING] {
        tarn(&testbed, &["gc", url]);
    }
    assert_eq!(tarn(&testbed, &["diff", grandchild, SIBLING]), between_siblings);
    assert_eq!(tarn(&testbed, &["diff", grandchild, FORK]), "");
    let added = "A\tlink\nA\tnew/\nA\tnew/file\nA\tnew/twin\nM\tsrc/edited\n";
    assert_eq!(tarn(&testbed, &["diff", VOLUME, grandchild]), format!("{added}A\tsrc/kept\n"));
    let (start, now) = (format!("{VOLUME}@start"), format!("{SIBLING}@now"));
    assert_eq!(tarn(&testbed, &["diff", &start, &now]), format!("{added}M\tsrc/same\n"));

    tarn(&testbed, &["create", "s3://bucket/stranger"]);
    tarn(&testbed, &["detach", SIBLING]);
    for (other, status, words) in [
        ("s3://bucket/stranger", 1, "no ancestor in common"),
        (SIBLING, 1, "no ancestor in common"),
        ("s3://bucket/nothing", 3, "s3://bucket/nothing: "),
    ] {
        let output = testbed.tarn().args(["diff", VOLUME, other]).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(status) && said.contains(words), "{said}");
    }
}
