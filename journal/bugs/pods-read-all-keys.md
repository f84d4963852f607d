# In the Helm chart, every node could read all the machines' keys

**Mended.** Security.

Found by reading the manual, which admitted it.

## How it showed

A node that had fallen to an attacker could link and vote as any other.

## Cause

A StatefulSet's pods share one template, and so one list of the Secret's items.

## Fix

Only a shell script in a container of its own mounts the Secret. It copies the machine's files to a volume in memory, before the node starts and whenever they change. The Job for `init` gets no machine's key.

A `subPathExpr` needs no script, but never shows a renewed certificate. One StatefulSet for each machine would restart all pods at once.

## Test

`tools/kubernetes/run` lists the keys in each node's mounts, and changes its certificate.

## Cost

Two more containers in each pod, with a tenth of a core and 32 MiB. The image needs a shell.

## What is left

The kubelet still fetches the whole Secret, so whoever controls a Kubernetes node has every key.
