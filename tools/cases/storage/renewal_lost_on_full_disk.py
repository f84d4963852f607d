#!/usr/bin/env python3
"""A machine's certificate is renewed while its disk is full for a few seconds. Control: the disk has room."""
import functools
import ssl

from lab import *


def case():
    c = Cluster(3, 1, "--tls", "--no-log-files", "--gateway", "http://127.0.0.1:9000")
    issued = f"{c.root}/cluster.certificates"
    context = ssl.create_default_context(cafile=f"{issued}/authority.pem")
    http.client.HTTPConnection = functools.partial(http.client.HTTPSConnection, context=context)
    tmpfs(c.dir(0), 200)
    c.begin()
    shown = lambda: ssl.get_server_certificate(("127.0.0.2", 7001), timeout=20)
    old, filler = shown(), Path(f"{c.dir(0)}/other-files")
    subprocess.run(["dd", "if=/dev/zero", f"of={filler}", "bs=1M", *["count=1"] * CONTROL], capture_output=True, check=False)
    [os.remove(path) for path in glob.glob(f"{issued}/machine-m0.*")]
    sh(c.program, "certificates", "--config", c.file)
    has_failed = lambda: any("certificates have changed" in it and "No space" in it for it in Path(f"{c.root}/m0.out").read_text().splitlines())
    assert within(20, lambda: has_failed() or shown() != old), "the renewal was not noticed"
    filler.unlink()
    assert within(60, c.is_well), "the node has not caught up"
    is_renewed = within(20, lambda: shown() != old, 0.5)
    return is_renewed, "the new certificate once the disk has room", f"the {'new' if is_renewed else 'old'} one, with every shard caught up"


os.environ["DEPOT"] = f"{os.environ['TIDEWATER_BIN']}/skylark"
run(case)
