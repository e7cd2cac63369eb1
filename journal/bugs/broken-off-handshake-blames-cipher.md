# A handshake that the client broke off was logged as a fault of the cipher

**Found by** a tester's lead, and then shown by a test, model-run.

**How it showed.** A server logged `Insufficient buffer remaining for AEAD cipher fragment (2)` when `curl` did not trust its certificate, or a node closed its connection in mid-handshake.
A first guess was one node refusing another's certificate, but six kinds of that were all logged clearly.

**Cause.** Such a client sends its alert in the clear, and Java tries to decrypt it.

**Fix.** The line says that the client broke off the handshake, and gives both reasons. Java does not pass on which alert it was.

**Cost.** None.

**Test.** `TlsTest.aServerWhoseClientBreaksOffTheHandshakeSaysSo`, seen failing.
