package io.foreflow.agent.disks;

import io.foreflow.agent.scheduler.cost.DiskCost;
import io.foreflow.agent.session.Timers;
import io.foreflow.common.status.DiskState;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;

/** Reads one disk's counters, and probes it when its {@link DiskJudge} asks. The event loop owns it. */
final class PhysicalDisk {
    /** After so many looks that found it idle, a disk is looked at only every other time. */
    private static final int IDLE_LOOKS = 20;

    final DiskCounters counters;
    private final long seekBytes;
    private final boolean saysItRotates;
    private final Timers timers;
    private final Executor threads;
    private final LargeFiles files = new LargeFiles();

    private DiskJudge judge;

    /** The totals at the last look that showed progress. */
    private DeviceCounts progress;

    private DeviceCounts finished = DeviceCounts.NONE;
    private boolean isCounted;
    private boolean isGone;
    private boolean isProbing;
    private long idleLooks;

    PhysicalDisk(DiskCounters counters, long seekBytes, Timers timers, Executor threads) {
        this.counters = counters;
        this.seekBytes = seekBytes;
        this.timers = timers;
        this.threads = threads;
        saysItRotates = counters.saysItRotates();
        progress = counters.read().orElse(DeviceCounts.NONE);
        judge = new DiskJudge(progress, seekBytes, timers.nanoTime());
    }

    void look() {
        if (idleLooks >= IDLE_LOOKS && idleLooks % 2 == 0) {
            idleLooks++;
            return;
        }
        Optional<DeviceCounts> totals = counters.read();
        isGone = totals.isEmpty() || counters.isOffline();
        DeviceCounts now = totals.orElse(progress);
        if (now.bytes() < progress.bytes()) {
            // Another disk has taken its name.
            progress = now;
            judge = new DiskJudge(now, seekBytes, timers.nanoTime());
        }
        judge.look(now, timers.nanoTime());
        boolean hasProgressed = now.since(progress).showsProgress();
        finished = now.since(hasProgressed ? progress : now);
        progress = hasProgressed ? now : progress;
        boolean hasWork = hasProgressed || now.inFlight() > 0;
        isCounted |= hasWork;
        idleLooks = hasWork ? 0 : idleLooks + 1;
    }

    /** Probes one of the files in these directories, if that is due, and tells the cost what it finds. */
    void probeIfDue(List<Path> directories, DiskCost cost) {
        judge.rate.counted(cost.bytesPerSecond());
        if (isProbing || isGone || !counters.canBeProbed() || !judge.wantsProbe(timers.nanoTime())) {
            return;
        }
        isProbing = true;
        threads.execute(() -> {
            RateProbe.Outcome outcome = probe(directories);
            timers.execute(() -> {
                isProbing = false;
                judge.probed(outcome, timers.nanoTime());
                if (outcome instanceof RateProbe.Measured transfer) {
                    cost.streamed(transfer.bytes(), transfer.seconds());
                }
            });
        });
    }

    /** What it finished between the last look and the last one before that showed progress. Its time counts once something has ended. */
    DeviceCounts finished() {
        return finished;
    }

    /** Not while it has been idle since the agent's start, and never if its {@code queue/iostats} is off. */
    boolean isCounted() {
        return isCounted;
    }

    DiskState state() {
        return isGone ? DiskState.DEAD : isCounted ? judge.state(timers.nanoTime()) : DiskState.UNKNOWN;
    }

    boolean hasJustFailed() {
        return judge.rate.hasJustFailed();
    }

    double speedShare(double suspectedShare) {
        return judge.speedShare(suspectedShare, timers.nanoTime());
    }

    double stalledSeconds() {
        return judge.stalledSeconds();
    }

    /** 0 for flash, and until it has been probed a few times. */
    double usualRate() {
        return seeks() ? judge.rate.usualRate() : 0;
    }

    void compareWith(double siblingsRate) {
        judge.rate.compareWith(siblingsRate);
    }

    boolean seeks() {
        return saysItRotates || judge.hasBeenSeenToSeek();
    }

    private RateProbe.Outcome probe(List<Path> directories) {
        Optional<Path> file = files.next(directories);
        RateProbe.Outcome outcome =
                file.map(path -> RateProbe.of(path, counters)).orElse(RateProbe.Unmeasured.NO_FILE);
        if (outcome == RateProbe.Unmeasured.NO_FILE) {
            file.ifPresent(files::forget);
        }
        return outcome;
    }
}
