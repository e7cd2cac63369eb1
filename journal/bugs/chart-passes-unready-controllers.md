# The chart's readiness passed controllers that were not ready

**Found by** a model that tested joining.

**How it showed.** A replica counted as ready before it had a leader or had caught up, so an upgrade or a drain could take down the next.

**Cause.** The probe only opened the status port. `/health` needs a client certificate, which a kubelet does not have.

**Fix.** The probe runs `foreflow ready`, which asks `/health` with the replica's own certificate.

**Cost.** Each controller's pod starts a short JVM every 10 s. With no majority, no pod is ready, and a rolling upgrade waits until they are deleted by hand.

**Tests.** `ChartIT` runs the chart's probe against a leader, and against one replica of three. No kubelet has run it.
