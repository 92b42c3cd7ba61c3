//! No crate of the workspace has a circle of imports, other than those in `remaining.txt`.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;

use serde_json::Value;
use tarn_circles::circles_in;

#[test]
fn no_modules_import_each_other_in_a_circle() {
    let mut cargo = Command::new(env!("CARGO"));
    let output = cargo.args(["metadata", "--no-deps", "--format-version=1"]).output().unwrap();
    let workspace: Value = serde_json::from_slice(&output.stdout).unwrap();
    let packages = workspace["packages"].as_array().unwrap();
    let lines = include_str!("remaining.txt").lines();
    let mut listed = BTreeSet::from_iter(lines.filter(|line| !line.starts_with('#')));
    let mut faults = Vec::new();
    for target in packages.iter().flat_map(|package| package["targets"].as_array().unwrap()) {
        let root = Path::new(target["src_path"].as_str().unwrap());
        let name = root.strip_prefix(workspace["workspace_root"].as_str().unwrap()).unwrap();
        for circle in circles_in(root).unwrap() {
            let line = format!("{}: {}", name.display(), circle.members.join(" "));
            if !listed.remove(line.as_str()) {
                faults.push(format!(
                    "Break this circle:\n{line}\n    {}",
                    circle.imports.join("\n    ")
                ));
            }
        }
    }
    faults.extend(
        listed.iter().map(|line| format!("Shorten or remove this in remaining.txt:\n{line}")),
    );
    assert!(faults.is_empty(), "\n{}", faults.join("\n\n"));
}
