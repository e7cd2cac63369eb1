# A late disk made the service a guest

**Found by** a model that tested the agent.

**How it showed.** An agent that started before its disk was mounted managed none of 40 MB.

**Cause.** The disks' owners, whose hooks are trusted, were read once.

**Fix.** They are read every second. A hook whose standing has changed is sent away, knocks again, and repeats its registrations.

**Cost.** One `stat` a second for each disk.

**Test.** `PorterTest.theOwnerOfADiskIsTrustedWheneverItAppears`.
