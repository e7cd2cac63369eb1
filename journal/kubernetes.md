# Spark on Kubernetes

**Problem.** Tried as a new user would, Foreflow gave nothing to Spark on Kubernetes. There is no shuffle service there, so each executor serves its own blocks. Its paths, its address and
its process id mean nothing on the node, its log is the kubelet's, and all of Spark's images run as the same user, 185.

## How a pod's hook meets the agent

| Option | Why not, or why |
|---|---|
| Mount the agent's directory into every pod | This was the plan. The door rests on users and modes, and a pod chooses its user, which may be root. It could replace the door, and hold other pods' fetches. Pod Security's `baseline` level also forbids `hostPath` |
| The same read-only, but for `knocks` | A root pod can still list the knocks, and so open other pods' pipes |
| The agent makes a door in each pod's `emptyDir` | The agent would need every pod's volumes writable, and would create, delete and change modes in a directory where the pod can swap any name for a link |
| A port on the node | Nothing says which pod has connected, and a pod in the host's network can take the port first |
| **The hook makes two pipes in its pod's `emptyDir`** | Chosen. No pod can reach another's volume, and the agent mounts them all read-only, since that does not stop a pipe from being written to. Java 8 cannot make a pipe, so the hook runs `mkfifo` |

With no agent, the hook's thread waits in `open` for ever, at no cost.

Java does not start if `-javaagent` names a missing jar, so a jar that the DaemonSet left on each node would fail executors on any node that it had not reached. The jar therefore travels with
the pod, and the option with the jar. Spark's entry point passes every variable named `SPARK_JAVA_OPT_*` to Java, so an image or a pod template can carry both, and leave a job's own options alone.

## What the agent is told, and by whom

A pod's description in the API server has its application, its volumes and its address. It also has `_SPARK_AUTH_SECRET` in plain text, and no role can be limited to one node's pods.
So agents do not get to read pods.

| Needed | Source | What lost |
|---|---|---|
| The application | A link that the hook makes from `SPARK_APPLICATION_ID` | The log never names it |
| The directories | The log gives each `blockmgr-UUID`, which is then looked for on the disks | `/proc/PID/root` needs the host's process ids and `SYS_PTRACE` |
| Each address's node | The endpoint slices of a Service that selects executors | Nodes' `podCIDR` is wrong or missing under network plugins that give out addresses themselves |

A pod can claim another application's id, as it could claim its labels. That can cost the other its read-ahead, and nothing more, and it must first learn a random id.
[Pods of other namespaces are now kept apart](bugs/pod-claims-anothers-id.md).

## Memory

Linux charges a page to the group that first brings it in. What a map writes is charged to its executor, whose limit is its heap and an overhead, so **a pod's shuffle leaves the cache even on
a node with memory to spare**. What the agent reads ahead is charged to the agent, and an executor that sends those pages pays nothing.

The agent makes its pages active, and the kubelet counts active pages as memory in use when it decides to evict. An agent with no limit could thus put a node under pressure. So the chart gives it
a request equal to its limit: the scheduler sets that much aside, and the agent already keeps within 90% of its group's limit. This needed no code.

## The question for more machines

An API server runs on loopback, but a kubelet takes over its machine's control groups and network. So one machine leaves this open: **under a real kubelet, can the chart's unprivileged agent reach
the pipes, logs and files of real Spark pods, and does reading ahead into its own group shorten their shuffle?** Two machines are the fewest that also have a node with no agent.
[The scripts](../lab/kubernetes/README.md) were written first.

## Figures

Both were virtual machines with AMD EPYC processors, Kubernetes 1.34, containerd 1.6 and control groups version 1. Spark 4.3 repartitioned 3.2 GB in blocks of 100 kB, with two executors of four cores on one
[spindle](../lab/spindle/README.md). Each had 1.5 GiB and the agent 1 GiB, or else each had 2 GiB. Writing the bytes takes 21 s, and so does reading them. Every answer was right, and no task was lost. Seconds:

| | Maps | Reducers |
|---|---|---|
| Direct, `read_ahead_kb` 512, 1024, 2048 and 4096 | 13.8, 13.5, 13.9, 13.4 | 61.9, 51.9, 49.2, 70.5 |
| Foreflow as first written, 1024 | 19.9 | 77.1 |
| The same at 2048, as are all below | 19.9, 19.0, 20.1 | **55.9, 52.0, 78.1** |
| Direct, in turn with those | 13.9, 13.4, 14.9 | 48.7, 48.2, 46.3 |
| Foreflow, mended | 19.3, 19.5, 19.7, 19.3, 19.2 | 30.6, 29.5, 29.7, 28.3, 28.6 |
| Direct, in turn with the last three | 13.6, 14.6, 13.3 | 47.6, 46.5, 49.7 |
| Foreflow, the agent killed 4 s after the maps | 19.4 | 31.3 |
| Foreflow, executors logging at `WARN` once started | 19.3 | 29.9 |
| Foreflow, one executor and one agent on each machine | 9.9 | 14.5 |

Direct's maps end sooner, probably because its larger pods keep more dirty pages. One run of a SQL join, aggregation and sort took 67.2 s against 85.7. Half of the repartition also ran on a `hostPath`, on local
claims, from the pod template, and with one executor on a node that had no agent. Logs were rotated at 64 kB.

## What failed

**Foreflow lost at first.** The agent knew two kinds of host: one whose tasks read all of its files themselves, and one whose tasks fetch them all. With two pods on a node, a task does both. Its request to its
neighbour was taken for another host's, which stopped the stage's prediction, and also for proof that no task reads a file. So blocks that tasks had read themselves kept their memory. A range now counts as another host's only
if every pod here was asked for it, and a neighbour's request starts a local reducer. The two changes were raced only together. The run at `WARN`, which has no task lines to predict from, suggests that the second does nearly all.

**The first disks were not slow.** The machines' cap on their disks did not slow the pods' reads, and direct took 2.4 s for 1.6 GB. Hence the spindles.

**A job that succeeded counted as failed** if its driver's pod was deleted between two listings. When a running pod goes missing, the leader now asks for the changes since its last listing.

**Spills are not read ahead.** The agent said that Linux would not tell it which pages are cached. The chart asks for the runtime's default seccomp profile, which lists the calls that it allows.
Debian's containerd 1.6.20 names `futex_waitv` and `memfd_secret`, but not `cachestat`. [containerd added it](https://github.com/containerd/containerd/pull/9684) in January 2024, and it needs libseccomp 2.5.5. A newer runtime has not been tried.
The chart keeps the profile: the agent reads every pod's volumes, and is the last container that should run unconfined. [The other ways to test a page](bugs/spill-on-hung-disk-stops-agent.md) can stop the agent, or read the page.
