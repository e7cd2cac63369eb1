package io.foreflow.controller.planner.demand;

import io.foreflow.wire.Demand;
import it.unimi.dsi.fastutil.floats.FloatArrays;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * What is still to be fetched of one shuffle, by host and by disk. Every round goes over this several times for every
 * shuffle, so it lies in flat columns. Rows may be blank: they have 0 bytes, and {@link DiskReadings#NO_DISK}.
 */
public final class HeldBytes {
    // A row for each host.
    public int holderCount;
    public int[] hosts = new int[0];
    public long[] hostBytes = new long[0];

    // A row for each disk that has any. A host's lie together.
    public int partCount;
    public int[] disks = new int[0];
    public float[] diskBytes = new float[0];

    // By holder: where its parts lie.
    private int[] firstParts = new int[0];
    private int[] endParts = new int[0];

    private final Int2IntOpenHashMap holderByHost = new Int2IntOpenHashMap(2);
    private int blankParts;

    /** Returns how many more bytes the host has than before. */
    public long set(int host, Demand demand, DiskReadings readings) {
        int parts = 0;
        for (int disk = 0; disk < demand.getBytesByDiskCount(); disk++) {
            parts += demand.getBytesByDisk(disk) > 0 ? 1 : 0;
        }
        int holder = holderByHost.getOrDefault(host, -1);
        if (holder < 0 && parts == 0) {
            return 0;
        } else if (holder < 0) {
            holder = addHolder(host);
        }
        blank(holder);
        if (parts > endParts[holder] - firstParts[holder]) {
            makeRoom(holder, parts);
        }
        long earlierBytes = hostBytes[holder];
        hostBytes[holder] = 0;
        for (int disk = 0, part = firstParts[holder]; disk < demand.getBytesByDiskCount(); disk++) {
            long bytes = demand.getBytesByDisk(disk);
            if (bytes > 0) {
                disks[part] = readings.numberOf(host, disk);
                diskBytes[part++] = (float) bytes;
                hostBytes[holder] += bytes;
            }
        }
        blankParts -= parts;
        if (blankParts > partCount / 4 + holderCount) {
            compact();
        }
        return hostBytes[holder] - earlierBytes;
    }

    private int addHolder(int host) {
        hosts = IntArrays.grow(hosts, holderCount + 1);
        hostBytes = LongArrays.grow(hostBytes, holderCount + 1);
        firstParts = IntArrays.grow(firstParts, holderCount + 1);
        endParts = IntArrays.grow(endParts, holderCount + 1);
        hosts[holderCount] = host;
        holderByHost.put(host, holderCount);
        return holderCount++;
    }

    private void blank(int holder) {
        for (int part = firstParts[holder]; part < endParts[holder] && diskBytes[part] > 0; part++) {
            disks[part] = DiskReadings.NO_DISK;
            diskBytes[part] = 0;
            blankParts++;
        }
    }

    private void makeRoom(int holder, int parts) {
        firstParts[holder] = partCount;
        partCount += parts;
        blankParts += parts;
        endParts[holder] = partCount;
        disks = IntArrays.grow(disks, partCount);
        diskBytes = FloatArrays.grow(diskBytes, partCount);
    }

    private void compact() {
        int[] oldDisks = disks;
        float[] oldBytes = diskBytes;
        disks = new int[partCount - blankParts];
        diskBytes = new float[disks.length];
        partCount = blankParts = 0;
        for (int holder = 0; holder < holderCount; holder++) {
            int part = firstParts[holder];
            firstParts[holder] = partCount;
            for (; part < endParts[holder] && oldBytes[part] > 0; part++) {
                disks[partCount] = oldDisks[part];
                diskBytes[partCount++] = oldBytes[part];
            }
            endParts[holder] = partCount;
        }
    }
}
