package io.foreflow.lab.simulator.policy;

import io.foreflow.lab.simulator.clock.DelayLine;
import io.foreflow.lab.simulator.clock.World;
import io.foreflow.lab.simulator.clock.Zone;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * One node's connection to the controller. A message takes half the latency, and counts only under the lease that it
 * was sent under. Each end has its own copy of the lease, since they may run at the same time.
 */
final class SimulatedSession {
    final End nodeEnd = new End();
    final End controllerEnd = new End();
    boolean reachable = true;

    private final Way up;
    private final Way down;

    private SimulatedSession(Way up, Way down) {
        this.up = up;
        this.down = down;
    }

    void toController(Runnable content) {
        nodeEnd.send(up, controllerEnd, content);
    }

    void toNode(Runnable content) {
        controllerEnd.send(down, nodeEnd, content);
    }

    static final class End {
        /** Goes up when a lease begins and when it ends, so it is odd during one. */
        private int lease;

        /** Returns whether that was a change. */
        boolean setLeased(boolean leased) {
            boolean changed = leased != (lease % 2 == 1);
            lease += changed ? 1 : 0;
            return changed;
        }

        private void send(Way way, End receiver, Runnable content) {
            if (lease % 2 == 1) {
                way.post().execute(new Message(receiver, lease, way.line(), content));
            }
        }
    }

    /** Into the receiver's zone, and then through the rest of the delay. */
    private record Way(Executor post, DelayLine<Message> line) {}

    private record Message(End receiver, int lease, DelayLine<Message> line, Runnable content) implements Runnable {
        @Override
        public void run() {
            line.send(this);
        }

        void deliver() {
            if (receiver.lease == lease) {
                content.run();
            }
        }
    }

    /** The ways between the controller's zone and the racks', which sessions share. */
    static final class Wiring {
        private final World world;
        private final List<Way> ups;
        private final List<Way> downs;

        /** @param afterBatch runs in the controller's zone whenever some messages have arrived there */
        Wiring(World world, long latencyNanos, Runnable afterBatch) {
            this.world = world;
            Zone controller = world.controllerZone();
            long delayNanos = Math.max(0, latencyNanos / 2 - world.postNanos());
            DelayLine<Message> inbound = new DelayLine<>(controller.clock(), delayNanos, messages -> {
                messages.forEach(Message::deliver);
                afterBatch.run();
            });
            ups = world.rackZones().stream()
                    .map(zone -> new Way(controller.postFrom(zone), inbound))
                    .toList();
            downs = world.rackZones().stream()
                    .map(zone -> new Way(
                            zone.postFrom(controller),
                            new DelayLine<>(zone.clock(), delayNanos, messages -> messages.forEach(Message::deliver))))
                    .toList();
        }

        SimulatedSession connect(int rack) {
            return new SimulatedSession(ups.get(world.zoneNumber(rack)), downs.get(world.zoneNumber(rack)));
        }
    }
}
