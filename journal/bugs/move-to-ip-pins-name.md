# `replica replace` with an IP address overrode a host name for good

**Found by** the test of the core, model-run, as a lead. It was then shown on real programs.

**How it showed.** The files named each replica by host name, and the command was given the newcomer's IP address. The name led there too, so no file needed editing.
Later another machine took over the name, which the manual says is enough. The others went on dialling the IP address, and it did not join in 40 s. It joined if the command had been given the name.

**Cause.** A move overrides the earlier addresses of its place, and they are compared as text. So the name counted as an earlier address, and only an edit of the files could end that.

**Fix.** While a move to an IP address overrides a name, the replica looks the name up each second. Once it leads to that address, and to no other of the same version of IP, the replica strikes it from the move's earlier addresses, stores that, and dials by name.

Comparing them only at the command would have missed a name that lags, which is a likely reason to give an IP address. Ending the move for all would have failed a replica whose file has the old IP address.
A move to another name is left alone, since a stale answer could make that name look like the old machine's.

**Cost.** Each replica connects to the newcomer once more. One that is down for the whole time in which the name leads there keeps the override, until `replica replace` is given the name.

**Test.** `NameTakeoverTest.aMoveToAnIpAddressDoesNotOutliveTheNamesArrivalThere`, and `MovesTest.aNameThatHasFollowedAMoveIsOverriddenOnlyByTheNext`.
