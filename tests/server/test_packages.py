"""What `make dist` leaves. tools/try-units also installs the package under a real systemd."""

import os
import re
import signal
import subprocess
import sys

import pytest
from harness import ROOT, TINY, pod_json
from local_pod import PATIENCE_S, TENURE, eventually, tenure

UNITS = [ROOT / f"deploy/systemd/tenure-{half}.service" for half in ("memory", "server")]


def output(*command, **options):
    return subprocess.check_output(command, text=True, **options)


def libraries_of(program):
    return re.findall(r"(\S+) => (\S+)", output("ldd", program))


@pytest.fixture(scope="module")
def dist(tmp_path_factory):
    folder = tmp_path_factory.mktemp("dist")
    output(ROOT / "tools/make-dist", TENURE.parent, folder)
    return folder


@pytest.fixture(scope="module")
def package(dist):
    """Its files, with its scripts in DEBIAN/."""
    (deb,) = dist.glob("tenure_*.deb")
    output("dpkg-deb", "--raw-extract", deb, dist / "package")
    return dist / "package"


@pytest.fixture(scope="module")
def with_lab(dist):
    """The files of both packages."""
    for deb in dist.glob("*.deb"):
        output("dpkg-deb", "--extract", deb, dist / "both")
    return dist / "both"


def test_the_bench_and_the_simulator_say_what_to_install_and_then_run(package, with_lab, tmp_path):
    scenario = tmp_path / "small.toml"
    scenario.write_text("seconds = 1\n[pod]\nservers = 3\nreplicas = 3\nshards = 9\n")
    for words in ["sim", "--seeds", "1"], ["bench", scenario]:
        alone = subprocess.run([package / "usr/bin/tenure", *words], capture_output=True, text=True)
        assert alone.returncode == 2 and "Install the package tenure-lab" in alone.stderr
        output(with_lab / "usr/bin/tenure", *words, env={}, timeout=PATIENCE_S)
    symbols = output("nm", "--demangle", TENURE)
    assert not re.findall(r"tenure::(?:sim::|etcd::|bench::run\()", symbols)


def test_the_dist_folder_needs_only_the_c_library(dist, tmp_path):
    (folder,) = dist.glob("tenure-[0-9]*")
    folder = folder.rename(tmp_path / "moved")
    c_library = output("dpkg-query", "-L", "libc6")
    for program in (folder / "bin").iterdir():
        found = libraries_of(program)
        assert found
        for name, path in found:
            assert path.startswith(str(folder)) != (f"/{name}\n" in c_library), name

    up = [folder / "bin/tenure", "up", "--dir", tmp_path / "pod", "--detach", *TINY]
    subprocess.run(up, check=True, env={}, timeout=PATIENCE_S)
    assert pod_json(tmp_path / "pod")["servers"][0]["memory"]["command"][0].startswith(str(folder))


def test_the_package_depends_on_debians_libraries_and_carries_none(package):
    assert [found.name for found in package.rglob("*.so*")] == ["libtenure-replica.so"]
    depends = re.search("^Depends: (.*)", (package / "DEBIAN/control").read_text(), re.M)[1]
    names = {each.split()[0] for each in depends.split(", ")}
    assert names >= {"libssl3", "libnghttp2-14", "libsodium23", "libgrpc29", "libprotobuf32"}
    assert (package / "lib/systemd/system/tenure-clock.service").exists()
    for unit in UNITS:
        assert (package / "lib/systemd/system" / unit.name).exists()
        assert (package / re.search(r"ExecStart=/(\S+)", unit.read_text())[1]).exists()


