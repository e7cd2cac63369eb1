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

## Memory

Linux charges a page to the group that first brings it in. What a map writes is charged to its executor, whose limit is its heap and an overhead, so **a pod's shuffle leaves the cache even on
a node with memory to spare**. What the agent reads ahead is charged to the agent, and an executor that sends those pages pays nothing.

The agent makes its pages active, and the kubelet counts active pages as memory in use when it decides to evict. An agent with no limit could thus put a node under pressure. So the chart gives it
a request equal to its limit: the scheduler sets that much aside, and the agent already keeps within 90% of its group's limit. This needed no code.

## The question for more machines

An API server runs on loopback, but a kubelet takes over its machine's control groups and network. So one machine leaves this open: **under a real kubelet, can the chart's unprivileged agent reach
the pipes, logs and files of real Spark pods, and does reading ahead into its own group shorten their shuffle?** Two machines are the fewest that also have a node with no agent.
[The scripts](../lab/kubernetes/README.md) were written first.
