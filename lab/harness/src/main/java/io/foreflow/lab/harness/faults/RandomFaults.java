package io.foreflow.lab.harness.faults;

import io.foreflow.common.BadInputException;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.lab.harness.cluster.Blueprint;
import io.foreflow.lab.scenario.Bound;
import io.foreflow.lab.scenario.Cluster;
import io.foreflow.lab.scenario.Draws;
import io.foreflow.lab.scenario.Effect.Fault;
import io.foreflow.lab.scenario.Event;
import io.foreflow.lab.scenario.Scenario;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Draws faults from a scenario's seed, for a soak. They overlap freely, but only one controller's disk is damaged at
 * a time, since the product would otherwise stop on purpose.
 */
public final class RandomFaults {
    private static final long DRAWS_KEY = -1;
    private static final long GAP_MIN_MILLIS = 200;
    private static final long LENGTH_MIN_MILLIS = 100;
    private static final int LENGTH_SPREAD_MILLIS = 2900;

    /** For a controller to start and catch up, after its own fault has ended. */
    private static final long RECOVERY_MILLIS = 4000;

    /** Spark retries a fetch for 15 s, and outages of one host that follow closer may rightly fail it. */
    private static final long AGENT_REST_MILLIS = 16_000;

    private static final List<Fault.Kind> ANY_NODE =
            List.of(Fault.Kind.KILL, Fault.Kind.PAUSE, Fault.Kind.ISOLATE, Fault.Kind.MUTE, Fault.Kind.DEAFEN);
    static final List<Fault.Kind> DAMAGE = List.of(Fault.Kind.WIPE, Fault.Kind.REWIND, Fault.Kind.TEAR);

    private final Cluster hardware;
    private final Draws draws;
    private final Map<Integer, Long> agentRestedMillis = new HashMap<>();
    private long controllersWellMillis;
    private long disksWellMillis;

    private RandomFaults(Scenario scenario) {
        hardware = scenario.cluster();
        draws = new Draws(scenario.seed(), DRAWS_KEY);
    }

    /** The faults are spread over the scenario's bound, so every one strikes before the last job can end. */
    public static Scenario addTo(Scenario scenario, int count) {
        long spanMillis = (long) (1000 * Bound.of(scenario).seconds());
        if (count < 0 || count > spanMillis / GAP_MIN_MILLIS) {
            throw new BadInputException("--faults: " + scenario.name() + " may end after " + spanMillis / 1000
                    + " s, which has room for 0 to " + spanMillis / GAP_MIN_MILLIS + " faults");
        }
        RandomFaults faults = new RandomFaults(scenario);
        List<Event> events = new ArrayList<>(scenario.events());
        for (int i = 0; i < count; i++) {
            events.add(faults.draw((long) ((i + faults.draws.fraction()) * (double) spanMillis / count)));
        }
        return new Scenario(
                scenario.name(),
                scenario.seed(),
                scenario.scale(),
                scenario.cluster(),
                scenario.framework(),
                scenario.jobs(),
                events,
                scenario.observed());
    }

    private Event draw(long atMillis) {
        long lengthMillis = LENGTH_MIN_MILLIS + draws.below(LENGTH_SPREAD_MILLIS);
        long endMillis = atMillis + lengthMillis;
        Optional<String> fault = Optional.empty();
        while (fault.isEmpty()) {
            fault = switch (draws.below(5)) {
                case 0, 1 -> onControllers(atMillis, endMillis);
                case 2 -> onControllerDisk(atMillis, endMillis);
                case 3 -> onHost(atMillis, endMillis);
                default -> Optional.of(pick(ANY_NODE) + ": " + aSwitch());
            };
        }
        return SettingsFile.parse(
                "{at: %sms, for: %sms, %s}".formatted(atMillis, lengthMillis, fault.get()), Event.class);
    }

    private Optional<String> onControllers(long atMillis, long endMillis) {
        if (atMillis < disksWellMillis) {
            return Optional.empty();
        }
        controllersWellMillis = Math.max(controllersWellMillis, endMillis);
        Fault.Kind kind = draws.below(4) > 0 ? pick(ANY_NODE) : pick(List.of(Fault.Kind.SLOW, Fault.Kind.FILL));
        String any = "controller" + draws.below(Blueprint.CONTROLLERS);
        return Optional.of(kind + ": " + pick(List.of("leader", "leader", "leader", "follower", any, "controllers")));
    }

    private Optional<String> onControllerDisk(long atMillis, long endMillis) {
        if (atMillis < Math.max(disksWellMillis, controllersWellMillis)) {
            return Optional.empty();
        }
        disksWellMillis = endMillis + RECOVERY_MILLIS;
        return Optional.of(pick(DAMAGE) + ": " + pick(List.of("leader", "follower")));
    }

    private Optional<String> onHost(long atMillis, long endMillis) {
        int host = draws.below(hardware.hosts());
        if (atMillis < agentRestedMillis.getOrDefault(host, 0L)) {
            return Optional.empty();
        }
        agentRestedMillis.put(host, endMillis + AGENT_REST_MILLIS);
        boolean mayRelay = hardware.hostsPerRack() >= 2 && host % hardware.hostsPerRack() < 2;
        return Optional.of(pick(ANY_NODE) + ": rack" + hardware.rackOf(host) + "/host" + host % hardware.hostsPerRack()
                + pick(mayRelay ? List.of("", "/agent", "/relay") : List.of("", "/agent")));
    }

    private String aSwitch() {
        return draws.below(3) == 0 ? "leaf" + draws.below(hardware.racks()) : "spine" + draws.below(hardware.spines());
    }

    private <T> T pick(List<T> choices) {
        return choices.get(draws.below(choices.size()));
    }
}
