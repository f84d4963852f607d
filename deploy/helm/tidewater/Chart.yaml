apiVersion: v2
name: tidewater
description: A Tidewater cluster, and its workers
type: application
version: 0.2.0
appVersion: 0.2.0
# Pods have had a label with their index since then.
kubeVersion: ">=1.28.0-0"
