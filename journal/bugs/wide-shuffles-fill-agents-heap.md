# Wide shuffles filled the agent's heap

**Found by** a model that tested the agent under stress.

**How it showed.** The agent ran out of memory after 30,000 outputs of 50,000 partitions, within every stated limit.

**Cause.** Marks on blocks take about a byte each, and stayed until their file was deleted. They were bounded for one shuffle, and not for the host. Those of open and finished fetches had no bound.

**Fix.** `BookSpace` shares 128 MB among all shuffles. The one that was used longest ago loses its marks. If all are in use, the new one gets none, and its application is named under the limit `blocks`. Open fetches are kept as ranges.

**Cost.** A shuffle that lost its marks may have blocks read again that it had sent.

**Test.** `WideShufflesTest`.
