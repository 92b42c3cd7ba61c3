//! Programs that watch, unchanged and with their default settings. Those from npm are fetched, so they are
//! left to `scripts/test-long.sh`.

use std::process::Command;

use tarn_testbed::{Job, Testbed, succeed, wait_until};

use crate::TARN;

/// Installs `package` on the local disk, in a directory that is above every mount.
fn install(testbed: &Testbed, package: &str) -> String {
    let mut npm = Command::new("npm");
    succeed(npm.args(["install", "--no-audit", package, "--prefix"]).arg(testbed.scratch()));
    testbed.scratch().join("node_modules").display().to_string()
}

#[track_caller]
fn read_until(job: &mut Job, text: &str) -> String {
    let lines = std::iter::repeat_with(|| job.line().expect("the program has ended"));
    lines.inspect(|line| println!("{line}")).find(|line| line.contains(text)).unwrap()
}

#[test]
fn watchman_keeps_up() {
    let testbed = Testbed::with_volume(TARN);
    let [there, here] = testbed.mounts();
    there.run("mkdir -p .git src; echo 1 >src/changed; echo 1 >src/removed; echo 1 >src/moved");
    let state = testbed.scratch().display();
    let watchman = format!(
        "watchman --sockname {state}/socket --pidfile {state}/pid --logfile {state}/log --no-save-state"
    );
    let _server = here.spawn(&format!("exec {watchman} --foreground"));
    let watchman = format!("{watchman} --no-spawn --no-local");
    here.run(&format!("until {watchman} watch .; do sleep 0.1; done"));
    let files = || {
        here.run(&format!(
            r#"{watchman} -j <<<'["query", "'$PWD'", {{"expression": ["type", "f"], "fields": ["name", "size"]}}]' |
               python3 -c 'import json, sys; print(*sorted("%(name)s:%(size)d" % it for it in json.load(sys.stdin)["files"]))'"#
        ))
    };
    assert_eq!(files(), "src/changed:2 src/moved:2 src/removed:2");
    there.run("echo 22 >src/changed; rm src/removed; mkdir -p lib/deep; mv src/moved lib/deep");
    wait_until("it has seen the changes", || files() == "lib/deep/moved:2 src/changed:3");
    there.run("mv lib out; echo 333 >out/deep/moved");
    wait_until("it has followed the directory", || files() == "out/deep/moved:4 src/changed:3");
    there.run("echo 4444 >out/deep/moved");
    wait_until("it still watches there", || files() == "out/deep/moved:5 src/changed:3");
}

#[test]
#[ignore = "fetches packages"]
fn chokidar_reports_each_change() {
    let testbed = Testbed::with_volume(TARN);
    let [there, here] = testbed.mounts();
    there.run("mkdir src; echo 1 >src/old");
    let modules = install(&testbed, "chokidar@4");
    let mut node = here.spawn(&format!(
        r#"exec node -e 'require("{modules}/chokidar").watch(".")
            .on("all", (event, path) => console.log(event, require("path").relative(".", path)))
            .on("ready", () => console.log("ready"))'"#
    ));
    read_until(&mut node, "ready");
    for (script, event) in [
        ("echo 22 >src/old", "change src/old"),
        ("echo 1 >src/new", "add src/new"),
        ("echo 22 >saved; mv saved src/new", "change src/new"),
        ("sleep 0.2; echo 333 >src/new", "change src/new"),
        ("mkdir -p src/a/b; echo 1 >src/a/b/deep", "add src/a/b/deep"),
        ("mv src/a lib", "add lib/b/deep"),
        ("echo 22 >lib/b/deep", "change lib/b/deep"),
        ("rm src/old", "unlink src/old"),
        ("rm -r lib", "unlinkDir lib"),
    ] {
        there.run(script);
        read_until(&mut node, event);
    }
}

#[test]
#[ignore = "fetches packages"]
fn vite_serves_the_new_code() {
    let testbed = Testbed::with_volume(TARN);
    let [there, here] = testbed.mounts();
    there.run("echo 'export default \"first\"' >main.ts");
    let modules = install(&testbed, "vite@6");
    let mut vite = here.spawn(&format!("NO_COLOR=1 exec {modules}/.bin/vite --host 127.0.0.1"));
    let line = read_until(&mut vite, "http://");
    let url = line.split_whitespace().last().unwrap();
    let serves = |text| here.run(&format!("curl -sS --noproxy '*' {url}main.ts")).contains(text);
    assert!(serves("first"));
    there.run("echo 'export default \"second\"' >main.ts");
    wait_until("it serves a file that was rewritten", || serves("second"));
    there.run("sed -i s/second/third/ main.ts");
    wait_until("it serves a file that was replaced", || serves("third"));
}

#[test]
#[ignore = "fetches packages"]
fn tsc_finds_the_new_error() {
    let testbed = Testbed::with_volume(TARN);
    let [there, here] = testbed.mounts();
    there.run("echo {} >tsconfig.json; echo 'let count: number = 1' >main.ts");
    let modules = install(&testbed, "typescript@5");
    let mut tsc = here.spawn(&format!("exec {modules}/.bin/tsc --watch --noEmit"));
    read_until(&mut tsc, "Found 0 errors");
    there.run("sed -i s/1/true/ main.ts");
    read_until(&mut tsc, "Found 1 error");
    there.run("echo 'let count: number = 2' >main.ts");
    read_until(&mut tsc, "Found 0 errors");
}