def test_the_manual_has_every_command_and_flag(with_lab):
    def page(name):
        command = "man", "--warnings", "--nh", "-M", with_lab / "usr/share/man", name
        done = subprocess.run(command, capture_output=True, text=True, check=True)
        assert not done.stderr
        return done.stdout

    def flags_in(text):
        return set(re.findall(r"--[a-z-]+", text))

    for name in "tenure-server", "tenure-memory":
        assert flags_in(page(name)) == flags_in(output(TENURE.with_name(name), "--help"))
    sections = dict(re.findall(r"^   tenure (.*)\n((?:\n|    .*\n)*)", page("tenure"), re.M))
    assert set(sections) > {"up", "init", "server add", "certificate client"}
    assert set(sections) > set(re.findall(r"^  ([a-z]+)  ", tenure("--help").stdout, re.M))
    in_the_lab = dict(
        re.findall(r"^   tenure-lab (.*)\n((?:\n|    .*\n)*)", page("tenure-lab"), re.M)
    )
    for words, section in (sections | in_the_lab).items():
        listed = re.findall(r"^  (--\S+)", tenure(*words.split(), "--help").stdout, re.M)
        assert flags_in(" ".join(listed)) <= flags_in(section), words


def test_its_key_value_store_runs_as_its_readme_says(package, tmp_path):
    folder = package / "usr/share/doc/tenure/examples/kv"
    (commands,) = re.findall(r"^```sh\n(.*?)^```", (folder / "README.md").read_text(), re.M | re.S)
    installed = {
        "PATH": f"{package}/usr/bin:/usr/bin:/bin",
        "PYTHONPATH": f"{package}/usr/lib/python3/dist-packages",
        "LD_LIBRARY_PATH": f"{package}/usr/lib",
    }
    script = commands.replace("/usr/share/", f"{package}/usr/share/")
    script = f"trap 'kill $(jobs -p) || true; tenure down --dir pod' EXIT; set -em\n{script}"
    said = output("bash", "-c", script, env=installed, cwd=tmp_path)
    assert re.findall("^(?:blue|green)$", said, re.M) == ["blue", "blue", "green"]


def test_its_examples_in_c_and_go_take_turns_as_a_servers_daemon_and_share_no_token(
    package, machines, spawn, tmp_path
):
    examples = package / "usr/share/doc/tenure/examples"
    search = os.environ | {"PKG_CONFIG_PATH": str(package / "usr/lib/pkgconfig")}
    flags = output("pkg-config", "--cflags", "--libs", "tenure-serve", env=search).split()
    strict = "-std=c99", "-pedantic", "-Wall", "-Wextra", "-Werror"
    output("cc", *strict, examples / "serve-c/serve.c", "-o", tmp_path / "c", *flags)
    cache = {"GOCACHE": str(TENURE.parents[1] / "go-cache")}
    output(examples / "serve-go/build", tmp_path / "go", env=search | cache)
    assert not [name for name, _ in libraries_of(tmp_path / "c") if re.search("grpc|proto", name)]

    def start(language):
        keys = {
            "TENURE_TOKEN": machines.json["token"],
            "TENURE_CA_FILE": machines.dir / "ca.pem",
        }
        logs.append(tmp_path / f"run-{len(logs)}")
        with logs[-1].open("w") as log:
            command = [tmp_path / language, 1, machines.json["servers"][1]["grpc"], 1000]
            return spawn(command, env=keys, stdout=log, stderr=log)

    def tokens(log):
        return [int(token) for token in re.findall(r"^GAINED 7 (\d+) 0 1$", log.read_text(), re.M)]

    def await_new_token(above):
        return eventually(lambda: [t for t in tokens(logs[-1]) if t > above], "it has shard 7")[-1]

    tenure("shards", "--dir", machines.dir, "7=1")
    logs, runs, token = [], [], 0
    for language in "c", "go", "c":
        for run in runs:
            run.send_signal(signal.SIGSTOP)
        runs.append(start(language))
        token = await_new_token(token)
        machines[1].process.kill()
        machines[1].process.wait()
        machines[1].process = machines[1].start("server")
        eventually(lambda: "LOST_ALL" in logs[-1].read_text(), "it has begun again")
        token = await_new_token(token)
    assert len(os.listdir(f"/proc/{runs[-1].pid}/task")) == 1
    for run, log in zip(runs[:-1], logs):
        run.send_signal(signal.SIGCONT)
        assert run.wait(PATIENCE_S) == 1 and "a newer run" in log.read_text()
    given = [token for log in logs for token in tokens(log)]
    assert given == sorted(set(given))


