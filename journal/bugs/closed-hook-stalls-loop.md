# A server's death stalled the agent's loop

**Found by** a model that tested the agent.

**How it showed.** Giving up 820,000 unread chunks stopped the loop for 10 s.

**Cause.** All were ended in one turn.

**Fix.** `Endings` ends streams until it has given up 1,000 requests, and goes on in the next turn.

**Cost.** None measured.

**Test.** `HooksTest.aServersDeathIsWorkedOffInShortTurns`.
