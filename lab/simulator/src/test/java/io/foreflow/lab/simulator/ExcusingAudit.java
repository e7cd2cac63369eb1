package io.foreflow.lab.simulator;

import io.foreflow.agent.scheduler.HoldLimit;
import io.foreflow.lab.scenario.Cluster;
import io.foreflow.lab.simulator.fetch.BlockFetch;
import io.foreflow.lab.simulator.fetch.Connection;
import io.foreflow.lab.simulator.fetch.FetchWatcher;
import io.foreflow.lab.simulator.flow.Flow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Keeps the few nights that are known to fail {@link HoldAudit} from getting worse.
 * A hold may last a minute only if the fetch's disk, or a link on its way, had a minute's work waiting at some time in it.
 * Time in which the network kept the fetch from its disk does not count.
 */
final class ExcusingAudit implements FetchWatcher {
    private static final double MINUTE = 60;

    /** What hardware gives in practice of its best rate, since no scheduler knows its limits or shares it perfectly. */
    private static final double EFFICIENCY = 0.9;

    /** So many streams are safe to try on a disk whose knee is not known. */
    private static final int USUAL_KNEE = 4;

    /** With this much work waiting at a disk or a link, no order is sure to serve Hadoop's requests before their last limit. */
    private static final double HADOOP_EXPIRY_SECONDS = 160;

    private record Resource(String kind, int number) {}

    /** The time that one resource needs, at its best rate, for the fetches that are open. */
    private static final class Work {
        double seconds;
        long overMinuteNanos = -1;
        long overExpiryNanos = -1;

        void add(double moreSeconds, long nowNanos) {
            double most = Math.max(seconds, seconds + moreSeconds);
            seconds += moreSeconds;
            overMinuteNanos = most >= EFFICIENCY * MINUTE ? nowNanos : overMinuteNanos;
            overExpiryNanos = most >= HADOOP_EXPIRY_SECONDS ? nowNanos : overExpiryNanos;
        }
    }

    private static final class Hold {
        final long arrivedNanos;
        int blockedSeconds;

        Hold(long arrivedNanos) {
            this.arrivedNanos = arrivedNanos;
        }
    }

    private final Cluster cluster;
    private final Map<Resource, Work> work = new HashMap<>();
    private final Map<BlockFetch, Hold> holds = new HashMap<>();
    private final List<String> tooLong = new ArrayList<>();
    private int hadoopExpiries;
    private int expiriesAtSwampedDisks;
    private int expiriesBehindSwampedLinks;

    ExcusingAudit(Cluster cluster) {
        this.cluster = cluster;
    }

    /** The holds that lasted a minute at a disk that could serve its queue. */
    List<String> tooLong() {
        return tooLong;
    }

    /** How many of Hadoop's blocks were held until the last limit, for whatever cause. The scheduler does not count those. */
    int hadoopExpiries() {
        return hadoopExpiries;
    }

    /** How many of those were at a disk that could not have served them in time. */
    int expiriesAtSwampedDisks() {
        return expiriesAtSwampedDisks;
    }

    /** How many of the others waited for the network, on a way that could not have carried them in time. */
    int expiriesBehindSwampedLinks() {
        return expiriesBehindSwampedLinks;
    }

    @Override
    public void arrived(BlockFetch fetch, long nowNanos) {
        costsOf(fetch).forEach((resource, seconds) -> workOf(resource).add(seconds, nowNanos));
        workOf(pathOf(fetch)).add(pathSeconds(fetch), nowNanos);
        holds.put(fetch, new Hold(nowNanos));
    }

    @Override
    public void ended(BlockFetch fetch, long nowNanos) {
        costsOf(fetch).forEach((resource, seconds) -> workOf(resource).add(-seconds, nowNanos));
        workOf(pathOf(fetch)).add(-pathSeconds(fetch), nowNanos);
        holds.remove(fetch);
    }

    @Override
    public void secondPassed() {
        holds.forEach((fetch, hold) ->
                hold.blockedSeconds += waitsForConnection(fetch) || isFullOfStarvedStreams(fetch) ? 1 : 0);
    }

