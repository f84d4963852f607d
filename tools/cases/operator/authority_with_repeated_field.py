"""The operator's own authority has a field twice in its name, as in DC=com, DC=skylark.

`certificates` is given its key, and so must sign with it. The control's name has each field once.
"""

import lab
from fleet import Fleet


def case():
    fleet, stem = Fleet("shop", "hello").new_file("127.0.0.2,127.0.0.3,127.0.0.4"), lab.path("shop.certificates/authority")
    subject = ("" if lab.CONTROL else "/DC=com") + "/DC=skylark/CN=Internal CA"
    key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", stem + ".key"]
    lab.run("openssl", "req", "-x509", *key, "-out", stem + ".pem", "-subj", subject)
    code, words = lab.run(fleet.program, "certificates", "--config", fleet.file, check=False)
    return code == 0, "new certificates", f"exit {code}: {words.splitlines()[0]}"


lab.main(case, with_worker=False)
