package io.foreflow.lab.protocolsim;

import io.foreflow.common.model.NodeId;
import io.foreflow.protocol.feed.Stamp;
import io.foreflow.wire.Excerpt;
import io.foreflow.wire.FeedFrame;
import io.foreflow.wire.FromController;
import io.foreflow.wire.ToController;
import java.util.ArrayList;
import java.util.List;

/**
 * A rack's relay. It holds messages as the product's does, and may lie. It can do as it likes with the feed's frames. All else is inside
 * TLS, so whatever it takes from another connection breaks the {@link Line} that it is put on.
 */
final class RelayMachine extends Node {
    enum Trick {
        /** It acknowledges reports in the leader's place, and mixes up connections. */
        FORGES,
        DROPS_FRAMES,
        /** It tells them from bare renewals by their length. */
        DROPS_FRAMES_WITH_ITEMS,
        /** It passes on frames, and nothing of the agent's own connection. */
        DROPS_MESSAGES,
        DELAYS_FRAMES,
        REPLAYS_FRAMES,
        /** It puts each new stamp on the last excerpt that it passed on. */
        SPLICES
    }

    private static final long HOLD_MAX_NANOS = 5 * Timeline.MS;

    final List<Line> lines = new ArrayList<>();

    /** In the place of each frame it passes on the last one again. */
    boolean repeatsAFrame;

    /** A leader ignores an old nonce, so this is also what passing one on in the place of each new one comes to. */
    boolean dropsSealedNonces;

    private final List<Runnable> held = new ArrayList<>();
    private Life.Strand loop;
    private Trick trick;
    private long lyingUntilNanos;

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

    void play(Trick next, long spanNanos) {
        trick = next;
        lyingUntilNanos = time.now() + spanNanos;
    }

    void up(Line line, ToController message, Runnable onward) {
        if (dropsSealedNonces && !message.getSealedNonce().isEmpty()) {
            return;
        }
        if (time.now() >= lyingUntilNanos || trick != Trick.FORGES || !forge(line, message)) {
            hold(onward);
        }
    }

    void pass(Line line, Line.Word word) {
        if (time.now() < lyingUntilNanos && tamper(line, word)) {
            return;
        }
        if (word.message().hasFrame()) {
            if (repeatsAFrame && line.lastFramePassedOn != null) {
                line.fromRelay(line.lastFramePassedOn);
                return;
            }
            line.lastFramePassedOn = word;
        }
        line.fromRelay(word);
    }

    void hold(Runnable onward) {
        loop.execute(() -> {
            held.add(onward);
            loop.schedule(this::flush, time.random.nextLong(HOLD_MAX_NANOS));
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
    private boolean tamper(Line line, Line.Word word) {
        world.tally.lies++;
        if (!word.message().hasFrame()) {
            return trick == Trick.DROPS_MESSAGES;
        }
        FeedFrame frame = word.message().getFrame();
        return switch (trick) {
            case FORGES, DROPS_MESSAGES -> false;
            case DROPS_FRAMES -> true;
            case DROPS_FRAMES_WITH_ITEMS -> word.tap().excerptOf(frame).getItemsCount() > 0;
            case DELAYS_FRAMES -> {
                later(() -> line.fromRelay(word));
                yield true;
            }
            case REPLAYS_FRAMES -> {
                later(() -> line.fromRelay(word));
                yield false;
            }
            case SPLICES -> {
                splice(line, word);
                yield true;
            }
        };
    }

    private void later(Runnable action) {
        loop.schedule(action, time.between(Timeline.MS, Faults.SPAN_MAX_NANOS));
    }

    private void splice(Line line, Line.Word word) {
        FeedFrame frame = word.message().getFrame();
        if (world.sabotage == Sabotage.TRUSTED_RELAY) {
            restamp(line, word.tap().stampOf(frame).orElseThrow());
        } else if (line.lastFramePassedOn != null) {
            FeedFrame.Builder spliced =
                    line.lastFramePassedOn.message().getFrame().toBuilder().setStamp(frame.getStamp());
            line.fromRelay(line.lastFramePassedOn.saying(
                    FromController.newBuilder().setFrame(spliced).build()));
        }
    }

    private void restamp(Line line, Stamp stamp) {
        Line.Word last = line.lastFramePassedOn;
        if (last != null) {
            Excerpt excerpt = last.tap().excerptOf(last.message().getFrame());
            line.fromRelay(last.saying(last.tap().forge(stamp, excerpt, world.sabotage == Sabotage.TRUSTED_RELAY)));
        }
    }

    /** Returns whether the message goes no further. */
    private boolean forge(Line line, ToController message) {
        world.tally.lies++;
        Line.Word last = line.lastFramePassedOn;
        if (message.hasReport() && last != null) {
            Stamp stamp = last.tap().stampOf(last.message().getFrame()).orElseThrow();
            restamp(line, new Stamp(stamp.nonce(), stamp.messages(), last.tap().countReports()));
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
