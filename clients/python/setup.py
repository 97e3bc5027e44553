"""Generates the messages from tenure.proto as the package is built."""

import shutil
import subprocess
import sys

from setuptools import setup
from setuptools.command.build_py import build_py


class BuildWithMessages(build_py):
    def run(self):
        super().run()
        out = f"{self.build_lib}/tenure"
        protoc = (
            ["protoc"] if shutil.which("protoc") else [sys.executable, "-m", "grpc_tools.protoc"]
        )
        outputs = [f"--python_out={out}", f"--pyi_out={out}"]
        subprocess.run([*protoc, "-I.", *outputs, "tenure.proto"], check=True)


setup(cmdclass={"build_py": BuildWithMessages})
