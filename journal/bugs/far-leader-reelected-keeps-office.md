# A distant leader that was elected again kept office

**Found by** a model that tested a fix for [futile handovers](futile-handovers-delay-real-one.md).

**How it showed.** A controller 200 ms from the agents handed office on, and was elected again when its heir restarted. No agent then had a lease for over 60 s. Without that fix it took 22 s.

**Cause.** The fix waited five minutes after one handover for missing leases, even one that had brought them back.

**Fix.** Each leader tells the others whether it copes. A replica that is elected after one that did forgets its handovers. Otherwise its wait only doubles.

**Cost.** A trouble that every leader has causes about 15 elections before office settles, as in 0.3.0.

**Test.** `UselessLeaderTest.aDistantReplicaGivesWayAsSoonEachTimeThatItIsElected`.
