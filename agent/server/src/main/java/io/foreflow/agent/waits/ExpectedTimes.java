package io.foreflow.agent.waits;

import static io.foreflow.hook.protocol.ClusterAdvice.DISK;
import static java.util.Comparator.comparingInt;

import io.foreflow.common.model.Topology;
import io.foreflow.hook.protocol.ClusterAdvice;
import io.foreflow.wire.HostWaits;
import io.foreflow.wire.UplinkWaits;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/** The times that a NameNode is to expect, from what all hosts have measured. docs/internals/waits.md states the rules. Pure. */
final class ExpectedTimes {
    /** A disk within this factor of the usual one is left out of the advice, and so counts as usual. */
    private static final double LISTED_FACTOR = 1.25;

    /** A disk that is named as slow counts as at least this many times slower. */
    private static final double SLOWNESS_MIN = 2;

    /** Equal disks are measured up to this far apart, by the work that they last had. */
    private static final double NOISE_FACTOR = 2;

    private static final int SHOWN_MAX = 10;

    /** The median of the disks of one storage type that are in use. */
    private record Usual(int transferMillis, int millis) {
        int waitMillis() {
            return millis - transferMillis;
        }
    }

    private interface Column {
        int of(HostWaits row, int disk);
    }

    private final List<HostWaits> hosts;
    private final UplinkWaits uplinks;
    private final Topology topology;
    private final int disks;
    private final Int2ObjectMap<Usual> usualByType = new Int2ObjectOpenHashMap<>();

    /** The one that a hook of 0.4.0 takes for all. */
    private final int mainType;

    private final int usualOutMillis;
    private final int usualInMillis;

    ExpectedTimes(List<HostWaits> hosts, UplinkWaits uplinks, Topology topology) {
        this.hosts = hosts;
        this.uplinks = uplinks;
        this.topology = topology;
        disks = hosts.stream().mapToInt(HostWaits::getTransferMillisCount).sum();
        usualByType.defaultReturnValue(new Usual(0, 0));
        Int2IntMap transfers = medians(HostWaits::getTransferMillis);
        Int2IntMap wholes = medians((row, disk) -> measuredMillis(row, disk, transfers.get(typeOf(row, disk))));
        for (int type : transfers.keySet().toIntArray()) {
            usualByType.put(type, new Usual(transfers.get(type), Math.max(transfers.get(type), wholes.get(type))));
        }
        mainType = usualByType.containsKey(DISK)
                ? DISK
                : usualByType.keySet().intStream().min().orElse(DISK);
        int[] racks = hosts.stream()
                .flatMap(row -> findHost(row).stream())
                .mapToInt(Topology.Host::rack)
                .filter(rack -> rack < uplinks.getOutMillisCount())
                .distinct()
                .toArray();
        usualOutMillis = median(IntStream.of(racks).map(uplinks::getOutMillis).toArray());
        usualInMillis = median(IntStream.of(racks).map(uplinks::getInMillis).toArray());
    }

    ClusterAdvice.Builder toAdvice() {
        Usual main = usualByType.get(mainType);
        ClusterAdvice.Builder advice = new ClusterAdvice.Builder().usualDisk(main.waitMillis(), main.transferMillis());
        for (int type : usualByType.keySet().toIntArray()) {
            if (type != mainType) {
                advice.furtherType(
                        type,
                        usualByType.get(type).waitMillis(),
                        usualByType.get(type).transferMillis());
            }
        }
        for (HostWaits row : hosts) {
            for (int disk = 0; disk < row.getTransferMillisCount(); disk++) {
                int millis = millis(row, disk);
                if (typeOf(row, disk) != mainType
                        || isOutOfUse(row, disk)
                        || Math.max(millis, main.millis()) > LISTED_FACTOR * Math.min(millis, main.millis())) {
                    int transfer = transferMillis(row, disk);
                    advice.disk(row.getKeys().getStorage(disk), millis - transfer, transfer);
                }
            }
            adviseOfHost(row, advice);
        }
        IntStream.range(0, uplinks.getOutMillisCount())
                .forEach(rack -> advice.rack(rack, uplinks.getOutMillis(rack), uplinks.getInMillis(rack)));
        return advice.usualRack(usualOutMillis, usualInMillis);
    }

    /** A DataNode can put a new block only on a disk of the block's storage type. */
    private void adviseOfHost(HostWaits row, ClusterAdvice.Builder advice) {
        int key = row.getKeys().getDataNode();
        IntSet types = new IntArraySet();
        IntStream.range(0, row.getTransferMillisCount()).forEach(disk -> types.add(typeOf(row, disk)));
        int firstType = types.contains(mainType) ? mainType : typeOf(row, 0);
        for (int type : types.toIntArray()) {
            long transfer = forNewBlock(row, type, this::transferMillis);
            long wait = forNewBlock(row, type, this::millis) - transfer;
            if (type == firstType) {
                advice.host(key, findHost(row).map(Topology.Host::rack).orElse(ClusterAdvice.NO_RACK), wait, transfer);
            }
            if (type != mainType) {
                advice.hostsDisksOf(type, key, wait, transfer);
            }
        }
    }

