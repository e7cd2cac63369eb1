# A controller that started before its address ended for good

**Found by** a model that tested the operator's tools.

**How it showed.** After a restart of all three, with one address 8 s late, the cluster had no leader.

**Cause.** `ThisMachine.findAmong` took a late name for a passing fault, but not a late address.

**Fix.** It exits with 1 when no peer is this machine, and [the units always restart](disk-outage-ends-controller-for-good.md).

**Cost.** None.

**Test.** `ThisMachineTest.anAddressMayOnlyBeLate`.
