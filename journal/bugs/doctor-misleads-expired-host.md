# `doctor` gave a joined host with an expired certificate two wrong fixes

**Found by** a model that tested joining.

**How it showed.** It advised `certs --renew agent0`, which exits with 2, and another status port, though the agent held that one.

**Cause.** It had only a topology file's advice. It could not ask the agent with that certificate, and took it for absent.

**Fix.** A joined host is told to get a token. The port is not judged while the certificate is bad.

**Cost.** None.

**Test.** `ExpiredHostTest`.
