package io.foreflow.lab.protocolsim;

import static io.foreflow.lab.protocolsim.Timeline.MS;

import io.foreflow.common.model.Epoch;
import io.foreflow.common.model.NodeId;
import io.foreflow.controller.ledger.Ledger;
import io.foreflow.lab.protocolsim.Chronicle.Event;
import io.foreflow.lab.protocolsim.Violation.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Judges each thing that happens, as it happens. */
final class Promises {
    private static final long FALLBACK_NANOS = 200 * MS;

    /** A transfer's block, or else its binding to a destination. Each is acknowledged by itself. */
    private record Transfer(String agent, long incarnation, long sequence, boolean isBinding) {
        Transfer binding() {
            return new Transfer(agent, incarnation, sequence, true);
        }
    }

    /** What a new leader knew: each agent's incarnation, and the live transfers. */
    private record Knowledge(
            Map<String, Long> incarnations, Set<Transfer> transfers, Set<Map.Entry<Transfer, Long>> destinations) {
        static Knowledge of(List<?> books) {
            Knowledge known = new Knowledge(new HashMap<>(), new HashSet<>(), new HashSet<>());
            for (Object each : books) {
                Map<?, ?> book = (Map<?, ?>) each;
                String agent = "agent" + book.get("host");
                long incarnation = (Long) book.get("incarnation");
                known.incarnations.put(agent, incarnation);
                known.transfers.addAll(Promises.transfers(agent, incarnation, book.get("sequences")));
                known.destinations.addAll(bindings(agent, incarnation, book.get("destinations")));
            }
            return known;
        }
    }

    private final Timeline time;
    private final Tally tally;
    private final Consumer<Violation> onViolation;
    private final Map<String, List<Long>> incarnations = new HashMap<>();
    private final Map<Transfer, Long> acknowledgedInTerm = new HashMap<>();
    private final Map<Transfer, Long> boundTo = new HashMap<>();
    private final NavigableMap<Long, Knowledge> leaders = new TreeMap<>();
    private final Map<String, Epoch> heldEpochs = new HashMap<>();
    private final Map<Integer, Long> digests = new HashMap<>();
    private final Map<Long, Set<String>> givenUpInTerm = new HashMap<>();

    /** By agent: since when each live transfer has awaited its acknowledgement, in the agent's present session. */
    private final Map<String, Map<Transfer, Long>> waitingSince = new HashMap<>();

    private long activeTerm;

    Promises(Timeline time, Tally tally, Consumer<Violation> onViolation) {
        this.time = time;
        this.tally = tally;
        this.onViolation = onViolation;
    }

    long latestTerm() {
        return leaders.isEmpty() ? 0 : leaders.lastKey();
    }

    void broken(Promise promise, String what) {
        // From a step of its own, since the code under test might catch what this throws.
        time.after(0, () -> onViolation.accept(new Violation(promise, what)));
    }

    void guided(NodeId node, long ageNanos, String since) {
        tally.guidanceAgeMaxNanos = Math.max(tally.guidanceAgeMaxNanos, ageNanos);
        if (ageNanos > FALLBACK_NANOS) {
            broken(Promise.FALLBACK, node + " is still guided " + ageNanos / MS + " ms " + since);
        }
    }

    void guidedInTerm(NodeId node, long term) {
        if (term < activeTerm) {
            broken(Promise.EPOCHS, node + " is guided by term " + term + " with term " + activeTerm + " active");
        }
    }

    /** 0 if none of its announcements waits. */
    long longestWaitNanos(NodeId node) {
        return waitingAt(node.toString()).values().stream()
                .mapToLong(since -> time.now() - since)
                .max()
                .orElse(0);
    }

    void applied(int count, long digest) {
        if (digests.computeIfAbsent(count, first -> digest) != digest) {
            broken(Promise.DURABILITY, "replicas disagree on their first " + count + " entries");
        }
    }

    void restored(int count, long digest) {
        tally.restores++;
        applied(count, digest);
    }

    /** This must hold even when more is lost than the replicas can guard against. */
    void presentedAsComplete(long term, Ledger ledger) {
        Knowledge knowledge = Knowledge.of(ledger.describe());
        acknowledgedInTerm.forEach((transfer, since) -> {
            if (since <= term && !givenUpIn(term).contains(transfer.agent()) && lacks(knowledge, transfer)) {
                broken(
                        Promise.COMPLETENESS,
                        "the leader of term " + term + " calls its ledger complete without " + transfer);
            }
        });
    }

