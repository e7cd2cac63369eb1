package io.foreflow.controller.watch;

import io.foreflow.common.status.DiskState;
import io.foreflow.controller.planner.jobs.Slowdowns;
import io.foreflow.wire.AgentReport;
import io.foreflow.wire.DiskFaultReport;
import io.foreflow.wire.Slowdown;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Keeps the agents' verdicts on their disks, past and present. Its work grows with the faults, and not with the disks. */
final class DiskFaults {
    /** Enough for every disk of a host. */
    private static final int PER_HOST_MAX = 64;

    /** A disk has been at fault for up to this long before its agent is sure. */
    private static final long NOTICED_MILLIS = 15_000;

    private record Key(long incarnation, int serial) {}

    private final Map<Integer, Map<Key, DiskFault>> byHost = new HashMap<>();

    /** A report has every fault that lasts, so any other has ended. */
    void reported(int host, String name, AgentReport report, long nowMillis) {
        end(host, nowMillis);
        for (DiskFaultReport fault : report.getDiskFaultsList()) {
            Map<Key, DiskFault> faults = byHost.computeIfAbsent(host, absent -> new LinkedHashMap<>());
            Key key = new Key(report.getIncarnation(), fault.getSerial());
            faults.remove(key);
            faults.put(
                    key,
                    new DiskFault(
                            name,
                            fault.getPath(),
                            fault.getDevice(),
                            DiskState.of(fault.getVerdict()),
                            fault.getSpeedShare(),
                            nowMillis - fault.getBeganAgeMillis(),
                            fault.hasEndedAgeMillis() ? nowMillis - fault.getEndedAgeMillis() : 0));
            if (faults.size() > PER_HOST_MAX) {
                faults.remove(faults.keySet().iterator().next());
            }
        }
    }

    /** Nothing is known of a disk whose agent is away. Its next report says whether the fault has gone on. */
    void endUnless(IntPredicate isConnected, long nowMillis) {
        byHost.keySet().stream().filter(host -> !isConnected.test(host)).forEach(host -> end(host, nowMillis));
    }

    /** The earliest first. */
    List<DiskFault> all() {
        return byHost.values().stream()
                .flatMap(faults -> faults.values().stream())
                .sorted(Comparator.comparingLong(DiskFault::beganMillis))
                .toList();
    }

    /** Those of the hosts with the disks that its reducers waited for. Its times are times of day. */
    List<DiskFault> during(Measured shuffle) {
        return shuffle.slowestDisks().stream()
                .map(Measured.Place::host)
                .distinct()
                .flatMap(host -> byHost.getOrDefault(host, Map.of()).values().stream())
                .filter(fault -> fault.overlaps(shuffle.firstFetchMillis(), shuffle.lastFetchMillis() + NOTICED_MILLIS))
                .toList();
    }

    Stream<Slowdowns.Fault> asSlowdowns() {
        return byHost.entrySet().stream().flatMap(entry -> {
            int host = entry.getKey();
            return entry.getValue().values().stream()
                    .map(fault -> new Slowdowns.Fault(
                            Slowdown.newBuilder().setDisk(fault.name()).build(),
                            fault.state() == DiskState.SLOW ? fault.speedShare() : 0,
                            fault.beganMillis(),
                            fault.lasts() ? Long.MAX_VALUE : fault.endedMillis(),
                            hosts -> hosts.get(host)));
        });
    }

    List<DiskFault> lastingAt(int host) {
        return byHost.getOrDefault(host, Map.of()).values().stream()
                .filter(DiskFault::lasts)
                .toList();
    }

    private void end(int host, long nowMillis) {
        byHost.computeIfPresent(host, (number, faults) -> {
            faults.replaceAll((key, fault) -> fault.endedBy(nowMillis));
            return faults;
        });
    }
}
