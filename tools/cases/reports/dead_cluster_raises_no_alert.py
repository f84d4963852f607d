"""One Prometheus has the project's alert rules, and scrapes two clusters, each as a job. One cluster stops altogether.

In the control it scrapes only that one. An alert that is pending counts, so that no `for` need be waited out.
"""

import json
import urllib.parse

import lab

prometheus = lambda: lab.tool("prometheus", "prometheus=2.34.0")


def api(path):
    try:
        return json.load(lab.OPENER.open("http://127.0.0.1:9090/api/v1/" + path, timeout=5))["data"]
    except OSError:
        return {}


def case(it):
    jobs = []
    for name in ["production"] if lab.CONTROL else ["staging", "production"]:
        it.up(name)
        lab.need(30, it.is_settled, "leaders")
        targets = [url.removeprefix("http://") for url in it.cluster["ingress"]]
        jobs.append({"job_name": name, "authorization": {"credentials": it.cluster["token"]}, "static_configs": [{"targets": targets}]})
    with open(it.root + "/prometheus.yml", "w") as file:
        often = {"scrape_interval": "2s", "evaluation_interval": "2s"}
        json.dump({"global": often, "rule_files": [lab.source("deploy/prometheus/alerts.yml")], "scrape_configs": jobs}, file)
    it.spawn("prometheus", [prometheus(), "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address=127.0.0.1:9090"])
    series = lambda query: api("query?query=" + urllib.parse.quote(query)).get("result", [])
    lab.need(60, lambda: len(series("tidewater_node_up == 1")) == 9 * len(jobs), "every scrape")
    lab.need(30, lambda: api("alerts").get("alerts") == [], "no alert")

    it.stop(it.server)
    lab.need(30, lambda: len(series('up{job="production"} == 0')) == 3, "failed scrapes")
    lab.within(8, lambda: False)
    alerts = lab.within(30, lambda: [alert["labels"]["alertname"] for alert in api("alerts")["alerts"]])
    return bool(alerts), "an alert for a cluster that is wholly down", f"the alerts {alerts}"


lab.main(case, prometheus)
