# One verdict on changed settings

## The problem

An agent's checks of changed settings had grown by one special case for each bug, and several of those caused the next one. They were called at three places, in
different combinations. Commands had two rules, one of which guessed from the servers' state whether anybody would hear a refusal.

## The rule

Settings that serve are never given up for ones that serve less, and ones that no longer serve are not held on to. `SettingsChange.check` is the one verdict, and
`SettingsChangeTest` is its table. The manual has the details.

- **One fact replaces the guesses.** An operator's drain proves that the agent takes commands, and somebody hears a refusal, so it is always strict.
  An adoption, or a drain that the agent begins, ranks clients first, as a start does.
- **One list replaces the branches.** A worker serves with the first sound one of its latest, its loaded and its last settings. A refused change
  no longer ends the process, so it costs neither the standby nor a second start.
- **Ports count, as well as services.** A file's own addresses [must be apart](bugs/front-on-a-shuffle-port.md), and each must [lead to the same kind of server](bugs/drain-takes-mixed-up-listens.md) as before.
  A supervisor gives up no socket for a file that no agent has accepted.
- **One watch.** An agent that is behind its file follows a service that moves, whatever put it behind.

## Rejected

| Design | Why not |
|---|---|
| One rule for all drains, which waives commands whenever the new settings gain clients | An operator's drain that adds a port and names a wrong certificate would lose commands, where refusing costs nothing |
| Judging only at the take-over | The agent is built before that, and reads and writes `state` with settings that may be refused |
| The watch makes the whole check before it drains | An adopted agent cannot ask its new supervisor which ports it holds, and would take them for another program's |

## Cost

An operator's drain now checks `status` and `state` even if `listen` changes. While a service has moved and the file is refused for another reason, a JVM starts every 10 s.
