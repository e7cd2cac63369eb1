# The baseline commit

The baseline is commit 763686c. It is the first at which `./foreflow demo` ran real Spark jobs from start to finish under
`stock`, `local` and `foreflow` with right answers. Later versions are measured against it.

It was not yet a good product. One run of its demo gave 34.1 s for `stock`, 19.7 s for `local` and 24.7 s for
`foreflow`, so the controller made things worse than the gate alone. All tasks of a Spark executor share one connection
to a server, and the agent offered the gate only the oldest request on it: an unurgent fetch blocked urgent ones for up to
13 s.

On `mixed-night`, run alternately, it took 40.3, 39.7 and 39.5 s against d050ea0's 38.4, 38.2 and 38.6. A rule of the planner
was then corrected on that night, so [the later comparison](earlier-figures/replay.md#against-the-baseline-commit) uses a new one.
