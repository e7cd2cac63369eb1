package io.foreflow.lab.checker;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The life of every transfer, as its agent recorded it. */
final class Transfers {
    static final long NEVER = Long.MAX_VALUE;

    /** One start of one agent. */
    record Source(String agent, long incarnation) {
        static Source ofAgent(HistoryEvent event) {
            return new Source(event.node(), event.number("incarnation"));
        }

        static Source ofBook(HistoryEvent book) {
            return new Source("agent" + book.number("host"), book.number("incarnation"));
        }
    }

    /** The first time that each thing happened to one transfer. */
    static final class Life {
        long acknowledgedTerm = NEVER;
        long acknowledgedUs = NEVER;
        long endedUs = NEVER;
        long cancelledUs = NEVER;
    }

    private final Map<Source, Map<Long, Life>> lives = new HashMap<>();

    Transfers(Recording recording) {
        for (HistoryEvent event : recording.all("acknowledged")) {
            update(Source.ofAgent(event), event, life -> {
                life.acknowledgedTerm = Math.min(life.acknowledgedTerm, event.term());
                life.acknowledgedUs = Math.min(life.acknowledgedUs, event.atUs());
            });
        }
        for (HistoryEvent event : recording.all("ended")) {
            update(Source.ofAgent(event), event, life -> life.endedUs = Math.min(life.endedUs, event.atUs()));
        }
        for (HistoryEvent event : recording.all("cancelled")) {
            HistoryEvent book = event.part(event.field("book"));
            update(Source.ofBook(book), book, life -> life.cancelledUs = Math.min(life.cancelledUs, event.atUs()));
        }
    }

    void forEach(BiConsumer<Source, Map<Long, Life>> action) {
        lives.forEach(action);
    }

    /** Visits each transfer that the event lists. */
    void update(Source source, HistoryEvent listing, Consumer<Life> action) {
        Map<Long, Life> bySequence = lives.computeIfAbsent(source, key -> new TreeMap<>());
        listing.forEachSequence(sequence -> action.accept(bySequence.computeIfAbsent(sequence, key -> new Life())));
    }
}
