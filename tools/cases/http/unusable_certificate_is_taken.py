"""A cluster with TLS and a cluster file gets renewed certificates that its own nodes refuse. Then one node is cut off for 15 s.

They come from another authority than `authority.pem`, or with --server-only allow only server authentication. The control's are sound.
"""

import json
import os
import ssl
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

import lab

SERVER_ONLY = "--server-only" in sys.argv and not lab.CONTROL
IS_FOREIGN = "--server-only" not in sys.argv and not lab.CONTROL
HOSTS = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]


def run(command, **options):
    done = subprocess.run(command, cwd=lab.root, capture_output=True, text=True, timeout=60, **options, check=False)
    lab.need(done.returncode == 0, done.stdout + done.stderr)


def renew(number):
    new_key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    if IS_FOREIGN and number == 0:
        run(f"openssl req -x509 {new_key} -subj /CN=other -keyout other.key -out other.pem".split())
    signer = "other" if IS_FOREIGN else "cluster.certificates/authority"
    with open(lab.path("extensions"), "w") as file:
        file.write(f"subjectAltName=IP:{HOSTS[number]}\nextendedKeyUsage=serverAuth{'' if SERVER_ONLY else ',clientAuth'}\n")
    run(f"openssl req {new_key} -subj /CN=m{number} -keyout new.key -out new.csr".split())
    run(f"openssl x509 -req -in new.csr -CA {signer}.pem -CAkey {signer}.key -set_serial {number + 1} -days 365 -extfile extensions -out new.pem".split())
    for ending in "key", "pem":
        os.replace(lab.path("new." + ending), lab.path(f"cluster.certificates/machine-m{number}.{ending}"))


def case():
    program = lab.under("TIDEWATER_BIN", "hello")
    run([program, "init-cluster", ",".join(HOSTS)])
    for number in range(3):
        lab.spawn([program, "up", "--dir", f"m{number}", "--config", "cluster.toml", "--machine", f"m{number}", "--tls"], "up.log", cwd=lab.root)
    lab.until(lambda: os.path.exists(lab.path("m0/plan.json")), "`up`")
    run([program, "init", "--dir", "m0"])
    lab.until(lambda: all(os.path.exists(lab.path(f"m{it}/cluster.json")) for it in range(3)), "the cluster")
    infos = [json.loads(Path(lab.path(f"m{it}/cluster.json")).read_text()) for it in range(3)]
    context = ssl.create_default_context(cafile=lab.path("cluster.certificates/authority.pem"))
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))

    def greet(url):
        try:
            headers = {"Authorization": "Bearer " + infos[0]["token"]}
            return opener.open(urllib.request.Request(url + "/v1/workflows/greeter/greet/1", b'"Ada"', headers, method="PUT"), timeout=15).status
        except OSError as error:
            return getattr(error, "code", None) or str(error)[:60]

    everywhere = lambda: [greet(url) for url in sorted(infos[0]["ingress"])]
    lab.until(lambda: everywhere() == [200] * 3, "every ingress")
    for number in range(3):
        renew(number)
    time.sleep(6)
    lab.say([line.strip()[-200:] for name in os.listdir(lab.path("m0/logs")) for line in Path(lab.path("m0/logs/" + name)).read_text().splitlines() if "certificates" in line])
    lab.drop("ip saddr 127.0.0.4 ip daddr { 127.0.0.2, 127.0.0.3 }", "ip daddr 127.0.0.4 ip saddr { 127.0.0.2, 127.0.0.3 }")
    time.sleep(15)
    lab.heal()
    time.sleep(15)
    answers = everywhere()
    return answers == [200] * 3, "certificates that cannot be used leave the old ones in use, and every ingress answers 200", answers


lab.main(case)
