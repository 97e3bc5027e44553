"""A volume server that is paused at the worst moment: just after it has checked that it is primary."""

import signal
import threading

import volume_server


class PausingPrimary(volume_server.Primary):
    def ask_majority(self, method, volume, *arguments):
        if arguments[-1] == "late":
            signal.pthread_kill(threading.get_ident(), signal.SIGSTOP)
        return super().ask_majority(method, volume, *arguments)


volume_server.main(PausingPrimary)
