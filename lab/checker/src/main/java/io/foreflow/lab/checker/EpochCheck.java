package io.foreflow.lab.checker;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/** Follows each receiver's epochs across its restarts, and looks for a leader that acts after its successor has. */
record EpochCheck(Recording recording, long skewUs, VerdictBuilder findings) {
    private static final long LEASE_US = 160_000;

    void run() {
        findings.counted("epochs_accepted", recording.all("epoch_accepted").size());
        findings.counted("epochs_refused", recording.all("epoch_refused").size());
        recording.nodesWith("epoch_accepted").forEach(this::checkOrder);
        recording.all("epoch_accepted").forEach(this::checkFresh);
        checkOneLeaderEachTerm();
        checkDeposed();
    }

    private void checkOrder(String node) {
        long term = 0;
        long sequence = 0;
        for (HistoryEvent accepted : recording.of(node, "epoch_accepted")) {
            if (accepted.term() < term || (accepted.term() == term && accepted.number("sequence") < sequence)) {
                findings.violation(
                        Promise.EPOCHS,
                        accepted,
                        "%s accepted epoch (%d, %d) after (%d, %d)"
                                .formatted(node, accepted.term(), accepted.number("sequence"), term, sequence));
            } else {
                term = accepted.term();
                sequence = accepted.number("sequence");
            }
        }
    }

    private void checkFresh(HistoryEvent accepted) {
        long ageUs = accepted.number("nonce_age_us");
        if (ageUs > LEASE_US) {
            findings.violation(
                    Promise.EPOCHS, accepted, accepted.node() + " accepted a nonce " + ageUs / 1000 + " ms old");
        }
    }

    /** A term is won once. Its winner becomes active again whenever the topology changes, and nobody else does. */
    private void checkOneLeaderEachTerm() {
        checkOnceEachTerm("leader_knows", (first, again) -> false);
        checkOnceEachTerm(
                "took_office",
                (first, again) ->
                        first.file().equals(again.file()) && first.node().equals(again.node()));
    }

    private void checkOnceEachTerm(String name, BiPredicate<HistoryEvent, HistoryEvent> mayRepeat) {
        Map<Long, HistoryEvent> firstByTerm = new HashMap<>();
        for (HistoryEvent event : recording.all(name)) {
            HistoryEvent first = firstByTerm.putIfAbsent(event.term(), event);
            if (first != null && !mayRepeat.test(first, event)) {
                findings.violation(Promise.EPOCHS, event, "term " + event.term() + " was used before, at " + first);
            }
        }
    }

    private void checkDeposed() {
        NavigableMap<Long, Long> termByTime = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));
        for (HistoryEvent took : recording.all("took_office")) {
            termByTime.put(
                    took.atUs() + skewUs,
                    Math.max(took.term(), termByTime.lastEntry().getValue()));
        }
        recording
                .all("epoch_accepted")
                .forEach(event -> checkCurrent(event, event.atUs(), "accepted a message", termByTime));
        FallbackCheck.DEEDS.forEach((name, deed) ->
                recording.all(name).forEach(event -> checkCurrent(event, event.number("last_us"), deed, termByTime)));
    }

    private void checkCurrent(HistoryEvent event, long atUs, String deed, NavigableMap<Long, Long> termByTime) {
        long current = termByTime.headMap(atUs, false).lastEntry().getValue();
        if (event.term() < current) {
            findings.violation(
                    Promise.EPOCHS,
                    event,
                    "%s %s of term %d after term %d had become active"
                            .formatted(event.node(), deed, event.term(), current));
        }
    }
}
