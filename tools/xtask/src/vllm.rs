//! The tasks that run real vLLM processes, on CPU. Their code is in `python/tests`.

use std::ffi::OsString;
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{self, Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, iter, thread};

use anyhow::{Context, Result, ensure};

use crate::{cache, run_command};

const REQUIREMENTS: &str = "python/tests/requirements.txt";

/// A build of the wheel, which is installed in `target/vllm/NAME`.
struct Wheel {
    name: &'static str,
    /// For maturin. None builds in `target/release`, where a sabotaged binary must never be.
    options: &'static str,
}

impl Wheel {
    fn folder(&self) -> Result<PathBuf> {
        Ok(path::absolute("target/vllm")?.join(self.name))
    }
}

/// What users get. Its link takes minutes, so most tests run on `QUICK`.
const RELEASED: Wheel = Wheel { name: "wheel", options: "--target-dir ../target/vllm/wheel-build" };
const QUICK: Wheel = Wheel {
    name: "quick-wheel",
    options: "--profile quick --target-dir ../target/vllm/quick-build",
};
const SABOTAGED: Wheel = Wheel {
    name: "sabotaged-wheel",
    options: "--profile quick --target-dir ../target/vllm/quick-build --features sabotage,wheel",
};

/// Every test, or those that pytest's `arguments` choose.
pub fn test(arguments: &[&str]) -> Result<()> {
    test_as_built(&build_tests()?, arguments)
}

/// Runs the files that no other such run has claimed in that folder. It builds nothing, since those use the wheels.
pub fn test_unclaimed(claims: &str) -> Result<()> {
    fs::create_dir_all(claims)?;
    let claims = format!("--claims={}", path::absolute(claims)?.display());
    test_as_built(&install()?, &[&claims, "--exitfirst", "--durations=20"])
}

fn test_as_built(home: &Path, arguments: &[&str]) -> Result<()> {
    let mut pytest = pytest(home, &QUICK)?;
    let files_at_once = "--numprocesses=auto --dist=loadfile --no-loadscope-reorder";
    run_command(pytest.args(files_at_once.split(' ')).args(arguments))
}

/// Installs and builds what `test` needs, and returns vLLM's home.
pub fn build_tests() -> Result<PathBuf> {
    build_beside(&[QUICK, SABOTAGED], || {
        let home = install()?;
        install_later_versions(&home).map(|()| home)
    })
}

/// Builds wheels during an install, since on a fresh machine each takes minutes. Returns vLLM's home.
fn build_beside(wheels: &[Wheel], install: fn() -> Result<PathBuf>) -> Result<PathBuf> {
    thread::scope(|scope| {
        let home = scope.spawn(install);
        wheels.iter().try_for_each(build_wheel)?;
        home.join().expect("an install does not panic")
    })
}

/// Tests the wheel that users get, on a vLLM as they get it.
pub fn test_released_wheel() -> Result<()> {
    let home = build_released_wheel()?;
    // The test that it has no switch for sabotage compares it with a wheel that has one.
    if !SABOTAGED.folder()?.exists() {
        build_wheel(&SABOTAGED)?;
    }
    let no_switch = "tests/test_sabotage.py::test_the_wheel_that_users_get_has_no_such_switch";
    let tests = ["tests/test_one_vllm.py", "tests/test_like_gpu.py", no_switch];
    run_command(pytest(&home, &RELEASED)?.arg("--stock-vllm").args(tests))
}

/// Returns vLLM's home.
pub fn build_released_wheel() -> Result<PathBuf> {
    build_beside(&[RELEASED], install)
}

fn pytest(home: &Path, wheel: &Wheel) -> Result<Command> {
    let mut python = python(home)?;
    // With `-P`, tests import the wheel's package and not the source, which lacks its compiled module.
    python.args("-P -m pytest --verbose -p no:cacheprovider".split(' '));
    python.env("BATON_TEST_WHEEL", wheel.name).env("PYTHONPATH", packages(wheel)?);
    Ok(python)
}

/// Becomes `baton up`, on the small model, or after `--hybrid` on a tiny Qwen3.5 with random weights.
pub fn up(arguments: &[&str]) -> Result<()> {
    let home = build_beside(&[QUICK], install)?;
    let (name, model, dtype, arguments) = match arguments {
        ["--hybrid", rest @ ..] => ("hybrid", tiny_model(&home, "gated-delta")?, "bfloat16", rest),
        _ => ("smollm2", home.join("model"), "float32", arguments),
    };
    let (own, vllms) =
        arguments.split_at(arguments.iter().position(|&it| it == "--").unwrap_or(arguments.len()));
    let mut baton = in_install(&home, &QUICK.folder()?.join("bin/baton"))?;
    baton.env("PYTHONPATH", packages(&QUICK)?).env("VLLM_NO_USAGE_STATS", "1");
    baton.args(["up", "--engine", "vllm", "--served-model-name", name, "--model"]).arg(model);
    baton.args(own).args(["--", "--dtype", dtype]);
    baton.args(["--enable-auto-tool-choice", "--tool-call-parser", "hermes"]);
    // A model this weak would pad its JSON with whitespace, perhaps for ever.
    let compact = r#"{"backend": "xgrammar", "disable_any_whitespace": true}"#;
    baton.args(["--structured-outputs-config", compact]);
    Err(baton.args(vllms.iter().skip(1)).exec().into())
}

