#!/usr/bin/env python3
"""m4 is decommissioned and taken out of the cluster file. Then m1 starts with that file, on an image from before.

--control: m1 keeps its disk.
"""
import re
import sys

sys.dont_write_bytecode = True
from lab import CONTROL, Lab, need, run, within


def case(lab: Lab) -> tuple[bool, str, str]:
    m0, m1, _, _, m4 = lab.begin(5, create=["--coordinator-replicas", "3"], flags=["--stop-notice-s", "0"])
    m1.stop()
    m1.take_image()
    m1.start()
    m0.await_ok(180)
    m0.must("decommission", "m4")
    m4.stop()
    lab.edit(lambda text: re.sub(r'.*name = "m4".*\n', "", text))
    m1.stop()
    CONTROL or m1.put_image_back()
    m1.take_file()
    need(m0.insist("meanwhile", 180), "the others do not serve")
    m1.start()
    within(180, lambda: m1.process.poll() is not None or m1.checkout("after")[0] == 200)
    has_ended = m1.process.poll() is not None
    is_ok = not has_ended and m1.insist("after")
    return not is_ok, "m1 starts and serves", "just that" if is_ok else "`up` refuses the file" if has_ended else "no answer"


run(case)
