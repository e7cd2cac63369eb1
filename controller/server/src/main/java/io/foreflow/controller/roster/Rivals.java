package io.foreflow.controller.roster;

import io.foreflow.wire.roster.Member;
import java.util.HashMap;
import java.util.Map;

/** Notices two machines with one host's key, so that both can say so. The roster service owns it. */
final class Rivals {
    /** A host that has only moved gets its lease sooner. */
    private static final int QUESTIONS_MIN = 5;

    private record Rival(String address, int questions, long heardNanos) {}

    private final Map<Integer, Rival> byNumber = new HashMap<>();

    /** A machine at another address than the host's has asked as that host, with no lease. */
    void heard(Member host, String address, long nowNanos) {
        byNumber.merge(
                host.getNumber(),
                new Rival(address, 1, nowNanos),
                (earlier, first) -> new Rival(address, earlier.questions + 1, nowNanos));
    }

    /** Empty unless the host has a rival that has been heard since then. */
    String describe(Member host, long sinceNanos) {
        Rival rival = byNumber.computeIfPresent(
                host.getNumber(),
                (number, known) ->
                        known.heardNanos - sinceNanos < 0 || known.address.equals(host.getAddress()) ? null : known);
        return rival == null || rival.questions < QUESTIONS_MIN
                ? ""
                : "the machines at %s and %s both have the name and key of %s. Give the copy a name of its own"
                        .formatted(host.getAddress(), rival.address, host.getName());
    }
}