/// Writes a model of that shape, unless that has been done, and returns its folder.
fn tiny_model(home: &Path, shape: &str) -> Result<PathBuf> {
    let mut python = python(home)?;
    let output = python.args(["tests/tiny_models.py", shape]).stderr(Stdio::inherit()).output()?;
    ensure!(output.status.success(), "the tiny model could not be written");
    Ok(String::from_utf8(output.stdout)?.trim().into())
}

/// One of the programs in `python/tests`.
pub fn script(name: &str, arguments: &[&str]) -> Result<()> {
    let home = build_released_wheel()?;
    run_command(python(&home)?.arg(format!("tests/{name}")).args(arguments))
}

/// `ruff` on all Python, and `mypy` on the package. Both are pinned in vLLM's install, since `mypy`
/// reads vLLM's types.
pub fn lint() -> Result<()> {
    let home = install()?;
    run_command(python(&home)?.args("-m ruff check --no-cache ..".split(' ')))?;
    let mypy = "-m mypy --cache-dir ../target/vllm/mypy baton_kv";
    run_command(python(&home)?.args(mypy.split(' ')).env_remove("PYTHONPATH"))
}

/// Shows what has changed in the code of vLLM's that Baton relies on, and records it as read.
pub fn compare_versions() -> Result<()> {
    let home = install()?;
    install_later_versions(&home)?;
    run_command(python(&home)?.arg("tests/relied_on.py").env("PYTHONPATH", "."))
}

/// Puts the Python of each later version in `target/vllm/versions`.
fn install_later_versions(home: &Path) -> Result<()> {
    run_command(python(home)?.arg("tests/later_vllms.py"))
}

/// vLLM and a small model take 7 GB, so every checkout shares one copy.
pub fn install() -> Result<PathBuf> {
    let home = home()?;
    fs::create_dir_all(&home)?;
    let lock = File::create(home.join("lock"))?;
    lock.lock()?;
    if is_installed()? {
        return Ok(home);
    }
    let (wanted, installed) = (fs::read(REQUIREMENTS)?, home.join("requirements.txt"));
    eprintln!("Installing vLLM in {}: 7 GB, once.", home.display());
    fs::write(&installed, "")?;
    make_venv(&home)?;
    run_command(pip_install(&home)?.args(["--requirement", "tests/requirements.txt"]))?;
    run_command(python(&home)?.args(["tests/prepare.py"]))?;
    fs::write(installed, wanted)?;
    Ok(home)
}

pub fn is_installed() -> Result<bool> {
    let wanted = fs::read(REQUIREMENTS)?;
    Ok(fs::read(home()?.join("requirements.txt")).is_ok_and(|installed| installed == wanted))
}

fn home() -> Result<PathBuf> {
    if let Some(home) = env::var_os("BATON_VLLM_HOME") {
        return Ok(path::absolute(home)?);
    }
    Ok(cache()?.join("vllm-0.32.0"))
}

/// Builds and installs a wheel, which a test puts on the path of the vLLMs that it starts. The
/// shared install never has one.
fn build_wheel(wheel: &Wheel) -> Result<()> {
    fs::create_dir_all("target/vllm")?;
    let folder = wheel.folder()?;
    let lock = File::create(folder.with_extension("lock"))?;
    lock.lock()?;
    if folder.exists() {
        fs::remove_dir_all(&folder)?;
    }
    // The README's command, with a pinned maturin in an environment that need not wait for vLLM's.
    let (builder, dist) = (folder.with_extension("builder"), folder.join("dist"));
    if !builder.join("venv/bin/pip").exists() {
        make_venv(&builder)?;
    }
    run_command(pip_install(&builder)?.args([
        "maturin",
        "--constraint",
        "tests/requirements.txt",
    ]))?;
    let mut build = python(&builder)?;
    build.args("-m pip wheel . --verbose --no-build-isolation --wheel-dir".split(' ')).arg(&dist);
    run_command(build.env("MATURIN_PEP517_ARGS", wheel.options))?;
    let wheel = fs::read_dir(dist)?.next().context("no wheel was built")??;
    run_command(pip_install(&builder)?.arg("--target").arg(folder).arg(wheel.path()))
}

fn make_venv(home: &Path) -> Result<()> {
    run_command(Command::new("python3").args(["-m", "venv", "--clear"]).arg(home.join("venv")))
        .context("vLLM needs Python 3.11 with `venv`")
}

fn pip_install(home: &Path) -> Result<Command> {
    let mut pip = python(home)?;
    pip.args("-m pip install --quiet --no-deps --no-cache-dir".split(' '));
    Ok(pip)
}

/// The install's Python, in `python/`.
fn python(home: &Path) -> Result<Command> {
    let mut python = in_install(home, &home.join("venv/bin/python"))?;
    python.current_dir("python");
    Ok(python)
}

/// A program that finds the install's programs, the wheel, and any later version that is asked for.
fn in_install(home: &Path, program: &Path) -> Result<Command> {
    let programs = home.join("venv/bin");
    let inherited = env::var_os("PATH").unwrap_or_default();
    let search = iter::once(programs.clone()).chain(env::split_paths(&inherited));
    let mut command = Command::new(program);
    command
        .env("PATH", env::join_paths(search)?)
        .env("PYTHONPATH", packages(&RELEASED)?)
        .env("HF_HUB_OFFLINE", "1");
    Ok(command)
}

/// The value of `PYTHONPATH`.
fn packages(wheel: &Wheel) -> Result<OsString> {
    let mut packages = vec![wheel.folder()?];
    if let Some(version) = env::var_os("BATON_VLLM_VERSION") {
        packages.push(path::absolute("target/vllm/versions")?.join(version));
    }
    Ok(env::join_paths(packages)?)
}
