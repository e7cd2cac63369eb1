# A ResourceManager that was slow to list all ends yielded no job at all

**Found by** a model-run test, as a lead. It was then shown on a real controller, with a stand-in for YARN.

**How it showed.** The list of all ended jobs took over 5 s, and the others came at once. The controller stored no run, so no rule could match a name.

**Cause.** One failed request discarded the others' answers. A leader's first listing is of all ends, and it stayed the first.

**Fix.** The running jobs count whatever happens to the ends. Recent ends are asked for first, by the leader's clock until YARN has given one, and count
if the full listing fails. With the running jobs alone, each would have been stored as failed when it ended.

**Cost.** One more request in each listing until a leader has seen an end. If its first full listing fails and there are recent ends, the older ones
come with the next, after 150 listings. A ResourceManager that is always that slow gives no earlier nights.

**Test.** `FollowingSourcesTest.aJobAndItsEndAreFoundThoughYarnCannotListAllEnds` and `aRunningJobIsFoundThoughYarnCanListNoEnds`.
