package io.foreflow.lab.protocolsim;

import static io.foreflow.lab.protocolsim.Timeline.MS;

import io.foreflow.common.history.History;
import io.foreflow.controller.raft.logic.Positions;
import io.foreflow.lab.protocolsim.Weather.Impairment;
import io.foreflow.wire.replica.Position;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/** Draws faults. Each ends by itself, within {@link #SPAN_MAX_NANOS}. */
final class Faults {
    static final long SPAN_MAX_NANOS = 2500 * MS;

    /** A replaced machine goes on committing until its successor has joined, so only then is the mark known. */
    private static final Position UNTIL_JOINED = Positions.of(0, -1);

    private enum Kind {
        KILL,
        PAUSE,
        SLOW,
        ISOLATE,
        MUTE,
        DEAFEN,
        PARTITION,
        LEADER_CUT_FROM_PEERS,
        STORM,
        RESTART_ALL,
        STUCK_DISK,
        FILL,
        WIPE,
        REWIND,
        REPLACE,
        WRONG_PEERS,
        LYING_RELAY,
        SLOW_PLANNING,
        NEW_RACK
    }

    private final World world;
    private final Timeline time;
    private final History history;
    private final List<Kind> kinds;
    private final Replacements replacements;
    private final boolean replacesByName;
    private final Map<Integer, List<MemoryDisk>> backups = new HashMap<>();
    /** For each replica that is new or has lost its disk, a position that its log must pass to have caught up. */
    private final Map<Integer, Position> forgetful = new HashMap<>();

    Faults(World world) {
        this.world = world;
        this.time = world.time;
        history = world.chronicle.open("faults");
        world.controllers.forEach(empty -> forgetful.put(empty.id.index(), Position.getDefaultInstance()));
        replacements = new Replacements(world);
        replacesByName = time.chance(0.5);
        // Each run leaves some kinds out, so that the rest meet each other more often.
        kinds = Arrays.stream(Kind.values())
                .filter(kind -> kind == Kind.KILL || time.chance(0.6))
                .toList();
    }

    void strike() {
        for (ControllerMachine each : world.controllers) {
            if (UNTIL_JOINED.equals(forgetful.get(each.id.index())) && replacements.hasSettled(each.id.index())) {
                markForgetful(each.id.index());
            }
        }
        world.tally.faults++;
        ControllerMachine backedUp = any(world.controllers);
        backups.computeIfAbsent(backedUp.id.index(), number -> new ArrayList<>())
                .add(backedUp.disk.copy());
        Kind kind = any(kinds);
        long spanNanos = time.between(20 * MS, SPAN_MAX_NANOS);
        ControllerMachine controller = time.chance(0.5) ? world.leader().orElse(backedUp) : any(world.controllers);
        boolean anyNode = kind.compareTo(Kind.DEAFEN) <= 0 && time.chance(0.5);
        boolean onRelay = !world.relays.isEmpty() && (kind == Kind.LYING_RELAY || (anyNode && time.chance(0.5)));
        Node node = onRelay ? any(world.relays) : anyNode ? any(world.receivers()) : controller;
        String name = kind.name().toLowerCase(Locale.ROOT);
        history.record("struck", "kind", name, "target", node.toString(), "span_ms", spanNanos / MS);
        switch (kind) {
            case KILL -> restart(node, spanNanos);
            case PAUSE -> node.life.pause(spanNanos);
            case SLOW -> node.life.stallOneThread(spanNanos);
            case ISOLATE -> cut((from, to) -> from == node || to == node, spanNanos);
            case MUTE -> cut((from, to) -> from == node, spanNanos);
            case DEAFEN -> cut((from, to) -> to == node, spanNanos);
            case PARTITION -> {
                List<Node> side =
                        world.nodes().stream().filter(each -> time.chance(0.5)).toList();
                cut((from, to) -> side.contains(from) != side.contains(to), spanNanos);
            }
            case LEADER_CUT_FROM_PEERS ->
                world.weather.impose(
                        Impairment.betweenControllers(List.of(world.leader().orElse(controller))), spanNanos);
            case STORM ->
                storm(time.chance(0.5) ? (from, to) -> true : (from, to) -> from == node || to == node, spanNanos);
            case RESTART_ALL -> world.controllers.forEach(each -> restart(each, time.random.nextLong(spanNanos)));
            case STUCK_DISK -> controller.disk.stuckUntilNanos = time.now() + spanNanos;
            case WRONG_PEERS -> mislist(controller, spanNanos);
            case LYING_RELAY -> {
                if (node instanceof RelayMachine relay) {
                    relay.play(any(List.of(RelayMachine.Trick.values())), spanNanos);
                }
            }
            case NEW_RACK ->
                world.controllers.forEach(each -> time.after(time.random.nextLong(spanNanos), each::addRack));
            case SLOW_PLANNING -> controller.planSlowly(spanNanos);
            case FILL -> fill(controller, spanNanos);
            case WIPE, REWIND, REPLACE -> loseDisk(kind, controller, spanNanos);
        }
    }

