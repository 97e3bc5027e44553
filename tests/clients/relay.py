"""A way to a process, on loopback, that a test can cut."""

import contextlib
import socket
import socketserver
import threading
from multiprocessing.connection import wait as readable


class Relay(socketserver.ThreadingTCPServer):
    daemon_threads = True
    passes_answers = True

    def __init__(self, target):
        super().__init__(("127.0.0.1", 0), None)
        self.address = f"127.0.0.1:{self.server_address[1]}"
        self._target = tuple(target.rsplit(":", 1))
        self._lock, self._sockets, self._is_cut = threading.Lock(), [], False
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def finish_request(self, near, _):
        with contextlib.suppress(OSError), socket.create_connection(self._target) as far:
            with self._lock:
                if self._is_cut:
                    return
                self._sockets += [far, near]
            while data := (source := readable([near, far])[0]).recv(65536):
                if source is near or self.passes_answers:
                    (far if source is near else near).sendall(data)

    @contextlib.contextmanager
    def cut(self):
        with self._lock:
            self._is_cut = True
            for one in self._sockets:
                with contextlib.suppress(OSError):
                    one.shutdown(socket.SHUT_RDWR)
        yield
        self._is_cut = False

    def server_close(self):
        self.shutdown()
        super().server_close()
