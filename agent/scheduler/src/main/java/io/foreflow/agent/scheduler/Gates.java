package io.foreflow.agent.scheduler;

import io.foreflow.agent.scheduler.SchedulerSettings.Alone;
import io.foreflow.common.model.Steering;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A host's ready reads, at their disks' gates or served from the cache, and what the caller has been told of them. */
final class Gates implements DiskGate.Valve {
    /** By disk. */
    final List<DiskGate> all = new ArrayList<>();

    private final List<DiskGate> dirty = new ArrayList<>();
    /** Large fetches that are served from the cache, and so are at no gate. */
    private final List<Read> cached = new ArrayList<>();

    private final List<Read> cachedUnreleased = new ArrayList<>();
    private final SchedulerSettings settings;
    private final double nicBytesPerSecond;
    private final Guide guide;
    private final Runs runs;
    private final HostScheduler.Actions actions;
    private long moves;

    Gates(SchedulerSettings settings, double nicBytesPerSecond, Guide guide, Runs runs, HostScheduler.Actions actions) {
        this.runs = runs;
        this.settings = settings;
        this.nicBytesPerSecond = nicBytesPerSecond;
        this.guide = guide;
        this.actions = actions;
    }

    void addUpTo(int disk) {
        while (all.size() <= disk) {
            all.add(new DiskGate(settings.streamsPerDisk(), nicBytesPerSecond, settings.alone() == Alone.PLAIN, this));
        }
    }

    /** The read's gate, which will decide again in the next {@link #decide}. */
    DiskGate changing(Read read) {
        return touch(all.get(read.output.disk));
    }

    void progressed(Read read, long bytes, long nowNanos) {
        DiskGate gate = all.get(read.output.disk);
        if (gate.progressed(read, bytes, nowNanos)) {
            touch(gate);
        }
    }

    void ended(Read read, long nowNanos) {
        // The longest holds are those that the client gave up on.
        if (read.stage == Read.Stage.WAITING) {
            changing(read).noteHold(read, nowNanos);
        }
        changing(read).remove(read);
        cached.remove(read);
    }

    void serveFromCache(Read read) {
        read.stage = Read.Stage.CACHED;
        if (read.large) {
            cached.add(read);
        }
        cachedUnreleased.add(read);
    }

    void decide(long nowNanos) {
        for (int i = 0; i < cachedUnreleased.size(); i++) {
            Read read = cachedUnreleased.get(i);
            if (read.fetch.read != null) {
                guide.apply(read);
                adjust(read);
                actions.release(read.fetch);
            }
        }
        cachedUnreleased.clear();
        for (int i = 0; i < dirty.size(); i++) {
            dirty.get(i).decide(nowNanos);
        }
        dirty.clear();
    }

    /** Ages every read, and shares the host's link out again among the disks' queues. */
    void tick(long nowNanos) {
        for (Read read : cached) {
            read.effectivePriority = DiskGate.priorityOf(read, nowNanos);
            adjust(read);
        }
        double waitingBytes = 0;
        for (DiskGate gate : all) {
            waitingBytes += (double) gate.waitingBytes;
        }
        for (DiskGate gate : all) {
            gate.linkBytesPerSecond = gate.waitingBytes == 0
                    ? nicBytesPerSecond
                    : nicBytesPerSecond * (double) gate.waitingBytes / waitingBytes;
            if (!gate.isIdle()) {
                touch(gate);
            }
        }
    }

    /** For the reads whose sequence numbers lie in {@code [first, end)}. */
    void revise(Consumer<Read> revision, long first, long end) {
        for (int disk = 0; disk < all.size(); disk++) {
            DiskGate gate = all.get(disk);
            boolean anyRunning = revise(gate.running, revision, first, end);
            if (revise(gate.waiting, revision, first, end) || anyRunning) {
                touch(gate);
            }
        }
        if (revise(cached, revision, first, end)) {
            cached.forEach(this::adjust);
        }
    }

    void forEachRunning(Consumer<Read> action) {
        all.forEach(gate -> gate.running.forEach(action));
    }

    void rehash(Read read) {
        moves++;
        actions.rehash(read.fetch);
    }

    long moves() {
        return moves;
    }

    long holdMaxNanos() {
        return all.stream().mapToLong(gate -> gate.holdMaxNanos).max().orElse(0);
    }

    List<DiskStatus> statuses() {
        List<DiskStatus> disks = new ArrayList<>();
        for (DiskGate gate : all) {
            long rate = (long) gate.profile.bytesPerSecond();
            disks.add(new DiskStatus(
                    disks.size(), gate.running.size(), gate.waiting.size(), gate.profile.limit(true), rate));
        }
        return disks;
    }

    @Override
    public Read streamFor(Read read, long nowNanos) {
        return settings.readAhead() ? runs.streamFor(read, all.get(read.output.disk), nowNanos) : read;
    }

    @Override
    public void open(Read read) {
        if (read.isStaging()) {
            actions.readAhead(read.block());
        } else {
            actions.release(read.fetch);
        }
    }

    @Override
    public void adjust(Read read) {
        Steering told = read.steering;
        int priority = read.basis == Steering.Basis.DEFAULT ? 0 : read.effectivePriority;
        long cap = read.yielding ? read.capBytesPerSecond : 0;
        boolean same = told.basis() == read.basis
                && told.label() == read.label
                && told.priority() == priority
                && told.rateCapBytesPerSecond() == cap;
        if (same || read.isStaging()) {
            return;
        }
        if (told.label() != read.label && read.remainingBytes < read.sizeBytes) {
            moves++;
        }
        read.steering = new Steering(read.basis, read.label, priority, cap);
        actions.steer(read.fetch, read.steering);
    }

    private static boolean revise(List<Read> list, Consumer<Read> revision, long first, long end) {
        boolean any = false;
        for (int i = 0; i < list.size(); i++) {
            Read read = list.get(i);
            if (read.sequence >= first && read.sequence < end) {
                revision.accept(read);
                any = true;
            }
        }
        return any;
    }

    private DiskGate touch(DiskGate gate) {
        if (!gate.dirty) {
            gate.dirty = true;
            dirty.add(gate);
        }
        return gate;
    }
}
