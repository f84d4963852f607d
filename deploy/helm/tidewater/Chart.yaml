apiVersion: v2
name: tidewater
description: A Tidewater cluster, and its workers
type: application
version: 0.1.0
appVersion: 0.1.0
# Pods have had a label with their index since then.
kubeVersion: ">=1.28.0-0"
