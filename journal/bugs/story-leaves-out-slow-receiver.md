# A shuffle's story named every host but the slow one

**Found by** a model that tested the pages in Chromium, with [the report's faults](pages-name-wrong-causes.md).

**How it showed.** One host's link took 37 s of a 39 s night, and the live page named only those that sent to it. A job that the network held up had a disk named first. The focus stayed at a position when rows changed places, and the map of uplinks moved at each refresh.

**Cause.** Agents booked backed-up answers to the sender alone. Sentences had a fixed order. Rows are patched by position, and the map stood under a table of changing height.

**Fix.** Each agent reports the receiver that it waited for the longest, and the story names one that has two thirds of that time. The network comes first when it took most of the wait. The focus follows its row, and the map stands above the table.

**Cost.** Up to nine counts for each shuffle in an agent. Older agents name no receiver.

**Tests.** `FetchMeterTest.findsTheOneSlowReceiverAmongThousands`, `StoriesTest.namesTheHostThatAllAnswersWaitedForAndThatBeforeAnyDisk` and `LivePageIT`.
