package io.foreflow.agent.measure;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sets the fetches that an agent only observes against what the host's disks do meanwhile, for {@code verdict}. Timings
 * alone cannot tell a slow disk from a busy server, so it goes by the disks' own counters, a period at a time. While the
 * agent acts, {@link SavedTime} gets those instead. The event loop owns it.
 */
public final class Observation {
    public static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A longer time with no fetch is taken to lie between jobs. */
    private static final double IDLE_S = 60;

    /**
     * What {@code /api/verdict} answers. Times are the clock's, however many reducers waited at once.
     *
     * @param unknownBytes what was sent that is no known block
     * @param inUseS from the first fetch to the last, without the gaps of over a minute
     * @param diskWaitS the longest that a fetch can have been at the server while a disk was reading
     * @param networkWaitS the longest that replies can have been backed up
     * @param readBytes what the disks read in the periods with fetches
     * @param diskBytesPerSecond what a disk read and wrote in those periods, for each second that it worked
     * @param readingShare of the periods with fetches, how much a disk was reading
     * @param quietReadingShare the same of the periods without, up to a minute after a fetch
     * @param bytesPerRead the mean of the disks' reads in the periods with fetches; likewise {@code secondsPerRead}
     * @param foundCached whether samples showed the shuffles to be in memory before they were fetched
     * @param uncounted the directories whose reads no device counts
     * @param untimed whether some fetches were known only once they had ended, so that all reading meanwhile counts as a wait
     */
    public record Summary(
            long fetchedBytes,
            long unknownBytes,
            double inUseS,
            double diskWaitS,
            double networkWaitS,
            long readBytes,
            long diskBytesPerSecond,
            double readingShare,
            double quietReadingShare,
            long bytesPerRead,
            double secondsPerRead,
            boolean foundCached,
            List<String> uncounted,
            boolean untimed) {}

    /** The running totals at the end of a period. */
    private record Mark(
            long nanos,
            long fetchedBytes,
            long unknownBytes,
            long serverNanos,
            long sendingNanos,
            Devices.Reading disks) {}

    /** Sums over periods of one kind. */
    private static final class Periods {
        double seconds;
        double readingS;
        double workingS;
        double readsOwnS;
        long reads;
        long readBytes;
        long writtenBytes;

        /** Returns for how much of the period a disk can have been reading. */
        double add(double periodS, List<DeviceCounts> disks) {
            double anyReadingS = Math.min(
                    periodS, disks.stream().mapToDouble(DeviceCounts::readingS).sum());
            seconds += periodS;
            readingS += anyReadingS;
            for (DeviceCounts disk : disks) {
                // A disk that only writes keeps no fetch waiting, however fast or slow it is.
                if (disk.readBytes() > 0) {
                    workingS += disk.workingS();
                    readsOwnS += disk.readMillis() / 1e3;
                    reads += disk.reads();
                    readBytes += disk.readBytes();
                    writtenBytes += disk.writtenBytes();
                }
            }
            return anyReadingS;
        }

        double readingShare() {
            return seconds == 0 ? 0 : readingS / seconds;
        }
    }

    private final FetchMeter meter;
    private final Devices devices;
    private final CacheSample cache;
    private final LongSupplier busyNanos;
    private final LongSupplier clockNanos;
    private final Periods fetching = new Periods();
    private final Periods quiet = new Periods();

    private @Nullable Mark last;
    private List<String> uncounted = List.of();
    private long fetchedBytes;
    private long unknownBytes;
    private boolean seesOnlyEnds;
    private boolean untimed;
    private double inUseS;
    private double diskWaitS;
    private double networkWaitS;
    private double sinceFetchS = IDLE_S;

    public Observation(
            FetchMeter meter,
            List<Path> directories,
            CacheSample.Pages pages,
            LongSupplier busyNanos,
            Executor loop,
            LongSupplier clockNanos) {
        this.meter = meter;
        this.devices = new Devices(directories, loop);
        this.cache = new CacheSample(pages);
        this.busyNanos = busyNanos;
        this.clockNanos = clockNanos;
    }

    /** Call it every {@link #PERIOD_NANOS}. {@code onlyEnds} says that fetches are known only once they have ended. */
    public void tick(boolean observing, boolean onlyEnds) {
        seesOnlyEnds = onlyEnds;
        if (observing) {
            List<CacheSample.Page> sample = cache.beyond(meter.takeSampled());
            devices.read(() -> cache.test(sample), this::endPeriod);
        } else {
            last = null;
            if (meter.saved().wantsReading(clockNanos.getAsLong())) {
                devices.read(() -> {}, disks -> meter.saved()
                        .endPeriod(disks, busyNanos.getAsLong(), clockNanos.getAsLong()));
            }
        }
    }

    public Summary summary() {
        return new Summary(
                fetchedBytes,
                unknownBytes,
                inUseS,
                diskWaitS,
                networkWaitS,
                fetching.readBytes,
                (long) ((double) (fetching.readBytes + fetching.writtenBytes) / Math.max(fetching.workingS, 1e-3)),
                fetching.readingShare(),
                quiet.readingShare(),
                fetching.readBytes / Math.max(1, fetching.reads),
                fetching.readsOwnS / (double) Math.max(1, fetching.reads),
                cache.foundCached(),
                uncounted,
                untimed);
    }

    void endPeriod(Devices.Reading disks) {
        long nowNanos = clockNanos.getAsLong();
        meter.bookOpenFetches(nowNanos);
        Totals totals = meter.totals;
        Mark now = new Mark(
                nowNanos,
                totals.observedBytes,
                totals.unlabelledBytes,
                totals.waitNanos[Wait.READING.ordinal()],
                totals.waitNanos[Wait.SENDING.ordinal()],
                disks);
        if (last != null) {
            add(last, now);
        }
        last = now;
        uncounted = disks.uncounted();
    }

    private void add(Mark from, Mark to) {
        double periodS = (to.nanos - from.nanos) / 1e9;
        double serverS = (to.serverNanos - from.serverNanos) / 1e9;
        double sendingS = (to.sendingNanos - from.sendingNanos) / 1e9;
        List<DeviceCounts> disks = to.disks.since(from.disks);
        fetchedBytes += to.fetchedBytes - from.fetchedBytes;
        unknownBytes += to.unknownBytes - from.unknownBytes;
        if (to.fetchedBytes > from.fetchedBytes || serverS + sendingS > 0) {
            inUseS += periodS + (sinceFetchS < IDLE_S ? sinceFetchS : 0);
            sinceFetchS = 0;
            untimed |= seesOnlyEnds;
            diskWaitS += Math.min(seesOnlyEnds ? periodS : serverS, fetching.add(periodS, disks));
            networkWaitS += Math.min(sendingS, periodS);
        } else if (sinceFetchS < IDLE_S) {
            sinceFetchS += periodS;
            quiet.add(periodS, disks);
        }
    }
}
