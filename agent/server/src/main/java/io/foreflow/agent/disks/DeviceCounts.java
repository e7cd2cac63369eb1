package io.foreflow.agent.disks;

/**
 * What Linux has counted of one block device, for all who use it. A request is counted when it ends.
 *
 * @param writes with flushes of the disk's own cache
 * @param readMillis the sum of the reads' own times, which overlap; likewise {@code writeMillis}
 * @param busyMillis time with a request in flight, which Linux rounds up to ticks of its clock
 * @param inFlight how many requests it has now
 */
public record DeviceCounts(
        long reads,
        long readBytes,
        long readMillis,
        long writes,
        long writtenBytes,
        long writeMillis,
        long discards,
        long busyMillis,
        long inFlight) {
    public static final DeviceCounts NONE = new DeviceCounts(0, 0, 0, 0, 0, 0, 0, 0, 0);

    private static final int SECTOR_BYTES = 512;

    /** From the device's {@code stat}, as the kernel's {@code Documentation/block/stat.rst} describes it. */
    public static DeviceCounts parse(String stat) {
        String[] columns = stat.strip().split(" +", -1);
        return new DeviceCounts(
                column(columns, 0),
                column(columns, 2) * SECTOR_BYTES,
                column(columns, 3),
                column(columns, 4) + column(columns, 15),
                column(columns, 6) * SECTOR_BYTES,
                column(columns, 7),
                column(columns, 11),
                column(columns, 9),
                column(columns, 8));
    }

    /** Discards came with Linux 4.18, and flushes with 5.5. */
    private static long column(String[] columns, int index) {
        return index < columns.length ? Long.parseLong(columns[index]) : 0;
    }

    /** The times have 32 bits, and wrap. */
    public DeviceCounts since(DeviceCounts before) {
        return new DeviceCounts(
                Math.max(0, reads - before.reads),
                Math.max(0, readBytes - before.readBytes),
                Math.max(0, (int) (readMillis - before.readMillis)),
                Math.max(0, writes - before.writes),
                Math.max(0, writtenBytes - before.writtenBytes),
                Math.max(0, (int) (writeMillis - before.writeMillis)),
                Math.max(0, discards - before.discards),
                Math.max(0, (int) (busyMillis - before.busyMillis)),
                inFlight);
    }

    /** The longest that it can have had a read in flight. */
    public double readingS() {
        return Math.min(busyMillis, readMillis) / 1e3;
    }

    /** The longest that it can have had a read or a write in flight. */
    public double workingS() {
        return Math.min(busyMillis, readMillis + writeMillis) / 1e3;
    }

    /** Of two disks that work side by side. Together they are as slow as the busier, and move the bytes of both. */
    DeviceCounts beside(DeviceCounts other) {
        return new DeviceCounts(
                Math.max(reads, other.reads),
                readBytes + other.readBytes,
                Math.max(readMillis, other.readMillis),
                Math.max(writes, other.writes),
                writtenBytes + other.writtenBytes,
                Math.max(writeMillis, other.writeMillis),
                Math.max(discards, other.discards),
                Math.max(busyMillis, other.busyMillis),
                Math.max(inFlight, other.inFlight));
    }

    public long bytes() {
        return readBytes + writtenBytes;
    }

    long requests() {
        return reads + writes;
    }

    boolean showsProgress() {
        return requests() + discards + bytes() > 0;
    }
}
