"""A SeaweedFS server in the case's own network, behind a proxy that can spoil exchanges."""
import http.server
import threading

import lab
from lab import *
from harness import builds, launch
from harness.processes import Process


def install():
    return {"WEED": builds.from_conda_forge("admitted-seaweedfs", "seaweedfs=4.18") + "/weed"}


def exchange(port, method, path, body=b"", headers=None):
    link = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
    try:
        link.request(method, path, body, headers or {})
        reply = link.getresponse()
        return reply.status, reply.getheaders(), reply.read()
    except OSError:
        return 0, [], b""
    finally:
        link.close()


class Bucket:
    """`meddle(method, path, body, forward)` gives the answer, or None to hang up."""

    def __init__(self):
        self.meddle, bucket = lambda method, path, body, forward: forward(body), self
        with open(f"{lab.ROOT}/s3.json", "w") as file:
            json.dump({"identities": [{"name": "test", "credentials": [{"accessKey": "test", "secretKey": "test-secret"}], "actions": ["Read", "Write", "List"]}]}, file)
        flags = """-logtostderr server -dir=/tmp -ip=127.0.0.1 -master.peers=none -master.telemetry=false -master.volumeSizeLimitMB=64 -volume.max=40
            -volume.minFreeSpace=0 -filer.localSocket=filer.sock -s3 -s3.config=s3.json -s3.localSocket=s3.sock -s3.port.iceberg=0"""
        # The server keeps sockets with fixed names in /tmp, so it gets a /tmp of its own.
        alone = 'exec 3< "$WEED" && mount -t tmpfs tmpfs /tmp && cp s3.json /tmp && cd /tmp && TMPDIR=/tmp exec /proc/self/fd/3 "$@"'
        Process(f"{lab.ROOT}/weed.output", ["unshare", "--mount", "sh", "-c", alone, "-", *flags.split()], cwd=lab.ROOT)
        os.environ.update(AWS_ENDPOINT_URL="http://127.0.0.1:8400", AWS_REGION="us-east-1", AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test-secret", AWS_SESSION_TOKEN="")

        class Proxy(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def relay(self):
                body = self.rfile.read(length := int(self.headers.get("content-length", 0)))
                forward = lambda body: exchange(8333, self.command, self.path, body, dict(self.headers))
                if len(body) < length or not (answer := bucket.meddle(self.command, self.path.split("?")[0], body, forward)):
                    self.close_connection = True
                    return
                self.send_response_only(answer[0])
                [self.send_header(*it) for it in answer[1] if it[0].lower() not in ("content-length", "transfer-encoding")]
                self.send_header("content-length", len(answer[2])), self.end_headers(), self.wfile.write(answer[2])

            do_GET = do_PUT = do_DELETE = do_POST = do_HEAD = relay

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 8400), Proxy)
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        assert within(60, lambda: exchange(8888, "POST", "/buckets/backups/")[0] == 201), "no bucket"
        assert within(60, lambda: exchange(8888, "PUT", "/buckets/backups/probe", b"x" * 10_000)[0] == 201), "no volume"
        assert within(60, lambda: exchange(8333, "GET", "/")[0]), "no S3 server"


class Restored(Cluster):
    """One `up` on a restored folder."""

    def __init__(self, program, folder):
        self.program, self.folder = program, folder
        self.ups = {0: Process(f"{folder}.out", [program, "up", "--dir", folder])}
        listed = launch.await_listing(folder)
        self.token, self.ingress = listed["token"], launch.ingresses(listed)[0]

    def address(self, n):
        return self.ingress
