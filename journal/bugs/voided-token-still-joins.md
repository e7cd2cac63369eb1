# A voided token still admitted a host

**Found by** a model that tested joining.

**How it showed.** The operator's clock was 30 s ahead. A token that was made 5 s before `--void-tokens` went on working.

**Cause.** The token's date, by the operator's clock, was compared with the voiding's, by the leader's. A slow leader could also move the voiding back.

**Fix.** Voidings have rising numbers, and a token names the last before it. See [the decision](../trust-without-clocks.md).

**Cost.** `foreflow token` asks the leader, if one answers. Helm's tokens still go by their dates.

**Test.** `RosterRulesTest` and `VoidingsTest`.
