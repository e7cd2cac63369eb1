package io.foreflow.lab.protocolsim;

import static io.foreflow.lab.protocolsim.Timeline.MS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/** The network. In calm weather it delivers each pair's messages once and in order. */
final class Weather {
    /** Afflicts the messages between some pairs of nodes. A message that is delayed is overtaken by later ones. */
    record Impairment(
            BiPredicate<Node, Node> hits,
            double loss,
            double repetition,
            double delay,
            long delayMinNanos,
            long delayMaxNanos) {
        Impairment(BiPredicate<Node, Node> hits, double loss, double repetition, double delay, long delayMaxNanos) {
            this(hits, loss, repetition, delay, MS, delayMaxNanos);
        }

        static Impairment cut(BiPredicate<Node, Node> hits) {
            return new Impairment(hits, 1, 0, 0, 0);
        }

        /** Cuts some controllers off from the others, and from nobody else. */
        static Impairment betweenControllers(List<? extends Node> some) {
            return cut((from, to) -> from instanceof ControllerMachine
                    && to instanceof ControllerMachine
                    && some.contains(from) != some.contains(to));
        }
    }

    private record Pair(Node from, Node to) {}

    private final Timeline time;
    private final List<Impairment> impairments = new ArrayList<>();
    private final Map<Pair, Long> lastArrivalNanos = new HashMap<>();

    Weather(Timeline time) {
        this.time = time;
    }

    void impose(Impairment impairment, long spanNanos) {
        impairments.add(impairment);
        time.after(spanNanos, () -> impairments.remove(impairment));
    }

    void send(Node from, Node to, Runnable arrival) {
        long inOrderNanos = time.now() + time.random.nextLong(MS / 20, MS);
        long delayNanos = lastArrivalNanos.merge(new Pair(from, to), inOrderNanos, Math::max) - time.now();
        for (Impairment impairment : impairments) {
            if (!impairment.hits().test(from, to)) {
                continue;
            }
            if (time.chance(impairment.loss())) {
                return;
            }
            if (time.chance(impairment.repetition())) {
                time.after(delayNanos + time.between(impairment.delayMinNanos(), impairment.delayMaxNanos()), arrival);
            }
            if (time.chance(impairment.delay())) {
                delayNanos += time.between(impairment.delayMinNanos(), impairment.delayMaxNanos());
            }
        }
        time.after(delayNanos, arrival);
    }
}
