"""A route of one's own works for 300 ms, signals a run, hears NotFound, starts the run and signals it again. No fault.

The second signal, and each of its 20 repeats, is taken for a stale try of the first. With --control the route does no work first.
"""

import os
import shutil
import subprocess

import lab


def build():
    """It needs axum, which `lab.build_rust` does not give."""
    with lab.locked("http-own-route") as folder:
        with open(folder + "/Cargo.toml", "w") as file:
            file.write('[package]\nname = "http-own-route"\nversion = "0.0.0"\nedition = "2024"\n')
            file.write(f'[[bin]]\nname = "http-own-route"\npath = "{lab.HERE}/own_route/main.rs"\n')
            file.write(f'[dependencies]\ntidewater = {{ path = "{lab.under("TIDEWATER_SOURCE", "crates/tidewater")}" }}\n')
            file.write('axum = { version = "0.8", default-features = false }\ntokio = { version = "1", features = ["time"] }\n[workspace]\n')
        shutil.copyfile(lab.under("TIDEWATER_SOURCE", "Cargo.lock"), folder + "/Cargo.lock")
        env = {**os.environ, "CARGO_TARGET_DIR": lab.under("CARGO_TARGET_DIR", "")}
        subprocess.run(["cargo", "build", "-q", "--release"], cwd=folder, env=env, check=True)


def case():
    cluster = lab.Cluster(lab.under("CARGO_TARGET_DIR", "release/http-own-route")).up()
    answers = [cluster.call("PUT", f"/carts/cart-{it}/{0 if lab.CONTROL else 300}") for it in range(3)]
    return answers == [(200, "Durable")] * 3, "three times 200 Durable", answers


lab.main(case, build)
