# A distant leader that was elected again kept office

**Found by** a model that tested a fix for [futile handovers](futile-handovers-delay-real-one.md).

**How it showed.** A controller 200 ms from the agents handed office on, and was elected again when its heir restarted. No agent then had a lease for over 60 s. Without that fix it took 22 s.

**Cause.** The fix waited five minutes after one handover for missing leases, even one that had brought them back.

**Fix.** That fix was not merged. Another should not count such a handover as futile.

**Test.** None.
