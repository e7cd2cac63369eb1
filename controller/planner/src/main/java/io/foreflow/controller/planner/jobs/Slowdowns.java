package io.foreflow.controller.planner.jobs;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingDouble;

import io.foreflow.common.model.Shuffle;
import io.foreflow.wire.AgentReport;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.ShuffleReport;
import io.foreflow.wire.Slowdown;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Notes on each run that ends which disks and uplinks were at fault meanwhile, on the hosts and racks that had its shuffles. The
 * note is stored with the run, so {@link Lateness} gives the same answer under any later leader. Safe from any thread.
 */
public final class Slowdowns {
    /** Beyond it, the job that was reported longest ago is forgotten. */
    private static final int JOBS_MAX = 10_000;

    private static final int PER_RUN_MAX = 3;

    /**
     * A time in which a disk or an uplink had only a share of its speed. Moments are in milliseconds since 1970.
     *
     * @param hardware its name, with no seconds
     * @param servesAny whether it serves one of these hosts
     */
    public record Fault(
            Slowdown hardware, double speedShare, long fromMillis, long toMillis, Predicate<BitSet> servesAny) {
        /** What it cost a run that waited for it throughout. */
        double lostSeconds(JobRun run) {
            long millis = Math.min(toMillis, run.getEndMillis()) - Math.max(fromMillis, JobState.launchMillis(run, 0));
            return Math.max(0, millis) / 1e3 * (1 - speedShare);
        }
    }

    private final Object2ObjectLinkedOpenHashMap<String, BitSet> hostsByJob = new Object2ObjectLinkedOpenHashMap<>();
    private final RunLog log;
    private volatile List<Fault> faults = List.of();

    Slowdowns(RunLog log) {
        this.log = log;
    }

    /** Takes all the faults that are known, past and present. */
    public void replace(List<Fault> known) {
        faults = known;
    }

    synchronized void take(int host, AgentReport report) {
        for (ShuffleReport shuffle : report.getShufflesList()) {
            String job = log.idOf(Shuffle.applicationOf(shuffle.getName()));
            BitSet hosts = hostsByJob.getAndMoveToLast(job);
            if (hosts == null) {
                hosts = new BitSet();
                hostsByJob.put(job, hosts);
            }
            hosts.set(host);
            if (hostsByJob.size() > JOBS_MAX) {
                hostsByJob.removeFirst();
            }
        }
    }

    /** The run with its worst slowdowns, if it has ended. */
    synchronized JobRun completed(JobRun run) {
        BitSet hosts = hostsByJob.get(run.getId());
        if (hosts == null || run.getEndMillis() == 0 || run.getSlowdownsCount() > 0) {
            return run;
        }
        Map<Slowdown, Double> secondsByHardware = faults.stream()
                .filter(fault -> fault.lostSeconds(run) > 0 && fault.servesAny.test(hosts))
                .collect(groupingBy(Fault::hardware, summingDouble(fault -> fault.lostSeconds(run))));
        JobRun.Builder completed = run.toBuilder();
        secondsByHardware.entrySet().stream()
                .sorted(Map.Entry.<Slowdown, Double>comparingByValue().reversed())
                .limit(PER_RUN_MAX)
                .forEach(lost -> completed.addSlowdowns(
                        lost.getKey().toBuilder().setSeconds(lost.getValue().floatValue())));
        return completed.build();
    }
}
