"""What the tests of the daemons share, beyond the fixtures of tests/promises."""

import json
import socket
import ssl
import subprocess
import urllib.error
import urllib.request
from pathlib import Path

import grpc
from local_pod import CHANNEL_OPTIONS, PATIENCE_S, TENURE

ROOT = Path(__file__).parents[2]
TINY = ["--servers", "3", "--replicas", "3", "--shards", "30", "--epoch-ms", "100"]


def pod_json(directory):
    return json.loads((directory / "pod.json").read_text())


def daemons_under(directory):
    """The pids of running programs whose command line names something in the directory."""
    pids = []
    for entry in Path("/proc").glob("[0-9]*"):
        try:
            words = (entry / "cmdline").read_text(errors="replace").split("\0")
        except OSError:
            continue
        if "--config" in words and any(word.startswith(f"{directory}/") for word in words):
            pids.append(int(entry.name))
    return pids


def snapshot(directory):
    return {path: path.is_file() and path.read_bytes() for path in directory.rglob("*")}


def split_address(address, plus=0):
    host, port = address.rsplit(":", 1)
    return host, int(port) + plus


def connect(address, plus=0, source=None):
    return socket.create_connection(
        split_address(address, plus), PATIENCE_S, source and (source, 0)
    )


def channel_to(address, ca_file=None, options=(), client=None):
    """`client` is the path of a certificate and its key, without .pem and .key."""
    options = CHANNEL_OPTIONS + list(options)
    if not ca_file:
        return grpc.insecure_channel(address, options)
    shown = [Path(f"{client}.{end}").read_bytes() for end in ("key", "pem") if client]
    trust = grpc.ssl_channel_credentials(Path(ca_file).read_bytes(), *shown)
    return grpc.secure_channel(address, trust, options)


def bearer(token):
    return [("authorization", f"Bearer {token}")] if token else []


def code_of(channel, method, request=b"", token=None, **options):
    """The status of a call, or of a stream at its first response."""
    path = method if method.startswith("/") else f"/tenure.v1.Tenure/{method}"
    call = channel.unary_stream(path)(request, PATIENCE_S, bearer(token), **options)
    try:
        next(call)
        return grpc.StatusCode.OK
    except StopIteration:
        assert method == "Serve", "only a daemon that leaves at once may get no response"
        return call.code()
    except grpc.RpcError as error:
        return error.code()
    finally:
        call.cancel()


def get(address, path, token=None, ca_file=None):
    """Returns the status and the body."""
    context = ssl.create_default_context(cafile=ca_file) if ca_file else None
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    url = f"{'https' if ca_file else 'http'}://{address}{path}"
    request = urllib.request.Request(url, headers=dict(bearer(token)))
    try:
        with opener.open(request, timeout=PATIENCE_S) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def metric(pod, series, server=0):
    _, page = get(pod.json["servers"][server]["http"], "/metrics")
    lines = [line for line in page.splitlines() if line.startswith(series + " ")]
    return float(lines[0].split()[-1]) if lines else 0


def daemon(name, config, *flags):
    """Runs a daemon that is expected to end by itself."""
    command = [TENURE.with_name(name), "--config", config, *flags]
    return subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
