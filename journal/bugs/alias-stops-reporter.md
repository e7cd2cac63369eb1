# An interface's alias stopped a reporter

**Found by** a model that tested the core.

**How it showed.** With a control character in the alias of an unrelated interface, the reporter read no port, and said so.

**Cause.** `ip -j` does not escape such characters, and the parser refused the whole answer.

**Fix.** The parser allows them.

**Test.** `LinuxPortsTest.aControlCharacterInAnAliasSpoilsNoAnswer`.
