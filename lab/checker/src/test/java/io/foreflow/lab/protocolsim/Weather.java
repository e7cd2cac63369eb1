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
    record Spell(
            BiPredicate<Node, Node> hits,
            double loss,
            double repetition,
            double delay,
            long delayMinNanos,
            long delayMaxNanos) {
        Spell(BiPredicate<Node, Node> hits, double loss, double repetition, double delay, long delayMaxNanos) {
            this(hits, loss, repetition, delay, MS, delayMaxNanos);
        }

        static Spell cut(BiPredicate<Node, Node> hits) {
            return new Spell(hits, 1, 0, 0, 0);
        }

        /** Cuts some controllers off from the others, and from nobody else. */
        static Spell betweenControllers(List<? extends Node> some) {
            return cut((from, to) -> from instanceof ControllerMachine
                    && to instanceof ControllerMachine
                    && some.contains(from) != some.contains(to));
        }
    }

    private record Pair(Node from, Node to) {}

    private final Timeline time;
    private final List<Spell> spells = new ArrayList<>();
    private final Map<Pair, Long> lastArrivalNanos = new HashMap<>();

    Weather(Timeline time) {
        this.time = time;
    }

    void cast(Spell spell, long spanNanos) {
        spells.add(spell);
        time.after(spanNanos, () -> spells.remove(spell));
    }

    void send(Node from, Node to, Runnable arrival) {
        long inOrderNanos = time.now() + time.random.nextLong(MS / 20, MS);
        long delayNanos = lastArrivalNanos.merge(new Pair(from, to), inOrderNanos, Math::max) - time.now();
        for (Spell spell : spells) {
            if (!spell.hits().test(from, to)) {
                continue;
            }
            if (time.chance(spell.loss())) {
                return;
            }
            if (time.chance(spell.repetition())) {
                time.after(delayNanos + time.between(spell.delayMinNanos(), spell.delayMaxNanos()), arrival);
            }
            if (time.chance(spell.delay())) {
                delayNanos += time.between(spell.delayMinNanos(), spell.delayMaxNanos());
            }
        }
        time.after(delayNanos, arrival);
    }
}
