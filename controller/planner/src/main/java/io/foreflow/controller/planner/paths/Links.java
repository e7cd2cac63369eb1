package io.foreflow.controller.planner.paths;

import io.foreflow.common.model.NodeId;
import io.foreflow.wire.Counters;
import io.foreflow.wire.PortCounters;
import io.foreflow.wire.WeakUplink;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** Every uplink's estimate, and the steadier figures that plans are made from. */
public final class Links {
    private static final long SNAPSHOT_NANOS = 100_000_000;
    private static final int SNAPSHOTS_MAX = 128;
    /** A figure follows its estimate only once they are this many times apart. */
    private static final double CHANGE_FACTOR = 1.15;

    /** A link with more than this left is not worth moving every connection for. */
    private static final double WEAK_SHARE = 0.7;

    private record Snapshot(long nanos, LinkTotals up, LinkTotals down) {}

    public final LinkEstimate[] up;
    public final LinkEstimate[] down;
    /** Bytes a second that each port can carry for Foreflow; 0 if either direction is down. */
    public final double[] upRate;

    public final double[] downRate;
    private final FlatTopology layout;
    private final TransferLoad ledger;
    private final LinkEvents upEvents;
    private final LinkEvents downEvents;
    /** Newest first. */
    private final ArrayDeque<Snapshot> snapshots = new ArrayDeque<>();

    Links(FlatTopology layout, TransferLoad ledger) {
        this.layout = layout;
        this.ledger = ledger;
        up = new LinkEstimate[layout.ports()];
        down = new LinkEstimate[layout.ports()];
        Arrays.setAll(up, port -> new LinkEstimate(layout.uplinkBytesPerSecond));
        Arrays.setAll(down, port -> new LinkEstimate(layout.uplinkBytesPerSecond));
        upRate = new double[layout.ports()];
        Arrays.fill(upRate, layout.uplinkBytesPerSecond);
        downRate = upRate.clone();
        upEvents = new LinkEvents(layout.ports(), layout.uplinkBytesPerSecond);
        downEvents = new LinkEvents(layout.ports(), layout.uplinkBytesPerSecond);
    }

    public void advance(long nowNanos) {
        if (snapshots.isEmpty() || nowNanos - snapshots.getFirst().nanos() >= SNAPSHOT_NANOS) {
            Snapshot last = snapshots.isEmpty()
                    ? new Snapshot(nowNanos, LinkTotals.none(layout), LinkTotals.none(layout))
                    : snapshots.getFirst();
            snapshots.addFirst(new Snapshot(
                    nowNanos, last.up().afterLookAt(ledger.up), last.down().afterLookAt(ledger.down)));
            if (snapshots.size() > SNAPSHOTS_MAX) {
                snapshots.removeLast();
            }
        }
    }

    public void counted(NodeId node, Counters counters, long nowNanos) {
        advance(nowNanos);
        boolean leaf = node.role() == NodeId.Role.LEAF;
        if (node.index() >= (leaf ? layout.racks : layout.spines)) {
            return;
        }
        for (int i = 0; i < Math.min(counters.getPortsCount(), leaf ? layout.spines : layout.racks); i++) {
            int rack = leaf ? node.index() : i;
            // The links of a rack that is out of service may be down for good, which is no fault.
            if (layout.servingRacks.get(rack)) {
                int port = layout.port(rack, leaf ? i : node.index());
                PortCounters counted = counters.getPorts(i);
                Snapshot snapshot = snapshotAt(nowNanos - counters.getAgeNanos() - counted.getEarlierNanos());
                LinkEstimate[] estimates = leaf ? up : down;
                estimates[port].counted(
                        counted,
                        counters.getSampledNanos() - counted.getEarlierNanos(),
                        nowNanos,
                        (leaf ? snapshot.up() : snapshot.down()).of(rack, port),
                        Arrays.asList(estimates).subList(layout.port(rack, 0), layout.port(rack + 1, 0)));
            }
        }
    }

