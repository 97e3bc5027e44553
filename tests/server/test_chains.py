"""Certificates from elsewhere, and files as people save them: each works, or is named."""

import shutil
import subprocess

import pytest
from local_pod import TENURE, eventually, tenure

AUTHORITY = "basicConstraints=critical,CA:TRUE\nkeyUsage=keyCertSign"
SERVER = "subjectAltName=IP:127.0.0.2\nextendedKeyUsage=serverAuth"
CLIENT = "extendedKeyUsage=clientAuth"
P256, P384 = (f"ec -pkeyopt ec_paramgen_curve:P-{bits}" for bits in (256, 384))

HARMLESS = {
    "byte-order mark": lambda text: b"\xef\xbb\xbf" + text,
    "CRLF": lambda text: text.replace(b"\n", b"\r\n"),
    "no last newline": bytes.rstrip,
    "trailing spaces": lambda text: text.replace(b"\n", b" \n"),
}
DAMAGE = {
    "indented": lambda text: b"  " + text.replace(b"\n", b"\n  "),
    "on one line": lambda text: text.replace(b"\n", b" "),
    "cut short": lambda text: text[:150],
    "without its first line": lambda text: text.split(b"\n", 1)[1],
}


@pytest.fixture
def issue(tmp_path):
    """Has `openssl` write NAME.pem and NAME.key, and returns the first."""

    def issue(name, extensions, issuer=None, days=400, key=P256, flags=""):
        (tmp_path / "extensions").write_text(extensions)
        signer = f"-CA {issuer} -CAkey {key_of(issuer)}" if issuer else f"-key {name}.key"
        for command in (
            f"req -new -newkey {key} -nodes -subj /CN={name} -keyout {name}.key -out request",
            f"x509 -req -in request {signer} -days {days} -extfile extensions -out {name}.pem"
            f" {flags}",
        ):
            subprocess.run(
                ["openssl", *command.split()], cwd=tmp_path, check=True, capture_output=True
            )
        return tmp_path / f"{name}.pem"

    return issue


def key_of(certificate):
    return certificate.with_suffix(".key")


def join(file, *parts):
    file.write_text("".join(part.read_text() for part in parts))


def install(machine, *chain):
    join(machine.dir / "tls.pem", *chain)
    shutil.copy(key_of(chain[0]), machine.dir / "tls.key")


def read(machines, *flags):
    address = machines.json["servers"][0]["grpc"]
    return tenure("read", 7, "--server", address, *flags, check=False)


def test_a_certificate_that_a_client_would_refuse_is_not_taken(machines, issue):
    machine, root = machines[0], machines.dir / "ca.pem"
    middle, ended = issue("middle", AUTHORITY, root), issue("ended", AUTHORITY, days=-1)
    stranger, company = issue("stranger", AUTHORITY), issue("company", AUTHORITY)
    branch, clerk = issue("branch", AUTHORITY, company), issue("clerk", SERVER, company)
    join(machine.dir / "ca.pem", root, ended, company)
    for words, *chain in [
        ("does not name 127.0.0.2", machines[1].dir / "tls.pem"),
        ("does not name 127.0.0.2", issue("a", "subjectAltName=DNS:127.0.0.2", root)),
        ("from no authority in", issue("b", SERVER, stranger), stranger),
        ("lacks the intermediate", issue("c", SERVER, branch)),
        ("path length", issue("d", SERVER, middle), middle),
        ("has ended", issue("e", SERVER, ended)),
        ("invalid CA", issue("f", SERVER, clerk), clerk),
        ("too weak", issue("g", SERVER, root, flags="-sha1")),
    ]:
        install(machine, *chain)
        check = machine.check()
        assert check.returncode == 2 and words in check.stderr and "tls.pem" in check.stderr
        assert words in machine.reload()
        assert read(machines, "--dir", machines.dir).returncode == 0


