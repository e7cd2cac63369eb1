package io.foreflow.lab.simulator.clock;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Divides a simulation into zones that run side by side, one window of time after another. Between windows the racks'
 * zones stand still at the same instant while the hub runs, so the hub may touch anything in them. The controller's
 * zone runs beside both, and is reached only by post. Results depend on the number of zones, never on that of threads.
 *
 * <p>A world of one zone has no windows. Its hub is that zone, and everything happens at its exact time.
 */
public final class World {
    public static final long WINDOW_NANOS = 5_000_000;

    private final Zone hub = new Zone();
    private final List<Zone> rackZones;
    private final Zone controllerZone;

    public World(int zones) {
        rackZones = zones == 1
                ? List.of(hub)
                : Stream.generate(Zone::new).limit(zones).toList();
        controllerZone = zones == 1 ? hub : new Zone();
    }

    public Zone hub() {
        return hub;
    }

    public Zone controllerZone() {
        return controllerZone;
    }

    public List<Zone> rackZones() {
        return rackZones;
    }

    /** The place in {@link #rackZones} of a rack's zone. Neighbours often share jobs, so they are kept apart. */
    public int zoneNumber(int rack) {
        return rack % rackZones.size();
    }

    public Zone zoneOf(int rack) {
        return rackZones.get(zoneNumber(rack));
    }

    /** How long work posted to another zone waits, on average. */
    public long postNanos() {
        return controllerZone == hub ? 0 : WINDOW_NANOS / 2;
    }

    public void runWhile(BooleanSupplier condition, int threads) {
        if (controllerZone == hub) {
            while (condition.getAsBoolean()) {
                hub.clock().step();
            }
            return;
        }
        int rackHelpers = Math.max(0, Math.min(rackZones.size() - 1, threads - 2));
        try (ZoneThreads controller = crew(List.of(controllerZone), Math.min(1, threads - 1));
                ZoneThreads racks = crew(rackZones, rackHelpers)) {
            while (condition.getAsBoolean()) {
                controllerZone.collectMail();
                rackZones.forEach(Zone::collectMail);
                controller.start();
                racks.start();
                racks.finish();
                hub.clock().skipTo(hub.clock().nowNanos() + WINDOW_NANOS);
                hub.collectMail();
                hub.openMail();
                hub.clock().runUntil(hub.clock().nowNanos());
                controller.finish();
            }
        }
    }

    private static ZoneThreads crew(List<Zone> zones, int helpers) {
        return new ZoneThreads(
                zones.stream().<Runnable>map(zone -> () -> runWindow(zone)).toList(), helpers);
    }

    private static void runWindow(Zone zone) {
        zone.openMail();
        zone.clock().runUntil(zone.clock().nowNanos() + WINDOW_NANOS);
    }
}
