"""The messages of the API, made from the .proto."""

import importlib
import subprocess
import sys
from pathlib import Path

PROTO = Path(__file__).resolve().parents[2] / "proto" / "tenure.proto"


def generate_messages(folder: Path):
    subprocess.run(["protoc", f"-I{PROTO.parent}", f"--python_out={folder}", PROTO], check=True)
    sys.path.insert(0, str(folder))
    return importlib.import_module("tenure_pb2")