    /** The server sends one block at a time, and a stream's in order, so a wait for the network or another disk is not its own disk's doing. */
    private boolean waitsForConnection(BlockFetch fetch) {
        Connection connection = fetch.socket();
        BlockFetch firstOfStream = connection.fetches().stream()
                .filter(other -> other.reducer() == fetch.reducer() && holds.containsKey(other))
                .findFirst()
                .orElseThrow();
        if (firstOfStream.output().disk() != fetch.output().disk()) {
            return true;
        } else if (!connection.isBusy()) {
            return false;
        }
        BlockFetch sent = connection.beingSent();
        Flow flow = sent.flow();
        return (flow != null && flow.isHeldBack())
                || sent.output().disk() != fetch.output().disk();
    }

    /** Another stream would collapse the disk as soon as the network let these go on. */
    private boolean isFullOfStarvedStreams(BlockFetch fetch) {
        List<Flow> flows = new ArrayList<>();
        fetch.disk().forEachFlow(flows::add);
        return flows.size() >= Math.min(USUAL_KNEE, cluster.disk().knee())
                && flows.stream().allMatch(Flow::isHeldBack);
    }

    @Override
    public void released(BlockFetch fetch, long nowNanos) {
        Hold hold = holds.remove(fetch);
        double seconds = (double) (nowNanos - hold.arrivedNanos) / 1e9;
        boolean isShortAtDisk = seconds - hold.blockedSeconds < MINUTE;
        if (nowNanos - hold.arrivedNanos >= HoldLimit.nanosFor(fetch)
                && fetch.output().isKeptAliveByTrickle()) {
            hadoopExpiries++;
            Predicate<Resource> wasSwamped = resource -> workOf(resource).overExpiryNanos >= hold.arrivedNanos;
            if (wasSwamped.test(diskOf(fetch))) {
                expiriesAtSwampedDisks++;
            } else if (isShortAtDisk
                    && (wasSwamped.test(pathOf(fetch))
                            || costsOf(fetch).keySet().stream().anyMatch(wasSwamped))) {
                expiriesBehindSwampedLinks++;
            }
        }
        if (isShortAtDisk) {
            return;
        }
        List<Work> needed = costsOf(fetch).keySet().stream().map(this::workOf).toList();
        if (needed.stream().allMatch(one -> one.overMinuteNanos < hold.arrivedNanos)) {
            tooLong.add(String.format(
                    Locale.ROOT,
                    "%d bytes on host %d, for %.1f s from %.1f s",
                    fetch.sizeBytes(),
                    fetch.output().host(),
                    seconds,
                    (double) hold.arrivedNanos / 1e9));
        }
    }

    private Work workOf(Resource resource) {
        return work.computeIfAbsent(resource, key -> new Work());
    }

    private Resource diskOf(BlockFetch fetch) {
        return new Resource(
                "disk",
                fetch.output().host() * cluster.disksPerHost() + fetch.output().disk());
    }

    private Resource pathOf(BlockFetch fetch) {
        return new Resource("path", fetch.output().host() * cluster.hosts() + fetch.destination());
    }

    /** A reply crosses one spine, however many there are. */
    private double pathSeconds(BlockFetch fetch) {
        return cluster.rackOf(fetch.output().host()) == cluster.rackOf(fetch.destination())
                ? 0
                : (double) fetch.sizeBytes() / (double) cluster.uplink().bytesPerSecond();
    }

    /** In seconds. */
    private Map<Resource, Double> costsOf(BlockFetch fetch) {
        int from = fetch.output().host();
        int to = fetch.destination();
        double bytes = (double) fetch.sizeBytes();
        Map<Resource, Double> costs = new HashMap<>();
        costs.put(
                diskOf(fetch),
                (double) cluster.disk().seek().toNanos() / 1e9
                        + bytes / cluster.disk().bytesPerSecond(1));
        // A fetch for the host itself needs no link, but queues behind those that do.
        double linkSeconds = from == to ? 0 : bytes / (double) cluster.nic().bytesPerSecond();
        costs.put(new Resource("out of host", from), linkSeconds);
        costs.put(new Resource("into host", to), linkSeconds);
        if (cluster.rackOf(from) != cluster.rackOf(to)) {
            double seconds = bytes / (double) cluster.uplink().bytesPerSecond() / cluster.spines();
            costs.put(new Resource("out of rack", cluster.rackOf(from)), seconds);
            costs.put(new Resource("into rack", cluster.rackOf(to)), seconds);
        }
        return costs;
    }
}
