package io.foreflow.lab.run;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.OptionalDouble;
import java.util.function.Predicate;
import java.util.stream.StreamSupport;

/** Measures, from a history, how long agents went on steering after each fault that took the controller from them. */
final class Fallback {
    static final List<String> EVENTS = List.of("fault_began", "fault_ended", "steered");

    private record Fault(JsonNode began, long fromMicros, long endedMicros) {
        boolean strikes(Predicate<String> node) {
            return StreamSupport.stream(began.path("nodes").spliterator(), false)
                    .map(JsonNode::asText)
                    .anyMatch(node);
        }

        boolean strikesControllers() {
            return strikes(node -> node.startsWith("controller"));
        }
    }

    private final List<Fault> faults;
    private final List<JsonNode> spans;

    Fallback(List<JsonNode> events) {
        List<JsonNode> ends = named("fault_ended", events);
        this.spans = named("steered", events);
        this.faults = named("fault_began", events).stream()
                .map(began -> new Fault(
                        began,
                        began.path("from_us").asLong(),
                        ends.stream()
                                .filter(end -> end.path("fault").equals(began.path("fault")))
                                .mapToLong(end -> end.path("at_us").asLong())
                                .min()
                                .orElse(Long.MAX_VALUE)))
                .toList();
    }

    /** Empty if no fault removed the controller. */
    OptionalDouble maxMillis() {
        return faults.stream()
                .filter(fault -> fault.began().path("removes_controller").asBoolean())
                .mapToDouble(fault -> (double) microsAfter(fault) / 1e3)
                .max();
    }

    /** Once a fault has healed, or another leader has taken over, steering is right again. */
    private long microsAfter(Fault fault) {
        long term = fault.began().path("term").asLong();
        long healedMicros = healedMicros(fault);
        return spans.stream()
                .filter(span -> fault.strikesControllers()
                        ? span.path("term").asLong() <= term
                        : fault.strikes(span.path("node").asText()::equals))
                .filter(span -> span.path("first_us").asLong() < healedMicros)
                .mapToLong(span -> runningMicros(
                        span.path("node").asText(),
                        fault.fromMicros(),
                        span.path("last_us").asLong()))
                .reduce(0, Math::max);
    }

    /** Where a quorum was lost to several faults together, the end of any one of them may bring it back. */
    private long healedMicros(Fault fault) {
        boolean leaderStruck = fault.strikes(fault.began().path("leader").asText()::equals);
        if (leaderStruck || !fault.strikesControllers()) {
            return fault.endedMicros();
        }
        return faults.stream()
                .filter(other -> other.strikesControllers() && other.endedMicros() > fault.fromMicros())
                .mapToLong(Fault::endedMicros)
                .reduce(fault.endedMicros(), Math::min);
    }

    private long runningMicros(String agent, long fromMicros, long toMicros) {
        if (toMicros <= fromMicros) {
            return 0;
        }
        long pausedMicros = faults.stream()
                .filter(fault -> fault.began().path("kind").asText().equals("pause") && fault.strikes(agent::equals))
                .mapToLong(pause ->
                        Math.max(0, Math.min(toMicros, pause.endedMicros()) - Math.max(fromMicros, pause.fromMicros())))
                .sum();
        return toMicros - fromMicros - pausedMicros;
    }

    private static List<JsonNode> named(String name, List<JsonNode> events) {
        return events.stream()
                .filter(event -> event.path("event").asText().equals(name))
                .toList();
    }
}
