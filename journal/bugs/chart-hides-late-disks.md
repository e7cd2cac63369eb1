# The chart's agents could not see a disk that was mounted late

**Found by** a model that read the code.

**How it showed.** By reading only: Kubernetes hides later mounts from a container, so that disk would stay unmanaged.

**Cause.** The chart set no `mountPropagation`.

**Fix.** Each of `agent.disks` has `HostToContainer`. The kubelet's directories do not, since they hold other pods' Secrets and claims.

**Cost.** Kubernetes forbids `recursiveReadOnly` beside it, so only files' modes keep the agent from writing to such a mount.

**Tests.** `ChartIT.anAgentSeesADiskThatIsMountedAfterItsStart` has a real API server accept it. No kubelet has run it.
