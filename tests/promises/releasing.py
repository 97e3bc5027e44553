"""A storage daemon that does nothing but answer RELEASE, as in docs/shards.md."""

import contextlib
import threading
import time

import tenure


@contextlib.contextmanager
def releasing(client, server=0, after_s=0, takes_over=True):
    """Yields a daemon's link, and its newest token of each shard."""
    link, tokens, stops = client.serve(server, ttl=60), {}, threading.Event()

    def run():
        while not stops.is_set():
            event = link.next_event(0.05)
            if event and event.kind == tenure.ServeEvent.GAINED:
                tokens[event.shard] = event.token
            elif event and event.kind == tenure.ServeEvent.RELEASE:
                time.sleep(after_s)
                if takes_over:
                    link.taken_over(event.shard, event.token)
                link.release(event.shard, event.token)

    thread = threading.Thread(target=run)
    thread.start()
    try:
        yield link, tokens
    finally:
        stops.set()
        thread.join()
        link.leave()
