# Manifests for a real model, and a real API server to check them

**Problem.** The manifests deployed only the fake model. Their test checked schemas, and so missed that etcd's pod broke the `restricted` pod security level. Only the chosen options were built.

## The check

A dry run of a Deployment only warns of a bad template, since the level is enforced on pods. So `cargo xtask test-kubernetes` also runs the controller manager, and waits until each workload has a pod.
It then spoils etcd's manifest, and waits for the event that forbids that pod. A kubelet would need a container runtime and images, which the tests do not have.

## A pod's zone

| | |
|---|---|
| A workload for each zone | Works on any release, but triples the files and the autoscalers, and names the zones |
| An init container that asks for its node | Every pod would need a token that can read nodes |
| **The label that Kubernetes copies to the pod** | One line. It needs 1.35, or a feature gate |

On a cluster without that, `--zone` is empty, and the node exits with an error. To take that for no zone would let pages cross zones with nobody told.
The check of this first failed because its binding did not say that its target is a `Node`, as the scheduler's does.

## The usage log's disk

An `emptyDir` goes with its pod. One shared volume would be simple to sum, but its failure would stop every gateway at once. So gateways are a StatefulSet, with a volume each.

## Scaling

`baton_workers_wanted` is a difference, and an autoscaler multiplies. Counting scraped workers would make the sum jump whenever a scrape fails, so gateways now also report the number that the difference is from, as `baton_workers_listed`.
The gauge does not say which stage is short, and vLLM's workers cannot change theirs. So the two stages grow in a fixed ratio. A gauge for each stage would waste fewer GPUs, and is not built.

## One chart

There were two sets of manifests, 851 lines, in which prefill and decode differed by their names. A second model meant copying four files, and editing a fifth.

| Option | |
|---|---|
| Kustomize | Not built. It has no loop, so each model would still be a folder of patches |
| A chart whose table is founded by a hook | Not built. `helm install --wait` runs hooks once the replicas are ready, and they are ready only once founded |
| A chart with an ordinary Job, named by its revision | Kept. A Job cannot be changed, and the test upgrades the image while the first is still there |

The mock's gateways were a Deployment, and are now the same StatefulSet. The tests that run its command lines now need `helm`, and are skipped without it except in CI.

The two autoscalers used to divide one number, a third to two thirds. With fixed roles that was wrong whenever one stage was short: one full prefill beside seven idle decodes asked for six workers fewer.
Gateways now size each stage. Refusals are laid to the stage that has more workers short of something. That has a unit test, and has not driven an autoscaler.
