"""TypeScript workers, with no bank."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2]))
from harness.cases import CONTROL
from harness.labs.typescript import Lab, main, need, within
from harness.waiting import NotSetUp as SetUpFailed