    /** Lets the figures follow estimates that have moved far enough. Returns whether any did. */
    boolean settle(long nowNanos) {
        for (int port = 0; port < layout.ports(); port++) {
            up[port].forgetIfUnreported(nowNanos);
            down[port].forgetIfUnreported(nowNanos);
        }
        boolean upChanged = settle(up, upRate, nowNanos);
        boolean downChanged = settle(down, downRate, nowNanos);
        upEvents.settled(upRate, nowNanos);
        downEvents.settled(downRate, nowNanos);
        return upChanged || downChanged;
    }

    /** Of a path, in the last call of {@link #settle}. */
    boolean hasJustFailed(int source, int destination, int spine) {
        return upEvents.failed.get(layout.port(source, spine))
                || downEvents.failed.get(layout.port(destination, spine));
    }

    boolean isJustRepaired(int source, int destination, int spine) {
        return upEvents.repaired.get(layout.port(source, spine))
                || downEvents.repaired.get(layout.port(destination, spine));
    }

    static boolean areApart(double one, double other) {
        return one > other * CHANGE_FACTOR || one < other / CHANGE_FACTOR;
    }

    boolean areEven() {
        return DoubleStream.concat(Arrays.stream(upRate), Arrays.stream(downRate))
                .allMatch(rate -> rate == layout.uplinkBytesPerSecond);
    }

    /** A dead link is among them, since a connection that leaves a weak one must not be sent there. */
    List<WeakUplink> weakUplinks() {
        return IntStream.range(0, layout.ports())
                .mapToObj(port -> WeakUplink.newBuilder()
                        .setRack(port / layout.spines)
                        .setSpine(port % layout.spines)
                        .setUp(upRate[port] == 0 ? 0 : up[port].provenShare())
                        .setDown(downRate[port] == 0 ? 0 : down[port].provenShare())
                        .build())
                .filter(link -> Math.min(link.getUp(), link.getDown()) < WEAK_SHARE)
                .toList();
    }

    public RackRates rackRates() {
        RackRates rates = new RackRates(new double[layout.racks], new double[layout.racks]);
        Arrays.setAll(rates.up(), rack -> rackRate(upRate, rack));
        Arrays.setAll(rates.down(), rack -> rackRate(downRate, rack));
        return rates;
    }

    public double rackRate(double[] rates, int rack) {
        double sum = 0;
        for (int spine = 0; spine < layout.spines; spine++) {
            sum += rates[layout.port(rack, spine)];
        }
        return sum;
    }

    private boolean settle(LinkEstimate[] estimates, double[] rates, long nowNanos) {
        boolean changed = false;
        for (int rack = 0; rack < layout.racks; rack++) {
            double evenlyUnseen = Double.MAX_VALUE;
            for (int port = layout.port(rack, 0); port < layout.port(rack + 1, 0); port++) {
                if (estimates[port].isUp() && estimates[port].isReported(nowNanos)) {
                    evenlyUnseen = Math.min(evenlyUnseen, estimates[port].unseenAtMostBytesPerSecond());
                }
            }
            for (int port = layout.port(rack, 0); port < layout.port(rack + 1, 0); port++) {
                double rate = up[port].isUp() && down[port].isUp()
                        ? estimates[port].availableBytesPerSecond(evenlyUnseen)
                        : 0;
                boolean recovered = rate == layout.uplinkBytesPerSecond && rates[port] != rate;
                if (recovered || areApart(rate, rates[port])) {
                    rates[port] = rate;
                    changed = true;
                }
            }
        }
        return changed;
    }

    private Snapshot snapshotAt(long nanos) {
        for (Snapshot snapshot : snapshots) {
            if (snapshot.nanos() - nanos <= SNAPSHOT_NANOS / 2) {
                return snapshot;
            }
        }
        return snapshots.getLast();
    }
}
