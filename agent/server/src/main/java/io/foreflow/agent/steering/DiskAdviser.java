package io.foreflow.agent.steering;

import io.foreflow.agent.disks.DiskHealth;
import io.foreflow.agent.disks.DiskMonitor;
import io.foreflow.agent.session.Timers;
import io.foreflow.hook.door.AdviceWriter;
import io.foreflow.hook.protocol.AdviceFile;
import io.foreflow.hook.protocol.DiskPace;
import io.foreflow.hook.protocol.DiskShares;
import io.foreflow.linux.Inodes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * Tells this host's hooks which disks to prefer. It needs no controller. The event loop owns it and renews the advice, so
 * that ends with a loop that hangs. Another thread writes the files.
 */
public final class DiskAdviser {
    private static final long RENEW_NANOS = TimeUnit.MILLISECONDS.toNanos(AdviceWriter.RENEW_MILLIS);

    /** Equal shares need no lease, and are written again only in case the door has been deleted. */
    private static final long REWRITE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final DiskMonitor disks;
    private final Timers timers;
    private final Executor writing;
    private final BooleanSupplier hasDoor;
    private final Audience tasks;
    private final Audience volumes;
    private List<Steered> steered = List.of();
    private boolean isRenewing;

    /**
     * What {@code /api/status} says of steering.
     *
     * @param steered empty unless the agent is active for all applications
     * @param tasks each shuffle directory's share of new files now, if that choice is steered; likewise {@code volumes}
     */
    public record Status(List<Steered> steered, Map<String, Double> tasks, Map<String, Double> volumes) {
        /** Empty if the disk is not steered. A disk that has both kinds of directory goes by its shuffles. */
        public Optional<Double> shareOf(DiskHealth disk) {
            return Optional.ofNullable(tasks.getOrDefault(disk.path(), volumes.get(disk.path())));
        }
    }

    /** The hooks that choose among one set of directories. */
    private final class Audience {
        final AtomicBoolean isBeingWritten = new AtomicBoolean();
        final AdviceWriter file;
        volatile Optional<String> problem = Optional.empty();
        Map<String, Double> shares = Map.of();
        volatile byte[] body = new byte[0];
        volatile boolean isUneven;
        long dueNanos = timers.nanoTime();

        Audience(AdviceWriter file) {
            this.file = file;
        }

        /** Not on the loop. */
        void write() {
            try {
                file.advise(body, isUneven ? AdviceFile.LEASE_MILLIS : 0);
                problem = Optional.empty();
            } catch (IOException e) {
                problem = Optional.of(e.toString());
            } finally {
                isBeingWritten.set(false);
            }
        }

        void review(List<DiskHealth> all) {
            List<DiskPace> paces = Paces.of(all);
            double[] found = DiskPace.sharesAmong(paces);
            boolean differ = Arrays.stream(found).anyMatch(share -> share < 1);
            Map<String, DiskPace> byAnyPath = new LinkedHashMap<>();
            shares = new LinkedHashMap<>();
            for (int i = 0; i < found.length; i++) {
                // Waits that change nothing would only have the file written again.
                DiskPace pace = differ ? withInodes(paces.get(i), disks.inodesOf(all.get(i))) : DiskPace.PROMPT;
                shares.put(all.get(i).path(), found[i]);
                byAnyPath.putIfAbsent(disks.realPathOf(all.get(i)), pace);
                byAnyPath.put(all.get(i).path(), pace);
            }
            byte[] next = new DiskShares(byAnyPath).encode();
            if (!Arrays.equals(next, body)) {
                isUneven = differ;
                body = next;
                dueNanos = timers.nanoTime();
            }
        }

        void writeIfDue() {
            long nowNanos = timers.nanoTime();
            if ((isUneven || problem.isPresent() || nowNanos - dueNanos >= 0)
                    && hasDoor.getAsBoolean()
                    && isBeingWritten.compareAndSet(false, true)) {
                dueNanos = nowNanos + REWRITE_NANOS;
                writing.execute(this::write);
            }
        }
    }

    /** @param hasDoor whether the door in the hooks' directory is this agent's now */
    public DiskAdviser(
            DiskMonitor disks, Path hookDirectory, BooleanSupplier hasDoor, Timers timers, Executor writing) {
        this.disks = disks;
        this.timers = timers;
        this.writing = writing;
        this.hasDoor = hasDoor;
        tasks = new Audience(new AdviceWriter(hookDirectory, DiskShares.FOR_TASKS));
        volumes = new Audience(new AdviceWriter(hookDirectory, DiskShares.FOR_VOLUMES));
        disks.afterEachLook(this::review);
    }

    /** From the next look at the disks, only these choices are changed. */
    public void steer(List<Steered> choices) {
        steered = choices;
    }

    /** Why the advice cannot be written. Safe from any thread. */
    public Optional<String> problem() {
        return tasks.problem.or(() -> volumes.problem);
    }

    public Status status() {
        return new Status(steered, tasks.shares, volumes.shares);
    }

    private static DiskPace withInodes(DiskPace pace, Inodes inodes) {
        return pace.withInodes(inodes.free(), inodes.total());
    }

    private void review() {
        tasks.review(steered.contains(Steered.TASKS) ? disks.healthOfShuffles() : List.of());
        volumes.review(steered.contains(Steered.VOLUMES) ? disks.healthOfTables() : List.of());
        writeAndKeepRenewing();
    }

    private void writeAndKeepRenewing() {
        tasks.writeIfDue();
        volumes.writeIfDue();
        if (!isRenewing && (tasks.isUneven || volumes.isUneven)) {
            isRenewing = true;
            timers.after(timers.untilRoundNanos(RENEW_NANOS), () -> {
                isRenewing = false;
                writeAndKeepRenewing();
            });
        }
    }
}
