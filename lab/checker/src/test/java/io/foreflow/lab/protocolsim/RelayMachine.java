package io.foreflow.lab.protocolsim;

import io.foreflow.common.model.NodeId;
import io.foreflow.protocol.Protocol;
import io.foreflow.protocol.relay.RackRelay;
import io.foreflow.wire.Answer;
import io.foreflow.wire.FromController;
import io.foreflow.wire.ToController;
import java.util.ArrayList;
import java.util.List;

/**
 * A rack's relay. It holds messages as the product's does, and may lie. What it carries is sealed by TLS, so whatever it
 * makes up, or takes from another connection, breaks the {@link Line} that it is put on.
 */
final class RelayMachine extends Node {
    final List<Line> lines = new ArrayList<>();
    long lyingUntilNanos;
    private final List<Runnable> held = new ArrayList<>();
    private Life.Strand loop;

    RelayMachine(World world, int host) {
        super(world, new NodeId(NodeId.Role.RELAY, host));
    }

    @Override
    void boot() {
        loop = life.newStrand();
        held.clear();
    }

    @Override
    void died(boolean powerCut) {
        if (!powerCut) {
            List.copyOf(lines).forEach(Line::relayHungUp);
        }
        lines.clear();
    }

    void up(Line line, ToController message, Runnable onward) {
        if (time.now() < lyingUntilNanos && lie(line, message)) {
            return;
        }
        hold(Protocol.isUrgent(message) ? RackRelay.URGENT_HOLD_NANOS : RackRelay.ROUTINE_HOLD_NANOS, onward);
    }

    void hold(long holdNanos, Runnable onward) {
        loop.execute(() -> {
            held.add(onward);
            loop.schedule(this::flush, holdNanos);
        });
    }

    void down(Runnable onward) {
        loop.execute(onward);
    }

    private void flush() {
        held.forEach(Runnable::run);
        held.clear();
    }

    /** Returns whether the message goes no further. */
    private boolean lie(Line line, ToController message) {
        world.tally.lies++;
        if (message.hasReport()) {
            // It answers in the leader's place.
            FromController last = line.lastFromController;
            line.forgeToClient(last.toBuilder()
                    .setIndex(last.getIndex() + 1)
                    .setAnswer(Answer.ACKNOWLEDGED)
                    .build());
            return true;
        }
        if (world.sabotage != Sabotage.TRUSTED_RELAY && time.chance(0.2)) {
            // It passes this rack's word off as that of any agent whose connection it can name.
            List<Line> victims = world.relays.stream()
                    .flatMap(relay -> relay.lines.stream())
                    .filter(other -> other != line)
                    .toList();
            if (!victims.isEmpty()) {
                victims.get(time.random.nextInt(victims.size())).forgeToServer();
            }
        }
        return false;
    }
}
