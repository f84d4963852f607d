# A cluster that was wholly down raised no alert, if Prometheus scraped another

**Mended.** Broken promise.

An independent test of [what is assumed of Prometheus](../finds/reports.md) found it, with a real server and two clusters.

**Cause.** `TidewaterNotScraped` was `absent` over all jobs, so the living cluster hid the dead one.

**Fix.** The rule also fires for each job that is still configured, has had Tidewater's metrics within a week, and has none now.
The report's own proposal left out the first condition, and would have raised an alert for a cluster that was removed on purpose.

**Test.** `tools/cases/run reports/dead_cluster_raises_no_alert`.

**Cost.** Each evaluation reads a week of one series for each node and ingress. Beside a living cluster, the alert ends after that week.
