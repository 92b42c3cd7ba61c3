//! Who may do what. Many callers make the same calls on a mount and in a local directory, and
//! must get the same answers and leave the same modes and owners behind.

mod callers;
mod cases;
mod id_map;
mod scene;

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use callers::Caller;
use cases::Case;
use id_map::Shifted;
use rustix::fs::{Mode, OFlags};
use rustix::process::{chdir, fchdir, umask};
use tarn_testbed::{Forked, Mount, Testbed, side_by_side, unprivileged, without_tracing};

use crate::testbed;

#[test]
fn ordinary_users() {
    compare_on_one_mount(&callers::ordinary(), cases::all);
}

#[test]
fn users_whose_real_and_effective_ids_differ() {
    compare_on_one_mount(&callers::two_faced(), cases::all);
}

#[test]
fn root_without_some_capabilities() {
    compare_on_one_mount(&callers::weakened_roots(), cases::all);
}

#[test]
fn other_users_with_some_capabilities() {
    compare_on_one_mount(&callers::empowered(), cases::all);
}

#[test]
fn root_inside_a_user_namespace() {
    compare_on_one_mount(&callers::namespace_roots(), cases::all);
}

#[test]
fn a_chown_of_a_set_id_file() {
    let callers = [callers::ordinary(), callers::two_faced(), callers::namespace_roots()].concat();
    compare_on_one_mount(&callers, cases::owning_set_id_files);
}

#[test]
fn a_chown_of_a_set_id_file_with_some_capabilities() {
    let callers = [callers::weakened_roots(), callers::empowered()].concat();
    compare_on_one_mount(&callers, cases::owning_set_id_files);
}

#[test]
fn a_chown_that_names_no_owner() {
    compare_on_one_mount(&callers::all(), cases::changing_no_owner);
}

#[test]
fn a_set_group_id_file_that_its_group_cannot_execute() {
    compare_on_one_mount(&callers::all(), cases::changing_inert_set_group_id_files);
}

#[test]
fn listing_trusted_attributes() {
    compare_on_one_mount(&callers::all(), cases::listing_trusted_attributes);
}

#[test]
fn files_that_another_mount_made() {
    let testbed = testbed();
    let [maker, user] = testbed.mounts();
    compare(&testbed, [&maker, &user], &callers::ordinary()[2..], cases::all);
}

#[test]
fn users_behind_an_id_map() {
    let callers = [callers::ordinary(), callers::two_faced()].concat();
    compare_behind_id_maps(&callers);
}

#[test]
fn capabilities_behind_an_id_map() {
    compare_behind_id_maps(&[callers::namespace_roots(), hard_to_judge()].concat());
}

/// Such a daemon cannot see which user namespace a caller is in.
#[test]
fn a_daemon_that_may_not_trace() {
    let testbed = testbed();
    let mount = testbed.mount_with(without_tracing);
    compare(&testbed, [&mount, &mount], &hard_to_judge(), cases::all_but_moves);
}

#[test]
fn renames_under_a_daemon_that_may_not_trace() {
    let testbed = testbed();
    let mount = testbed.mount_with(without_tracing);
    compare(&testbed, [&mount, &mount], &hard_to_judge(), cases::moving);
}

#[test]
fn capabilities_under_a_daemon_that_may_not_trace() {
    let testbed = testbed();
    let mount = testbed.mount_with(without_tracing);
    let callers = [&callers::empowered()[2..4], &callers::namespace_roots()[4..]].concat();
    compare(&testbed, [&mount, &mount], &callers, cases::all);
}

#[test]
fn a_daemon_with_fewer_powers() {
    let testbed = testbed();
    let mount = testbed.mount_with(unprivileged);
    compare(&testbed, [&mount, &mount], &hard_to_judge(), cases::all);
}

/// Callers whose rights do not follow from the user and group that come with a request.
fn hard_to_judge() -> Vec<Caller> {
    let [member, weak_root, strong_user] =
        [(callers::ordinary(), 4), (callers::weakened_roots(), 4), (callers::empowered(), 0)]
            .map(|(mut callers, index)| callers.remove(index));
    vec![member, weak_root, strong_user]
}

/// Nothing that is remembered about a thread, or about a file that another user reached, may
/// outlast the thread's change of identity.
#[test]
fn one_thread_that_keeps_changing_its_identity() {
    let testbed = testbed();
    let mount = testbed.mount();
    let callers = callers::outside_namespaces();
    let [expected, actual] = [testbed.scratch(), mount.path()].map(|root| {
        let (cases, root) = (cases::looking(), root.join("cases"));
        prepare(&root, &cases);
        let calls = |output: &mut File| {
            chdir(&root).unwrap();
            // It is not the first thread, whose identity is the one that the process shows.
            let take_turns = || {
                for (index, case) in cases::looking().iter().enumerate() {
                    for caller in &callers {
                        caller.assume();
                        perform(caller, index, case, None, output);
                    }
                }
            };
            std::thread::scope(|scope| scope.spawn(take_turns).join().unwrap());
        };
        Forked::start(calls).finish()
    });
    assert_same(&expected, &actual);
}

