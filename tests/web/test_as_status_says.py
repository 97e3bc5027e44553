"""The page says what `tenure status` says, and what is so."""

import re

from local_pod import SLOW_TO_SUSPECT, eventually
from test_real_pod import epoch_shown, open_page
