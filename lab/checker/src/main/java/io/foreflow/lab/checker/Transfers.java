package io.foreflow.lab.checker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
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

    record Destination(long sequence, long host) {
        static List<Destination> listedIn(HistoryEvent event) {
            List<Destination> listed = new ArrayList<>();
            event.field("destinations")
                    .forEach(pair -> listed.add(
                            new Destination(pair.path(0).asLong(), pair.path(1).asLong())));
            return listed;
        }
    }

    /** The first time that each thing happened to one transfer. */
    static final class Life {
        long acknowledgedTerm = NEVER;
        long acknowledgedUs = NEVER;
        long endedUs = NEVER;
        long cancelledUs = NEVER;

        /** It was announced with no destination, and has not been bound to one. */
        boolean unbound;

        // For a block that was bound.
        long bindingTerm = NEVER;
        long bindingUs = NEVER;
        long destination;
    }

    private final Map<Source, Map<Long, Life>> lives = new HashMap<>();

    Transfers(Recording recording) {
        for (HistoryEvent event : recording.all("acknowledged")) {
            update(Source.ofAgent(event), event, life -> {
                life.acknowledgedTerm = Math.min(life.acknowledgedTerm, event.term());
                life.acknowledgedUs = Math.min(life.acknowledgedUs, event.atUs());
            });
        }
        recording.all("unbound").forEach(event -> update(Source.ofAgent(event), event, life -> life.unbound = true));
        recording.all("bound").forEach(event -> update(Source.ofAgent(event), event, life -> life.unbound = false));
        for (HistoryEvent event : recording.all("binding_acknowledged")) {
            for (Destination bound : Destination.listedIn(event)) {
                Life life = lifeOf(Source.ofAgent(event), bound.sequence());
                life.bindingTerm = Math.min(life.bindingTerm, event.term());
                life.bindingUs = Math.min(life.bindingUs, event.atUs());
                life.destination = bound.host();
            }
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
        listing.forEachSequence(sequence -> action.accept(lifeOf(source, sequence)));
    }

    private Life lifeOf(Source source, long sequence) {
        return lives.computeIfAbsent(source, key -> new TreeMap<>()).computeIfAbsent(sequence, key -> new Life());
    }
}
