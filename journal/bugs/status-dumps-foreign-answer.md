# `status` printed a foreign server's reply as hexadecimal

**Found by** a model that tested the operator's tools.

**How it showed.** One host's row was a long dump.

**Cause.** Netty puts the bytes into its exception's message.

**Fix.** Commands say that what answers there does not use TLS.

**Cost.** None.

**Test.** `StatusServerTest.anAnswerThatIsNotTlsIsNotDumped`.