    private void restart(Node node, long spanNanos) {
        node.kill(time.chance(0.5));
        world.startAfter(node, spanNanos);
    }

    /** With an empty directory it would found a cluster of its own, which is another story. */
    private void mislist(ControllerMachine controller, long spanNanos) {
        if (controller.disk.recover().ballot().isPresent()) {
            controller.mislist(
                    any(Stream.of(1, 3, 5, 7)
                            .filter(count -> count != world.controllers.size())
                            .toList()),
                    spanNanos);
        }
    }

    private void cut(BiPredicate<Node, Node> hits, long spanNanos) {
        world.weather.impose(Impairment.cut(hits), spanNanos);
    }

    private void storm(BiPredicate<Node, Node> hits, long spanNanos) {
        long delayMaxNanos = time.between(5 * MS, SPAN_MAX_NANOS);
        world.weather.impose(new Impairment(hits, rate(), rate(), rate(), delayMaxNanos), spanNanos);
    }

    private double rate() {
        return time.chance(0.3) ? 0 : time.between(5, 500) / 1000.0;
    }

    private void fill(ControllerMachine controller, long spanNanos) {
        MemoryDisk disk = controller.disk;
        disk.full = true;
        time.after(spanNanos, () -> disk.full = false);
    }

    /** The promise holds while no more than a minority has lost its disks since all had last caught up. */
    private void loseDisk(Kind kind, ControllerMachine controller, long spanNanos) {
        int number = controller.id.index();
        if (forgetful.entrySet().stream().allMatch(lost -> hasPassed(lost.getKey(), lost.getValue()))) {
            forgetful.clear();
        }
        if (forgetful.size() + (forgetful.containsKey(number) ? 0 : 1) > world.controllers.size() / 2) {
            return;
        }
        if (kind == Kind.REPLACE) {
            replace(number, spanNanos);
            return;
        }
        if (!UNTIL_JOINED.equals(forgetful.get(number))) {
            markForgetful(number);
        }
        restart(controller, spanNanos);
        List<MemoryDisk> old = backups.getOrDefault(number, List.of());
        controller.disk = kind == Kind.WIPE || old.isEmpty() ? new MemoryDisk(time) : any(old).copy();
    }

    private void markForgetful(int number) {
        long lastIndex = world.controllers.stream()
                .mapToLong(each -> Math.max(
                        each.replica.status().lastIndex(),
                        each.disk.recover().last().getIndex()))
                .max()
                .orElseThrow();
        forgetful.put(number, Positions.of((int) world.promises.latestTerm(), lastIndex));
    }

    private boolean hasPassed(int number, Position mark) {
        Position last = world.controllers.get(number).disk.recover().last();
        return !mark.equals(UNTIL_JOINED) && last.getTerm() >= mark.getTerm() && last.getIndex() > mark.getIndex();
    }

    /** The place goes to a new machine, or back to one that had it. */
    private void replace(int number, long spanNanos) {
        if (replacements.isBusy()) {
            return;
        }
        List<ControllerMachine> retired = replacements.retiredFrom(number);
        ControllerMachine next =
                !retired.isEmpty() && time.chance(0.5) ? any(retired) : new ControllerMachine(world, number);
        forgetful.put(number, UNTIL_JOINED);
        if (replacesByName) {
            replacements.byName(next, spanNanos);
        } else {
            replacements.byCommand(next, spanNanos);
        }
    }

    private <T> T any(List<T> choices) {
        return choices.get(time.random.nextInt(choices.size()));
    }
}
