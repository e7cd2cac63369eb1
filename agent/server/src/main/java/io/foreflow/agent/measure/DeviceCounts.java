package io.foreflow.agent.measure;

/**
 * What Linux has counted of one block device, for all who use it.
 *
 * @param readMillis the sum of the reads' own times, which overlap; likewise {@code writeMillis}
 * @param busyMillis time with a request in flight, which Linux rounds up to ticks of its clock
 */
public record DeviceCounts(
        long reads, long readBytes, long writtenBytes, long readMillis, long writeMillis, long busyMillis) {
    private static final int SECTOR_BYTES = 512;

    /** From the device's {@code stat}, as the kernel's {@code Documentation/block/stat.rst} describes it. */
    public static DeviceCounts parse(String stat) {
        String[] columns = stat.strip().split(" +", -1);
        return new DeviceCounts(
                Long.parseLong(columns[0]),
                Long.parseLong(columns[2]) * SECTOR_BYTES,
                Long.parseLong(columns[6]) * SECTOR_BYTES,
                Long.parseLong(columns[3]),
                Long.parseLong(columns[7]),
                Long.parseLong(columns[9]));
    }

    /** The times have 32 bits, and wrap. */
    DeviceCounts since(DeviceCounts before) {
        return new DeviceCounts(
                Math.max(0, reads - before.reads),
                Math.max(0, readBytes - before.readBytes),
                Math.max(0, writtenBytes - before.writtenBytes),
                Math.max(0, (int) (readMillis - before.readMillis)),
                Math.max(0, (int) (writeMillis - before.writeMillis)),
                Math.max(0, (int) (busyMillis - before.busyMillis)));
    }

    /** The longest that it can have had a read in flight. */
    double readingS() {
        return Math.min(busyMillis, readMillis) / 1e3;
    }

    /** The longest that it can have had a read or a write in flight. */
    double workingS() {
        return Math.min(busyMillis, readMillis + writeMillis) / 1e3;
    }
}
