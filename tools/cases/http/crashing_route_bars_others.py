"""One route of the application's own crashes on four requests. Then another route, which has as many segments, is asked.

In the control it crashes on two.
"""

import os
import shutil
import subprocess
import time
from pathlib import Path

import lab


def build() -> None:
    """It needs axum, which `lab.build_rust` does not give."""
    with lab.locked("http-fragile-route") as folder:
        Path(folder, "Cargo.toml").write_text(
            '[package]\nname = "http-fragile-route"\nversion = "0.0.0"\nedition = "2024"\n'
            f'[[bin]]\nname = "http-fragile-route"\npath = "{lab.HERE}/fragile_route/main.rs"\n'
            f'[dependencies]\ntidewater = {{ path = "{lab.under("TIDEWATER_SOURCE", "crates/tidewater")}" }}\n'
            'axum = { version = "0.8", default-features = false }\n[workspace]\n'
        )
        shutil.copyfile(lab.under("TIDEWATER_SOURCE", "Cargo.lock"), folder + "/Cargo.lock")
        env = {**os.environ, "CARGO_TARGET_DIR": lab.under("CARGO_TARGET_DIR", "")}
        subprocess.run(["cargo", "build", "-q", "--release"], cwd=folder, env=env, check=True)


def case() -> tuple[bool, str, object]:
    cluster = lab.Cluster(lab.under("CARGO_TARGET_DIR", "release/http-fragile-route")).up("--shards", "1")
    for number in range(2 if lab.CONTROL else 4):
        # The third crash holds the route back for four seconds.
        time.sleep(5 * (number == 3))
        starts = cluster.starts()
        cluster.call("GET", f"/v1/reports/{number}")
        lab.until(lambda starts=starts: cluster.starts() != starts, "the restart")
        cluster.settle()
    answer = cluster.call("GET", "/v1/orders/1", node=1)
    return answer[0] == 200, "200 from the sound route", answer


lab.main(case, build)
