package io.foreflow.lab.harness.storm;

import io.foreflow.common.BadInputException;
import io.foreflow.common.model.Topology;
import picocli.CommandLine.Option;

/** The size of the cluster that the benchmark plays. */
final class HostsOption {
    private static final int HOSTS_MAX = 60_000;

    @Option(names = "--hosts", paramLabel = "N", description = "Agents, in racks of 40. Default: 2400.")
    private int hosts = 2400;

    @Option(names = "--direct", description = "Connect each agent to the controllers, with no relay in its rack.")
    private boolean direct;

    boolean usesRelays() {
        return !direct;
    }

    Topology topology() {
        if (hosts < 2 || hosts > HOSTS_MAX) {
            throw new BadInputException("--hosts must be from 2 to " + HOSTS_MAX);
        }
        return StormClusterFiles.topologyOf(hosts);
    }
}
