package io.foreflow.protocol.client;

import java.util.OptionalInt;

/**
 * The order in which an agent tries the ways to one controller: each of its rack's relays, and then straight there. Going
 * straight comes last, since a leader cannot serve thousands that do.
 */
public final class Routes {
    private final int relays;
    private int firstRelay;
    private int failures;

    public Routes(int relays) {
        this(relays, 0);
    }

    Routes(int relays, int firstRelay) {
        this.relays = relays;
        this.firstRelay = firstRelay;
    }

    /** The relay to try now, or empty to go straight to the controller. */
    public OptionalInt relay() {
        return failures < relays ? OptionalInt.of((firstRelay + failures) % relays) : OptionalInt.empty();
    }

    /** The way never worked. Returns false if it was the last, and the caller should wait before starting over. */
    public boolean failed() {
        failures = (failures + 1) % (relays + 1);
        return failures > 0;
    }

    /** A way that worked is lost. Its relay may have stopped without closing anything, so another goes first. */
    public void lost() {
        firstRelay = relay().isPresent() ? (relay().getAsInt() + 1) % relays : firstRelay;
        failures = 0;
    }
}