def test_its_pages_have_no_dead_link(package):
    top = package / "usr/share/doc/tenure"
    link = r"\]\((?!https?:|#)([^)\s#]+)"
    targets = [p.parent / to for p in top.rglob("*.md") for to in re.findall(link, p.read_text())]
    assert top / "docs/quick-start.md" in targets
    assert [target for target in targets if not target.exists()] == []
    assert "(`CONTRIBUTING.md` in the source)" in (top / "README.md").read_text()


def test_its_python_client_needs_no_build(package):
    found = {"PYTHONPATH": package / "usr/lib/python3/dist-packages"}
    script = "import tenure; print(tenure.ServeEvent.GAINED, tenure.__file__)"
    assert output(sys.executable, "-Bc", script, env=found).startswith(f"1 {package}")


def test_it_keeps_the_program_of_its_protocol_when_another_package_replaces_that(dist, tmp_path):
    (deb,) = dist.glob("tenure_*.deb")
    root = tmp_path / "root"
    output("dpkg-deb", "--raw-extract", deb, root)
    # Nothing outside that folder is touched.
    for name in "getent", "install", "systemctl":
        (tmp_path / name).symlink_to("/bin/true")
    settings = {"DPKG_ROOT": root, "PATH": f"{tmp_path}:/usr/bin"}
    for _ in range(2):
        output(root / "DEBIAN/postinst", "configure", env=settings)
    release = output(root / "usr/bin/tenure-server", "--release")
    (root / "usr/bin/tenure-server").unlink()
    output(root / "DEBIAN/postrm", "upgrade", "2.0", env=settings)
    kept = root / f"usr/lib/tenure/protocol-{release.split()[1]}/tenure-server"
    assert output(kept, "--release") == release
    output(root / "DEBIAN/postrm", "remove", env=settings)
    assert not kept.parent.parent.exists()


def test_its_daemons_serve_its_client_library_and_stop_when_it_is_removed(
    package, formatted, tmp_path
):
    for machine in formatted:
        machine.bin = package / "usr/bin"
        machine.start_both()
    tenure("begin", "--dir", formatted.dir)

    assert [entry.name for entry in (package / "usr/include").iterdir()] == ["tenure"]
    search = os.environ | {"PKG_CONFIG_PATH": str(package / "usr/lib/pkgconfig")}
    flags = output("pkg-config", "--cflags", "--libs", "tenure", env=search).split()
    program = tmp_path / "who-owns"
    output("g++", "-std=c++20", ROOT / "examples/who-owns/who_owns.cc", "-o", program, *flags)
    keys = {
        "TENURE_TOKEN": formatted.json["read_token"],
        "TENURE_CA_FILE": formatted.dir / "ca.pem",
    }
    addresses = [server["grpc"] for server in formatted.json["servers"]]
    words = output(program, "7", *addresses, env=keys, timeout=PATIENCE_S).split()
    assert int(words[1]) in range(3) and int(words[-1]) > 0

    # In place of systemd, which tools/try-units has.
    daemons = {"tenure-server": formatted[0].process, "tenure-memory": formatted[0].memory}
    cases = [f"'stop {name}.service') kill {each.pid};;" for name, each in daemons.items()]
    systemctl = tmp_path / "systemctl"
    systemctl.write_text(f'#!/bin/sh\necho "$*" >>"$0.log"\ncase "$*" in {" ".join(cases)} esac\n')
    systemctl.chmod(0o755)
    output(package / "DEBIAN/prerm", "upgrade", "2.0", env={"PATH": tmp_path})
    assert not systemctl.with_suffix(".log").exists()
    output(package / "DEBIAN/prerm", "remove", env={"PATH": tmp_path})
    assert [each.wait(PATIENCE_S) for each in daemons.values()] == [0, 0]
    assert systemctl.with_suffix(".log").read_text().count(" disable ") == len(UNITS)
