# `doctor` blamed the certificates for a paused controller

**Found by** the test of the operator's tools, model-run.

**How it showed.** With one follower of three paused, `doctor` said that it and the host do not accept each other, advised a new `authority.pem`, and exited with 1.

**Cause.** The kernel accepts connections for a paused process, and `CertificateChecks` took the handshake's timeout for a refusal.

**Fix.** A timeout is a warning that the controller does not answer, as for one that is down. The check of ports still passes it, since that only connects.

**Cost.** None.

**Test.** `DoctorTest.doesNotBlameCertificatesForAPausedController`.
