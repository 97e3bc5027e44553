"""Reads every shard in recent and old epochs again and again, so that leaders answer both before and after their checkpoints and takeovers."""
import os
import random
import sys
from contextlib import suppress
from pathlib import Path
from time import sleep
import tenure
from wire import noter

work = Path(sys.argv[1])
note, client = noter(work / "history"), tenure.Client.for_dir(work / "pod", timeout=2)
while os.getppid() != 1:
    sleep(0.05)
    with suppress(tenure.Error):
        newest = client.read([0])[0].epoch
        for back in 0, random.randint(1, 10), random.randint(1, 100), random.randint(1, 2000):
            if (epoch := newest - back) > 0:
                answers = client.read(range(64), epoch=epoch)
                note("read", epoch=epoch, values={a.shard: a.value for a in answers if a.value})
