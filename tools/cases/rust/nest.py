import subprocess
import time

import lab as base
from lab import *
import twins_lab


def case(lab):
    new, old = base.APP, twins_lab.program(twins_lab.release())
    base.APP=old
    lab.start_cluster(twins_lab.release() / "bin/tidewater" if IN_WORKER else old)
    if IN_WORKER: lab.worker = lab.start_worker()
    lab.wait_until_ready(); time.sleep(1)
    runs=[]
    def batch(t,n):
        for r in runs: r.signal("go",n)
        (lab.folder/"gate-slow").unlink(missing_ok=True)
        for i in range(18):
            runs.append(r:=lab.start("nested",str(i),f"{t}{i}")); r.signal("go",0)
        time.sleep(2); lab.open("slow"); time.sleep(2.5)
    batch("old",1)
    for name, node in lab.nodes.items():
        node["command"][0] = BIN / "tidewater" if IN_WORKER else new
        lab.restart_node(name, "1")
    batch("mid",2)
    if IN_WORKER: base.APP=new; lab.deploy("2"); batch("neww",3)
    subprocess.run([BIN / "tidewater", "finish-upgrade", "--dir", lab.dir], check=True)
    batch("fin",4)
    lab.deploy("3")
    for r in runs: lab.once("PUT", f"/v1/workflows/{r.name}/signals/go/9", 9)
    time.sleep(4)
    for r in runs:
        e=r.ended()
        if not e: print(r.name,r.history()["state"],r.history()["reason"])
        elif e["status"]!="succeeded" or (0 in e["output"])+len(e.get("unread_signals",[]))!=1: print(r.name,e)
    return True,len(runs)
base.build = twins_lab.build_both
main(case, starts_cluster=False)
