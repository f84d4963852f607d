"""What the stories share. Each story runs in a process, a network and a folder of its own."""

from .clusters import Machines, OneHost
from .marks import demand, known_issue, story
from .programs import Gateway, PlainGateway, book, greet, order, stock
from .world import NotSetUp, ask, cut, each, end, last_words, need, program, spawn, steadily, within
