"""The token that a client shows."""

import contextlib
import os
import threading
import time
from pathlib import Path

_BETWEEN_READS_S = 1.0


def check_printable(name: str, text: str | None) -> None:
    if not all("!" <= character <= "~" for character in text or ""):
        raise ValueError(f"{name} has a space, a newline or a character that is not ASCII")


class TokenSource:
    """Either a fixed token, or that of a file which is read again at most once a second.

    A file that is missing or unsound, as while it is being written, leaves the last token in use.
    """

    def __init__(self, token: str | None, file: str | os.PathLike[str] | None = None) -> None:
        check_printable("token", token)
        self._file = None if file is None else Path(file).absolute()
        self._token = token if self._file is None else self._read(self._file)
        self._in_file = self._other = self._token
        self._read_at = time.monotonic()
        self._lock = threading.RLock()  # A signal's handler may make a call.

    def current(self) -> str | None:
        with self._lock:
            if self._file is not None and time.monotonic() >= self._read_at + _BETWEEN_READS_S:
                self._read_at = time.monotonic()
                with contextlib.suppress(OSError, ValueError):
                    if (token := self._read(self._file)) != self._in_file:
                        self._in_file, self._token, self._other = token, token, self._token
            return self._token

    def try_other(self) -> None:
        """For a caller whose token has been refused. The file may have been changed before the
        servers were, so this goes back and forth between its last two tokens."""
        with self._lock:
            self._token, self._other = self._other, self._token

    @staticmethod
    def _read(file: Path) -> str:
        token = file.read_text("utf-8-sig").strip()
        check_printable(f"the token in {file}", token)
        if not token:
            raise ValueError(f"{file} holds no token")
        return token
