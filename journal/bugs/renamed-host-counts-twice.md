# A renamed host's transfers counted twice

**Found by** a model that tested joining.

**How it showed.** A host that had joined as `localhost` got its name. Its 1,000 blocks then counted as 2,000 live transfers, for 125 s.

**Cause.** The next process announces them under its new number. Only a join under the old number, or 120 s of silence, ended the old ones. A move to another rack had the same gap.

**Fix.** The leader gives a host up at its next check, within a second, if the host has no session and one of these holds. Its agent said in its farewell that it was renamed. The roster lets no key speak as it. Or another host has joined from the same boot and `state`, and has proved that it holds the first one's key. The last covers an agent that was killed, and spares an image's original.

**Cost.** A farewell stores one more field, `Machine.renamed`.

**Test.** `RenumberedHostTest`.
