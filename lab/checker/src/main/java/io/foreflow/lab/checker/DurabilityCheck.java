package io.foreflow.lab.checker;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.lab.checker.Transfers.Life;
import io.foreflow.lab.checker.Transfers.Source;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Compares what each new leader knows, before any agent has spoken to it, with what earlier leaders acknowledged. */
record DurabilityCheck(Recording recording, Transfers transfers, long skewUs, VerdictBuilder findings) {
    private static final long SILENCE_US = 120_000_000;

    void run() {
        findings.counted("leaders_checked", recording.all("leader_knows").size());
        findings.counted("transfers_across_failovers", 0);
        findings.counted("bindings_across_failovers", 0);
        findings.counted("cancellations_checked", recording.all("cancelled").size());
        recording.all("leader_knows").forEach(this::checkLeader);
        recording.all("leader_knows").forEach(this::checkDestinations);
        recording.all("cancelled").forEach(this::checkCause);
    }

    private void checkLeader(HistoryEvent leader) {
        Map<Source, LongSet> known = new HashMap<>();
        for (JsonNode fields : leader.field("books")) {
            HistoryEvent book = leader.part(fields);
            book.forEachSequence(known.computeIfAbsent(Source.ofBook(book), source -> new LongOpenHashSet())::add);
        }
        long term = leader.term();
        long atUs = leader.atUs() + skewUs;
        transfers.forEach((source, lives) -> {
            // By term and not by time: an old leader's acknowledgement may still be on its way.
            List<Long> owed = lives.entrySet().stream()
                    .filter(entry -> entry.getValue().acknowledgedTerm < term && isLive(entry.getValue(), atUs))
                    .map(Map.Entry::getKey)
                    .toList();
            findings.counted("transfers_across_failovers", owed.size());
            LongSet has = known.getOrDefault(source, LongSet.of());
            List<Long> lost = owed.stream()
                    .filter(sequence -> !has.contains((long) sequence))
                    .toList();
            if (!lost.isEmpty()) {
                findings.violation(
                        Promise.DURABILITY,
                        leader,
                        "the leader of term %d lacks %d acknowledged transfers of %s, from sequence %d"
                                .formatted(term, lost.size(), source.agent(), lost.get(0)));
            }
        });
    }

    private void checkDestinations(HistoryEvent leader) {
        Map<Source, HistoryEvent> books = new HashMap<>();
        leader.field("books").forEach(fields -> books.put(Source.ofBook(leader.part(fields)), leader.part(fields)));
        transfers.forEach((source, lives) -> {
            Set<Transfers.Destination> owed = new LinkedHashSet<>();
            lives.forEach((sequence, life) -> {
                if (life.bindingTerm < leader.term() && isLive(life, leader.atUs() + skewUs)) {
                    owed.add(new Transfers.Destination(sequence, life.destination));
                }
            });
            findings.counted("bindings_across_failovers", owed.size());
            HistoryEvent book = books.get(source);
            if (book != null && !owed.isEmpty()) {
                Transfers.Destination.listedIn(book).forEach(owed::remove);
            }
            if (!owed.isEmpty()) {
                findings.violation(
                        Promise.DURABILITY,
                        leader,
                        "the leader of term %d lacks the acknowledged destinations of %d transfers of %s, from sequence %d"
                                .formatted(
                                        leader.term(),
                                        owed.size(),
                                        source.agent(),
                                        owed.iterator().next().sequence()));
            }
        });
    }

    private static boolean isLive(Life life, long atUs) {
        return life.endedUs > atUs && life.cancelledUs > atUs;
    }

    private void checkCause(HistoryEvent cancellation) {
        Source source = Source.ofBook(cancellation.part(cancellation.field("book")));
        String cause = cancellation.text("cause");
        boolean justified =
                switch (cause) {
                    case "agent_restarted" -> restartedBefore(source, cancellation.atUs() + skewUs);
                    case "agent_silent" ->
                        recording.all("agent_silent").stream()
                                .filter(proposal -> Source.ofBook(proposal).equals(source))
                                .anyMatch(proposal ->
                                        proposal.atUs() <= cancellation.atUs() + skewUs && wasSilent(source, proposal));
                    default -> false;
                };
        if (!justified) {
            findings.violation(
                    Promise.DURABILITY,
                    cancellation,
                    "the transfers of %s were cancelled as %s, which the history does not bear out"
                            .formatted(source.agent(), cause));
        }
    }

    private boolean restartedBefore(Source source, long atUs) {
        List<HistoryEvent> starts = recording.between(source.agent(), "receiver_started", Long.MIN_VALUE, atUs);
        return !starts.isEmpty()
                && !Source.ofAgent(starts.get(starts.size() - 1)).equals(source);
    }

    private boolean wasSilent(Source source, HistoryEvent proposal) {
        long sinceUs = proposal.atUs() - SILENCE_US;
        boolean ledThroughout =
                recording.between(proposal.node(), "leader_knows", Long.MIN_VALUE, sinceUs + 1000).stream()
                        .anyMatch(began -> began.term() == proposal.term());
        // An accepted message echoes a nonce, which the leader must have heard after the agent sent it.
        return ledThroughout
                && recording.between(source.agent(), "epoch_accepted", sinceUs, proposal.atUs() - skewUs).stream()
                        .noneMatch(heard -> heard.term() == proposal.term()
                                && heard.atUs() - heard.number("nonce_age_us") > sinceUs + skewUs);
    }
}
