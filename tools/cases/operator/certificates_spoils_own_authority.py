"""The cluster's certificates are from an authority of the operator's own, under the usual names. `certificates` is then run, as for a new machine.

It must sign with that authority, or refuse. It must not replace sound certificates with ones that nobody accepts.
The control keeps the authority that `init-cluster` made.
"""

import os

import lab
from fleet import Fleet

HOSTS = {"m0": "127.0.0.2", "m1": "127.0.0.3", "m2": "127.0.0.4"}


def make(name, subject, *more):
    stem = lab.path("shop.certificates/" + name)
    key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", stem + ".key"]
    lab.run("openssl", "req", "-x509", *key, "-out", stem + ".pem", "-days", "365", "-subj", subject, *more)
    return stem


def case():
    fleet = Fleet("shop", "hello").new_file(",".join(HOSTS.values()))
    fleet.flags.append("--tls")
    if not lab.CONTROL:
        authority = make("authority", "/O=Skylark/CN=Skylark internal CA")
        for name, host in HOSTS.items():
            extensions = [f"subjectAltName=IP:{host}", "extendedKeyUsage=serverAuth,clientAuth", "basicConstraints=critical,CA:FALSE"]
            flags = [word for it in extensions for word in ("-addext", it)]
            make("machine-" + name, "/CN=" + name, "-CA", authority + ".pem", "-CAkey", authority + ".key", *flags)
    fleet.begin().command("services")
    fleet.stop()

    code, _ = lab.run(fleet.program, "certificates", "--config", fleet.file, check=False)
    folder = lab.path("shop.certificates")
    files = [os.path.join(folder, f"machine-{name}.pem") for name in HOSTS]
    if lab.run("openssl", "verify", "-CAfile", folder + "/authority.pem", *files, check=False)[0] == 0:
        fleet.start()["m0"].ready().command("services")
        return True, "certificates that the authority vouches for", "those, and a cluster that serves"
    first = fleet.start()["m0"]
    words = lab.until(lambda: "certificate" in (said := first.command("services", check=False)[1]) and said, "a refusal")
    return False, "certificates that the authority vouches for", f"`certificates` exits with {code}, and after a start: {words}"


lab.main(case, with_worker=False)