    void on(Event event) {
        timeWaits(event);
        switch (event.name()) {
            case "receiver_started" ->
                incarnations
                        .computeIfAbsent(event.node(), node -> new ArrayList<>())
                        .add(event.number("incarnation"));
            case "acknowledged" -> transfers(event).forEach(transfer -> acknowledged(transfer, event.number("term")));
            case "binding_acknowledged" ->
                bindings(event).forEach(bound -> {
                    tally.bindings++;
                    boundTo.put(bound.getKey(), bound.getValue());
                    waitingAt(event.node()).remove(bound.getKey());
                    acknowledged(bound.getKey(), event.number("term"));
                });
            case "ended" ->
                transfers(event).forEach(transfer -> {
                    acknowledgedInTerm.remove(transfer);
                    acknowledgedInTerm.remove(transfer.binding());
                    waitingAt(event.node()).remove(transfer.binding());
                });
            case "leader_knows" -> elected(event);
            case "cancelled" -> cancelled((Map<?, ?>) event.get("book"), event.get("cause"));
            case "agent_silent" -> givenUpIn(event.number("term")).add("agent" + event.get("host"));
            case "session_began" -> givenUpIn(event.number("term")).remove(event.node());
            case "took_office" -> activeTerm = Math.max(activeTerm, event.number("term"));
            case "epoch_accepted" -> accepted(event);
            case "epoch_refused" -> tally.epochsRefused++;
            default -> {}
        }
    }

    private void timeWaits(Event event) {
        Map<Transfer, Long> waiting = waitingAt(event.node());
        switch (event.name()) {
            case "receiver_started" -> waiting.clear();
            case "announced" -> transfers(event).forEach(transfer -> waiting.put(transfer, time.now()));
            case "bound" -> transfers(event).forEach(transfer -> waiting.put(transfer.binding(), time.now()));
            case "acknowledged", "ended" -> transfers(event).forEach(waiting::remove);
            case "session_began" -> {
                tally.sessions++;
                waiting.replaceAll((transfer, since) -> time.now());
            }
            case "lease_began" -> tally.leases++;
            default -> {}
        }
    }

    private Map<Transfer, Long> waitingAt(String node) {
        return waitingSince.computeIfAbsent(node, first -> new HashMap<>());
    }

    private void acknowledged(Transfer transfer, long term) {
        tally.acknowledged++;
        acknowledgedInTerm.put(transfer, term);
        // An acknowledgement may arrive after its sender has been succeeded.
        leaders.tailMap(term, false).forEach((later, knowledge) -> requireKnown(transfer, later, knowledge));
    }

    private void elected(Event event) {
        tally.terms++;
        long term = event.number("term");
        Knowledge knowledge = Knowledge.of((List<?>) event.get("books"));
        if (leaders.put(term, knowledge) != null) {
            broken(Promise.EPOCHS, "term " + term + " is led twice");
        }
        acknowledgedInTerm.forEach((transfer, since) -> {
            if (since < term) {
                requireKnown(transfer, term, knowledge);
            }
        });
    }

    private void requireKnown(Transfer transfer, long term, Knowledge knowledge) {
        if (lacks(knowledge, transfer)) {
            broken(Promise.DURABILITY, "the leader of term " + term + " lacks the acknowledged " + transfer);
        }
    }

    private boolean lacks(Knowledge knowledge, Transfer transfer) {
        List<Long> lives = incarnations.get(transfer.agent());
        boolean superseded =
                lives.indexOf(knowledge.incarnations().get(transfer.agent())) > lives.indexOf(transfer.incarnation());
        return !superseded
                && !(transfer.isBinding()
                        ? knowledge.destinations().contains(Map.entry(transfer, boundTo.get(transfer)))
                        : knowledge.transfers().contains(transfer));
    }

    private Set<String> givenUpIn(long term) {
        return givenUpInTerm.computeIfAbsent(term, first -> new HashSet<>());
    }

    /** No run has two minutes of silence, so a restart is the only cause. */
    private void cancelled(Map<?, ?> book, Object cause) {
        List<Long> lives = incarnations.get("agent" + book.get("host"));
        if (lives.get(lives.size() - 1).equals(book.get("incarnation"))) {
            broken(Promise.DURABILITY, "a running agent's transfers are cancelled as " + cause + ": " + book);
        }
    }

    private void accepted(Event event) {
        Epoch epoch = new Epoch(event.number("term"), event.number("sequence"));
        Epoch held = heldEpochs.put(event.node(), epoch);
        if (held != null && epoch.isOlderThan(held)) {
            broken(Promise.EPOCHS, event.node() + " accepts " + epoch + " after " + held);
        }
        if (epoch.term() < activeTerm) {
            broken(Promise.EPOCHS, event.node() + " accepts " + epoch + " with term " + activeTerm + " active");
        }
    }

    private static List<Map.Entry<Transfer, Long>> bindings(Event event) {
        return bindings(event.node(), event.number("incarnation"), event.get("destinations"));
    }

    private static List<Map.Entry<Transfer, Long>> bindings(String agent, long incarnation, Object pairs) {
        return ((List<?>) pairs)
                .stream()
                        .map(pair -> (List<?>) pair)
                        .map(pair -> Map.entry(
                                new Transfer(agent, incarnation, (Long) pair.get(0), true), (Long) pair.get(1)))
                        .toList();
    }

    private static List<Transfer> transfers(Event event) {
        return transfers(event.node(), event.number("incarnation"), event.get("sequences"));
    }

    private static List<Transfer> transfers(String agent, long incarnation, Object pairs) {
        return ((List<?>) pairs)
                .stream()
                        .map(pair -> (List<?>) pair)
                        .flatMapToLong(pair -> LongStream.range((Long) pair.get(0), (Long) pair.get(1)))
                        .mapToObj(sequence -> new Transfer(agent, incarnation, sequence, false))
                        .toList();
    }
}
