"""Backups in S3-compatible storage. The server is SeaweedFS, on loopback in the story's own network."""

import json
import os
import subprocess
from pathlib import Path

from harness import (
    Gateway,
    OneHost,
    ask,
    book,
    demand,
    end,
    need,
    program,
    spawn,
    stock,
    story,
    within,
)

KEY, SECRET = "tidewater-test", "tidewater-test-secret"
FILER, ENDPOINT, TLS_ENDPOINT = "127.0.0.1:8888", "http://127.0.0.1:8333", "https://127.0.0.1:8334"


def start_server():
    identity = {"name": "test", "credentials": [{"accessKey": KEY, "secretKey": SECRET}], "actions": ["Read", "Write", "List"]}
    Path("s3.json").write_text(json.dumps({"identities": [identity]}))
    Path("weed").mkdir()
    certify = """openssl req -x509 -newkey rsa:2048 -nodes -keyout s3.key -out s3.crt -subj /CN=s3
        -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE"""
    subprocess.run(certify.split(), check=True, capture_output=True)
    serve = """weed -logtostderr server -dir=weed -ip=127.0.0.1 -master.peers=none -master.telemetry=false
        -master.volumeSizeLimitMB=16 -volume.max=32 -volume.minFreeSpace=0 -filer.localSocket=filer.sock
        -s3 -s3.config=s3.json -s3.localSocket=s3.sock -s3.port.iceberg=0
        -s3.port.https=8334 -s3.cert.file=s3.crt -s3.key.file=s3.key"""
    spawn("weed", *serve.split())
    os.environ.update(AWS_ENDPOINT_URL=ENDPOINT, AWS_REGION="us-east-1", SSL_CERT_FILE="s3.crt")
    os.environ.update(AWS_ACCESS_KEY_ID=KEY, AWS_SECRET_ACCESS_KEY=SECRET, AWS_SESSION_TOKEN="")


def is_refused(words, advice, **environment):
    done = subprocess.run([program("skylark"), *words.split()], capture_output=True, text=True, env={**os.environ, **environment}, check=False)
    demand(done.returncode == 1 and advice in done.stderr, f"`{words}` exits with {done.returncode}, and says {done.stderr}")
    demand("X-Amz" not in done.stderr, f"`{words}` shows a signed URL")


@story(seconds=25, needs=["weed", "openssl"])
def a_backup_in_a_bucket_builds_on_an_earlier_one_and_is_restored_without_it(is_control):
    """The earlier backups are deleted before the restore. Control: they stay."""
    start_server()
    Gateway()
    old = OneHost("skylark", "--flush-ms", "0", "--gateway", Gateway.URL, name="old")
    stock(old)
    bookings = {it: book(old, it)["booking"] for it in map(str, range(300))}
    need("the bucket", lambda: ask("POST", FILER, "/buckets/backups/")[0] == 201)
    need("the server to take writes", lambda: ask("PUT", FILER, "/buckets/backups/probe", "x" * 10_000)[0] == 201)
    need("the server", lambda: ask("GET", ENDPOINT, "/")[0])

    def back_up(*flags):
        return json.loads(old.command("backup", "--json", *flags).stdout)

    # Rows that are in no checkpoint yet are always written, so it may take a few seconds for a backup to find nothing new.
    names = ["s3://backups/early/first"]
    back_up("--out", "on-disk")
    back_up("--out", names[0], "--base", "on-disk")

    def writes_little():
        names.append(f"s3://backups/early/a b+{len(names)}")
        report = back_up("--out", names[-1], "--base", names[-2])
        return report["written_bytes"] < report["bytes"] / 4

    demand(within(30, writes_little), "every backup writes the same rows again")
    bookings["late"] = book(old, "late")["booking"]
    back_up("--out", "s3://backups/last/", "--base", names[-1], "--s3-endpoint", TLS_ENDPOINT)

    is_refused("backup --dir old --out s3://backups/last", "a backup exists there")
    is_refused("backup --dir old --out s3://backups/early", "no part of a backup")
    is_refused("backup --dir old --out s3://backups", "s3://BUCKET/NAME")
    is_refused("backup --dir old --out s3://mistyped/next", "NoSuchBucket")
    is_refused("backup --dir old --out s3://backups/next", "SignatureDoesNotMatch", AWS_SECRET_ACCESS_KEY="mistyped")
    is_refused("backup --dir old --out s3://backups/next", "set AWS_ACCESS_KEY_ID", AWS_ACCESS_KEY_ID="")
    end(old.up)
    if not is_control:
        need("the deletion", lambda: ask("DELETE", FILER, "/buckets/backups/early?recursive=true")[0] == 204)
    is_refused("restore --dir new --from s3://backups/early --nothing-in-doubt", "NoSuchKey")

    restore = [old.program, "restore", "--dir", "new", "--from", "s3://backups/last", "--nothing-in-doubt"]
    demand(subprocess.run(restore, check=False).returncode == 0, "the restore fails")
    new = OneHost("skylark", "--flush-ms", "0", "--gateway", Gateway.URL, name="new")
    found = {it: new.insist("GET", f"/v1/checkouts/{it}")[1].get("booking") for it in bookings}
    demand(found == bookings, "some of the backup's bookings are missing")