def test_an_ordinary_chain_works_for_servers_and_for_clients(machines, issue):
    machine = machines[0]
    machine.edit("secrets.toml", r"^read = \[\]", 'read = ["alice"]')
    for key in "rsa:2048", P384:
        root = issue("root", AUTHORITY, key=key)
        middle = issue("middle", AUTHORITY, root, key=key)
        alice = issue("alice", CLIENT, middle, key=key)
        join(alice, alice, middle)
        # Bundles often keep a certificate that has ended, and that no client needs.
        spare = issue("spare", AUTHORITY, days=-1)
        install(machine, issue("own", SERVER, middle, key=key), middle, spare)
        for trusted in root, middle:
            join(machine.dir / "ca.pem", trusted)
            assert machine.check().stderr == ""
            assert machine.reload() == "event=reloaded"
            flags = "--cert-file", alice, "--key-file", key_of(alice)
            assert read(machines, "--ca-file", root, *flags).stderr == ""
    assert "middle.pem has no root" in read(machines, "--ca-file", middle, *flags).stderr

    # To trust an intermediate is not to trust all that its root has signed.
    join(alice, issue("alice", CLIENT, root), root)
    assert read(machines, "--ca-file", root, *flags, "--timeout", 1).returncode == 1


def test_a_pods_authority_may_be_an_intermediate(formatted, issue):
    root = issue("root", AUTHORITY)
    middle = issue("middle", AUTHORITY, root, key="ed25519")
    join(formatted.dir / "ca.pem", middle, root)
    shutil.copy(key_of(middle), formatted.dir / "ca.key")
    tenure("certificate", "server", "127.0.0.2", "--dir", formatted.dir, "--out", formatted[0].dir)
    join(formatted[0].dir / "ca.pem", root)
    assert formatted[0].check().stderr == ""


def test_only_the_authoritys_key_may_have_a_passphrase(formatted):
    machine = formatted[0]
    for key in formatted.dir / "ca.key", machine.dir / "tls.key":
        encrypt = "openssl", "pkey", "-aes256", "-passout", "pass:sesame", "-in", key
        key.write_bytes(subprocess.check_output(encrypt))
    assert "tls.key is encrypted" in machine.check().stderr
    renew = "certificate", "server", "127.0.0.2", "--dir", formatted.dir, "--out", machine.dir
    # In a session without a terminal, OpenSSL asks on standard input.
    subprocess.run([TENURE, *renew], input=b"sesame\n", start_new_session=True, check=True)
    assert machine.check().stderr == ""


def test_a_clients_file_that_cannot_work_is_named_and_the_pod_is_not_blamed(
    formatted, issue, tmp_path
):
    root, pasted = formatted.dir / "ca.pem", tmp_path / "pasted.pem"

    def complaint(*flags):
        done = read(formatted, "--dir", formatted.dir, *flags)
        assert done.returncode == 2, done.stderr
        return done.stderr

    for damage in DAMAGE.values():
        for sound in b"", root.read_bytes():
            pasted.write_bytes(sound + damage(root.read_bytes()))
            assert "pasted.pem is damaged" in complaint("--ca-file", pasted)
    assert "old.pem has ended" in complaint("--ca-file", issue("old", AUTHORITY, days=-1))
    ended, server = issue("ended", CLIENT, root, days=-1), issue("server", SERVER, root)
    for words, certificate, key in [
        ("ended.pem, or its authority, has ended", ended, ended),
        ("server.pem is not for a client", server, server),
        ("server.key is not the key", ended, server),
    ]:
        assert words in complaint("--cert-file", certificate, "--key-file", key_of(key))


def test_a_servers_damaged_file_is_named(formatted):
    machine = formatted[0]
    for name in "tls.pem", "tls.key", "ca.pem", "server.toml", "pod.toml", "secrets.toml":
        file = machine.dir / name
        sound = file.read_bytes()
        file.write_bytes(sound.decode().encode("utf-16"))
        assert f"{name} is binary or UTF-16" in machine.check().stderr
        for damage in DAMAGE.values() if file.suffix != ".toml" else ():
            file.write_bytes(damage(sound))
            said = machine.check().stderr
            assert name in said and "copy it again whole" in said
        file.write_bytes(sound)


def test_files_as_editors_save_them_are_the_same_as_clean_ones(machines):
    machine = machines[0]
    files = [machines.dir / name for name in ("pod.json", "ca.pem", "admin.token")]
    files += [file for file in machine.dir.iterdir() if file.suffix in (".toml", ".pem", ".key")]
    clean = {file: file.read_bytes() for file in files}
    for name, save in HARMLESS.items():
        for file, text in clean.items():
            file.write_bytes(save(text))
        assert machine.check().stderr == "", name
        assert machine.reload() == "event=reloaded"
        doctor = "doctor", "--dir", machines.dir
        eventually(lambda: tenure(*doctor, check=False).returncode == 0, f"all is well with {name}")
