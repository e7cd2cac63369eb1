# An SNMP 3 passphrase with an umlaut was refused

**Found by** a model that tested the operator's tools.

**How it showed.** The reporter never read its switch, which `snmpget` read with the same passphrase.

**Cause.** The passphrase went through SNMP4J's `toString`, which prints such bytes as hex. A byte order mark broke it too.

**Fix.** SNMP4J gets the file's text as UTF-8 bytes, without that mark.

**Cost.** None.

**Tests.** `RealPortsTest`, against Net-SNMP.
