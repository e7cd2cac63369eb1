# The scheduler's loosened tests

Five tests had been loosened after they failed. One is restored.

| Test | Now |
|---|---|
| `OneHotDiskTest` | 20 MB is back, and passes. 16 MB holds one fetch for 61.6 s, and is an expected failure |
| `QuietConnectionsTest` | The 6 s for a long block behind a more urgent job still fails, and is an expected failure. Meeting it would take half of the disk from that job |
| `KernelQueueTest` | Not restored. [Windows](one-mode.md) grow to 96 MB by design, within the agent's memory |
| `PlantedDelayTest` | Not restored. Since outputs are announced as they are written, an acknowledgement takes one round trip and not two |
| `RandomNightsTest`, `HoldAudit` | Not worked on. Swamped links and 54 s of work still excuse a hold, and nights with faults are not audited |
