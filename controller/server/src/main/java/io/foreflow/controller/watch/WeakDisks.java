package io.foreflow.controller.watch;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the disks that give much less than the others. An agent times reads together with the server that makes them, so a host
 * that is short of cores has low figures too: for some seconds after a stall, and on all its disks while the shortage lasts.
 */
final class WeakDisks {
    /** A disk must be busy and slow at so many looks, and be seen sound at none between them. */
    private static final int LOOKS_MIN = 15;

    private static final double SLOW_SHARE = 0.5;
    private static final int DISKS_COMPARED_MIN = 3;

    private Map<String, Integer> slowLooks = Map.of();
    private List<String> found = List.of();

    List<String> found() {
        return found;
    }

    /** Call it about once a second. */
    void look(List<AgentView> agents) {
        long[] rates = agents.stream()
                .flatMap(agent -> agent.disks().stream())
                .mapToLong(AgentView.Disk::bytesPerSecond)
                .filter(rate -> rate > 0)
                .sorted()
                .toArray();
        Map<String, Integer> stillSlow = new HashMap<>();
        found = new ArrayList<>();
        for (AgentView agent : rates.length < DISKS_COMPARED_MIN ? List.<AgentView>of() : agents) {
            for (int number = 0; number < agent.disks().size(); number++) {
                AgentView.Disk disk = agent.disks().get(number);
                double share = (double) disk.bytesPerSecond() / (double) rates[rates.length / 2];
                if (share > 0 && share < SLOW_SHARE) {
                    String name = agent.name() + "/disk" + number;
                    // An idle disk's figure may rest on a few small reads, and nothing corrects it.
                    boolean isBusy = disk.fetches() > 0;
                    int looks = slowLooks.getOrDefault(name, 0) + (isBusy ? 1 : 0);
                    stillSlow.put(name, looks);
                    if (isBusy && looks >= LOOKS_MIN) {
                        found.add(name + " at " + Words.percent(share)
                                + (isOutrunOn(agent, disk) ? "" : " (unless its host is short of cores)"));
                    }
                }
            }
        }
        slowLooks = stillSlow;
    }

    private static boolean isOutrunOn(AgentView agent, AgentView.Disk disk) {
        return agent.disks().stream()
                .anyMatch(other -> other.fetches() > 0
                        && (double) disk.bytesPerSecond() < SLOW_SHARE * (double) other.bytesPerSecond());
    }
}
