//! The library disturbs no program.

use crate::{AS_NOBODY, shell, testbed};

#[test]
fn plain_static_sanitized_and_set_uid_programs_work_and_print_nothing() {
    let testbed = &testbed();
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/table/awkward.c");
    let script = format!(
        "mkdir d; echo 1 >d/file
         for flags in -static -fsanitize=address -O2; do
             cc $flags -pthread -fexceptions {source} -o $local/program
             tarn preload . -- $local/program
         done
         chmod 4755 $local/program
         tarn preload . -- {AS_NOBODY} $local/program"
    );
    assert_eq!(testbed.mount().run(&shell(testbed, &script)), "");
}

#[test]
fn another_preloaded_library_sees_every_call_whichever_comes_first() {
    let testbed = &testbed();
    let script = r#"
        echo 'int access() { return 0; }' | cc -shared -x c - -o $local/other.so
        echo 'int access(); int main() { return access("absent", 0); }' | cc -std=c99 -x c - -o $local/program
        LD_PRELOAD=$local/other.so tarn preload . -- $local/program
        tarn preload . -- sh -c 'LD_PRELOAD=$LD_PRELOAD:$local/other.so $local/program'"#;
    assert_eq!(testbed.mount().run(&shell(testbed, script)), "");
}

#[test]
fn nothing_is_preloaded_under_another_root_or_if_the_user_declines() {
    let testbed = &testbed();
    let script = r#"
        mkdir $local/jail; cp --parents /bin/true $(ldd /bin/true | grep -o '/[^ ]*') $local/jail
        tarn run . -- $(PATH=$PATH:/usr/sbin which chroot) $local/jail /bin/true
        TARN_TABLE= tarn run . -- sh -c 'printf %s "$LD_PRELOAD"'"#;
    assert_eq!(testbed.mount().run(&shell(testbed, script)), "");
}