    WaitSummary summarise() {
        PriorityQueue<WaitSummary.Disk> slowest = new PriorityQueue<>(comparingInt(WaitSummary.Disk::millis));
        for (HostWaits row : hosts) {
            for (int disk = 0; disk < row.getTransferMillisCount(); disk++) {
                int millis = millis(row, disk);
                if (slowest.size() < SHOWN_MAX || millis > slowest.element().millis()) {
                    String name = findHost(row).map(Topology.Host::name).orElse("");
                    slowest.add(new WaitSummary.Disk(name, disk, millis, row.getQueueMillis(disk)));
                }
                if (slowest.size() > SHOWN_MAX) {
                    slowest.remove();
                }
            }
        }
        return new WaitSummary(
                hosts.size(),
                disks,
                usualByType.get(mainType).millis(),
                slowest.stream().sorted(comparingInt(disk -> -disk.millis())).toList(),
                IntStream.range(0, uplinks.getOutMillisCount())
                        .mapToObj(rack ->
                                new WaitSummary.Rack(rack, uplinks.getOutMillis(rack), uplinks.getInMillis(rack)))
                        .sorted(comparingInt(rack -> -Math.max(rack.outMillis(), rack.inMillis())))
                        .limit(SHOWN_MAX)
                        .toList());
    }

    /**
     * The queue of a slow disk drains once it is avoided, and would then draw back readers that it cannot bear. So a disk that is k
     * times slower is charged k times the usual time for its own pace, and k times that for the queue that it would grow.
     * That is the usual time of a read from another rack, or ordinary load on the uplinks would keep its local readers on it.
     */
    private int millis(HostWaits row, int disk) {
        Usual usual = usualByType.get(typeOf(row, disk));
        int measuredMillis = measuredMillis(row, disk, usual.transferMillis());
        if (!isSlow(row, disk)) {
            return measuredMillis;
        }
        double slowness =
                Math.max(SLOWNESS_MIN, (double) row.getTransferMillis(disk) / Math.max(1, usual.transferMillis()));
        int elsewhereMillis = Math.max(usual.millis(), Math.max(usualOutMillis, usualInMillis));
        // The most is for disks that are not to get even a trickle.
        double charged = Math.min(ClusterAdvice.MILLIS_MAX - 1, slowness * slowness * elsewhereMillis);
        return Math.max(measuredMillis, (int) charged);
    }

    private static int measuredMillis(HostWaits row, int disk, int usualTransferMillis) {
        return transferMillis(row, disk, usualTransferMillis) + row.getQueueMillis(disk);
    }

    private int transferMillis(HostWaits row, int disk) {
        return transferMillis(row, disk, usualByType.get(typeOf(row, disk)).transferMillis());
    }

    /** A smaller difference shows under load, in the queue. */
    private static int transferMillis(HostWaits row, int disk, int usualTransferMillis) {
        int own = row.getTransferMillis(disk);
        boolean isLikeUsual = Math.max(own, usualTransferMillis) < NOISE_FACTOR * Math.min(own, usualTransferMillis);
        return isLikeUsual && !isOutOfUse(row, disk) && !isSlow(row, disk) ? usualTransferMillis : own;
    }

    private static boolean isOutOfUse(HostWaits row, int disk) {
        return row.getTransferMillis(disk) >= ClusterAdvice.MILLIS_MAX;
    }

    private static int typeOf(HostWaits row, int disk) {
        return disk < row.getKeys().getStorageTypeCount() ? row.getKeys().getStorageType(disk) : DISK;
    }

    private static boolean isSlow(HostWaits row, int disk) {
        return row.getSlowCount() > 0 && row.getSlowList().contains(disk);
    }

    /** A new host's waits may come before the news that it has joined. */
    private Optional<Topology.Host> findHost(HostWaits row) {
        return row.getHost() < topology.hosts().size()
                ? Optional.of(topology.hosts().get(row.getHost()))
                : Optional.empty();
    }

    /** A host's agent gives more new blocks to its quicker disks, which makes their mean time a harmonic one. */
    private static long forNewBlock(HostWaits row, int type, Column millis) {
        int count = 0;
        double perMilli = 0;
        for (int disk = 0; disk < row.getTransferMillisCount(); disk++) {
            if (typeOf(row, disk) == type) {
                count++;
                perMilli += 1.0 / Math.max(1, millis.of(row, disk));
            }
        }
        return Math.round(count / perMilli);
    }

    /** By storage type, over the disks that are in use. */
    private Int2IntMap medians(Column column) {
        Int2ObjectMap<IntList> byType = new Int2ObjectOpenHashMap<>();
        for (HostWaits row : hosts) {
            for (int disk = 0; disk < row.getTransferMillisCount(); disk++) {
                IntList values = byType.computeIfAbsent(typeOf(row, disk), absent -> new IntArrayList());
                if (!isOutOfUse(row, disk)) {
                    values.add(column.of(row, disk));
                }
            }
        }
        Int2IntMap medians = new Int2IntOpenHashMap();
        byType.int2ObjectEntrySet()
                .forEach(type ->
                        medians.put(type.getIntKey(), median(type.getValue().toIntArray())));
        return medians;
    }

    private static int median(int[] values) {
        IntArrays.radixSort(values);
        return values.length == 0 ? 0 : values[(values.length - 1) / 2];
    }
}
