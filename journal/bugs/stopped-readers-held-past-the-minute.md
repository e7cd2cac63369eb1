# Fetches were held for over a minute at disks with little work

**Found by** a model that took the excuses out of the simulator's audit of holds.

**How it showed.** In 51 of about 1,240 simulated nights a fetch was held for 60 to 170 s, though its disk could have served its queue in a minute.

**Cause.** A fetch that waited for a slow or stopped connection had no limit before the last one.

**Fix.** It [goes at 59 s](../holds-of-a-minute.md), unless that could collapse its disk. Four of those nights still fail.

**Cost.** Under 0.6% of the makespan over the nights that had such holds, and up to 18% for one with little memory.

**Test.** `RandomNightsTest`, and `SwampedDiskTest.aReaderThatHasStoppedHasNoFetchHeldForAMinute`.
