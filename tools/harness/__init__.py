"""What the stories and the cases share. Each runs in a process, a network and a folder of its own.

The stories import these names. The cases import the modules, through their folders' `lab.py`.
"""

import os

from .builds import program
from .clusters import Machines, OneHost
from .marks import demand, known_issue, story
from .network import cut
from .processes import end, last_words
from .programs import Gateway, PlainGateway, book, greet, order, stock
from .waiting import NotSetUp, each, need, steadily, within
from .world import ask, spawn

# Most scripts stage a fault of one service's shard, and watch the others. With this set to nothing, they run on shared shards.
os.environ.setdefault("TIDEWATER_OWN_SHARDS", "all")

__all__ = [
    "Gateway", "Machines", "NotSetUp", "OneHost", "PlainGateway", "ask", "book", "cut", "demand", "each", "end", "greet", "known_issue",
    "last_words", "need", "order", "program", "spawn", "steadily", "stock", "story", "within",
]
