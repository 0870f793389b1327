//! Names the build: by `BATON_BUILD` if that is set, and otherwise by the commit.
//! For the wheel, it also builds the Python module that goes beside the program.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

fn git(arguments: &str) -> Option<String> {
    let output = Command::new("git").args(arguments.split(' ')).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().into())
}

fn main() {
    println!("cargo::rerun-if-env-changed=BATON_BUILD");
    // The log grows whenever another commit is checked out.
    if let Some(log) = git("rev-parse --git-path logs/HEAD").filter(|it| Path::new(it).exists()) {
        println!("cargo::rerun-if-changed={log}");
    }
    let given = env::var("BATON_BUILD").ok().filter(|it| !it.is_empty());
    let build = given.or_else(|| git("rev-parse --short=10 HEAD")).unwrap_or("unknown".into());
    println!("cargo::rustc-env=BUILD={}+{build}", env!("CARGO_PKG_VERSION"));
    if cfg!(feature = "wheel") {
        build_matcher();
    }
}

/// Leaves it in `OUT_DIR` for maturin, which itself builds either a program or a module.
fn build_matcher() {
    for source in ["src", "Cargo.toml", "Cargo.lock", "../../crates/parser"] {
        println!("cargo::rerun-if-changed=../../python/matcher/{source}");
    }
    let variable = |name| env::var(name).expect("cargo sets it");
    let (out, target) = (PathBuf::from(variable("OUT_DIR")), variable("TARGET"));
    // Beside the profile's `build`, so that every set of features shares it.
    let folder = out.ancestors().nth(3).expect("it is PROFILE/build/CRATE/out").join("matcher");
    let status = Command::new(variable("CARGO"))
        .args(["build", "--release", "--locked", "--target", &target, "--target-dir"])
        .arg(&folder)
        .current_dir("../../python/matcher")
        .envs([("PYO3_NO_PYTHON", "1"), ("PYO3_BUILD_EXTENSION_MODULE", "1")])
        .status();
    assert!(status.is_ok_and(|it| it.success()), "python/matcher could not be built");
    let module = folder.join(target).join("release/libbaton_matcher.so");
    fs::copy(module, out.join("_matcher.abi3.so")).expect("the module has been built");
}