fn compare_on_one_mount(callers: &[Caller], cases: fn() -> Vec<Case>) {
    let testbed = testbed();
    let mount = testbed.mount();
    compare(&testbed, [&mount, &mount], callers, cases);
}

fn compare_behind_id_maps(callers: &[Caller]) {
    let testbed = testbed();
    let mount = testbed.mount_with(|command| command.arg("--id-mapped"));
    let [local, tarn] = [(testbed.scratch(), "local"), (mount.path(), "tarn")]
        .map(|(parent, name)| Shifted::new(parent, testbed.scratch().join(name)));
    compare_in(&local.0, [&tarn.0, &tarn.0], callers, cases::all);
}

/// Root sets the scenes and inspects them through `maker`, and the callers go through `user`.
fn compare(
    testbed: &Testbed,
    [maker, user]: [&Mount; 2],
    callers: &[Caller],
    cases: fn() -> Vec<Case>,
) {
    compare_in(testbed.scratch(), [maker.path(), user.path()], callers, cases);
}

fn compare_in(local: &Path, mounts: [&Path; 2], callers: &[Caller], cases: fn() -> Vec<Case>) {
    let (expected, actual): (Vec<_>, Vec<_>) = side_by_side(callers, |index, caller| {
        let run = |roots: [&Path; 2]| {
            transcript(caller, &cases(), roots.map(|root| root.join(format!("caller-{index}"))))
        };
        (run([local; 2]), run(mounts))
    })
    .into_iter()
    .unzip();
    assert_same(&expected.concat(), &actual.concat());
}

/// A line for each call's answer, and then one for what each case left behind.
fn transcript(caller: &Caller, cases: &[Case], [made, used]: [PathBuf; 2]) -> Vec<String> {
    prepare(&made, cases);
    let calls = |output: &mut File| {
        chdir(&used).unwrap();
        umask(Mode::WOTH);
        let inherit = |(index, case): (usize, &Case)| {
            let (path, flags) = case.inherited?;
            let path = format!("{index}/{path}");
            Some(File::from(
                rustix::fs::open(path, flags | OFlags::CLOEXEC, Mode::empty()).unwrap(),
            ))
        };
        let mut inherited: Vec<_> = cases.iter().enumerate().map(inherit).collect();
        caller.assume();
        for (index, case) in cases.iter().enumerate() {
            perform(caller, index, case, inherited[index].take(), output);
        }
    };
    let mut lines = Forked::start(calls).finish();
    for (index, Case { scene, calls, .. }) in cases.iter().enumerate() {
        let (last, left) =
            (&calls.last().unwrap().0, scene::describe(&made.join(index.to_string())));
        lines.push(format!("{}, in {scene:?}, after {last:?}\t{left}", caller.name));
    }
    lines
}

/// Sets each case's scene in a directory that is named by its index.
fn prepare(root: &Path, cases: &[Case]) {
    let make_public = |path: &Path| {
        fs::create_dir(path).unwrap();
        rustix::fs::chmod(path, Mode::from_raw_mode(0o755)).unwrap();
    };
    make_public(root);
    for (index, case) in cases.iter().enumerate() {
        let directory = root.join(index.to_string());
        make_public(&directory);
        case.scene.iter().for_each(|node| node.create(&directory));
    }
}

fn perform(caller: &Caller, index: usize, case: &Case, inherited: Option<File>, output: &mut File) {
    let root = rustix::fs::open(".", OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).unwrap();
    chdir(index.to_string()).unwrap();
    let held = case.inherited.map_or(String::new(), |it| format!(" holding {it:?},"));
    for (name, call) in &case.calls {
        let answer = call(inherited.as_ref()).unwrap_or_else(|error| error.to_string());
        let line = format!("{}, in {:?},{held} {name:?}\t{answer}\n", caller.name, case.scene);
        output.write_all(line.as_bytes()).unwrap();
    }
    fchdir(root).unwrap();
}

#[track_caller]
fn assert_same(expected: &[String], actual: &[String]) {
    assert_eq!(expected.len(), actual.len());
    let describe = |(expected, actual): (&String, &String)| {
        let ((question, local), (_, tarn)) = (expected.split_once('\t')?, actual.split_once('\t')?);
        let question = question.replace(['\\', '"'], "");
        (local != tarn).then(|| format!("{question}\n    local: {local}\n    Tarn:  {tarn}\n"))
    };
    let differences: Vec<_> = expected.iter().zip(actual).filter_map(describe).collect();
    let (count, total) = (differences.len(), expected.len());
    assert!(
        count == 0,
        "{count} of {total} answers differ:\n{}",
        differences[..count.min(300)].concat()
    );
}
