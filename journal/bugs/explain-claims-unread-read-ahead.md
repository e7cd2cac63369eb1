# `explain` said that cached blocks had been read ahead

**Found by** a model that tested the answers about nights.

**How it showed.** For four cached shuffles it claimed 408 MB, where reducers had taken 127 MB of what the agent had read.

**Cause.** While all seems cached, the scheduler lets every small block pass as a hit, and each hit counted as read ahead.

**Fix.** A hit counts only if the agent holds the block as loaded.

**Cost.** One more look at a bit set for each hit.

**Test.** `AllCachedTest.aBlockThatOnlySeemsCachedWasNotReadAhead`.
