package io.foreflow.lab.harness.run;

import io.foreflow.common.BadInputException;
import io.foreflow.common.settings.Size;
import io.foreflow.lab.harness.cluster.Blueprint;
import io.foreflow.lab.harness.cluster.HostLayout;
import io.foreflow.lab.harness.night.ReplayHosts;
import io.foreflow.lab.scenario.Cluster;
import io.foreflow.lab.scenario.JobSpec;
import io.foreflow.lab.scenario.Scenario;
import java.util.function.ToDoubleFunction;

/** What a scenario takes of a machine, so that one too large is refused before anything starts. */
final class Capacity {
    /** Resident memory, measured under load and rounded up. */
    private static final long HOST_BYTES = 500_000_000;

    private static final long SWITCH_BYTES = 150_000_000;
    private static final long CONTROLLER_BYTES = 500_000_000;

    /** Spark's client holds a whole block in one buffer. */
    private static final long BLOCK_MAX_BYTES = 1_000_000_000;

    /** Each block costs two round trips through six processes and a line in the history. */
    private static final long BLOCKS_MAX = 20_000_000;

    /** Spark picks a disk by a hash in base 31, so only a file's suffix decides it among this many. */
    private static final int DISKS_BEYOND_PINNING = 31;

    private final Scenario scenario;
    private final String source;

    Capacity(Scenario scenario, String source) {
        this.scenario = scenario;
        this.source = source;
    }

    /** If no job's files were ever deleted. */
    long filesBytes() {
        return sum(job -> (double) job.shuffle().bytes() / scenario.scale() * job.count());
    }

    void require(long memoryBytes, long spaceBytes) {
        Cluster cluster = scenario.cluster();
        long processesBytes = cluster.hosts() * HOST_BYTES
                + (cluster.racks() + cluster.spines()) * SWITCH_BYTES
                + Blueprint.CONTROLLERS * CONTROLLER_BYTES;
        refuseIf(
                processesBytes > memoryBytes,
                "its " + cluster.hosts() + " hosts need about " + rounded(processesBytes) + " of memory, and "
                        + rounded(memoryBytes) + " is free; use fewer hosts");
        refuseIf(
                cluster.hosts() > HostLayout.HOSTS_MAX,
                "the lab runs at most " + HostLayout.HOSTS_MAX + " hosts; use fewer");
        refuseIf(
                filesBytes() > spaceBytes,
                "its shuffle files take " + rounded(filesBytes()) + ", and " + rounded(spaceBytes)
                        + " is free in the temporary directory; raise `scale`");
        long blocks = sum(job -> (double) job.maps() * job.reducers() * job.count());
        refuseIf(
                blocks > BLOCKS_MAX,
                "it has " + blocks + " blocks, and the limit is " + BLOCKS_MAX + "; use fewer tasks");
        long blockBytes = ReplayHosts.largestBlockBytes(scenario);
        refuseIf(
                blockBytes > BLOCK_MAX_BYTES,
                "its largest block is " + rounded(blockBytes) + ", and the limit is " + rounded(BLOCK_MAX_BYTES)
                        + "; raise `scale`");
        if (cluster.disksPerHost() % DISKS_BEYOND_PINNING == 0) {
            throw new BadInputException(source + ": Spark's hash cannot spread files over " + cluster.disksPerHost()
                    + " disks; change disks_per_host");
        }
    }

    private long sum(ToDoubleFunction<JobSpec> figure) {
        return (long) scenario.jobs().stream().mapToDouble(figure).sum();
    }

    private void refuseIf(boolean tooLarge, String why) {
        if (tooLarge) {
            throw new BadInputException(
                    source + ": too large for this machine: " + why + ", or run 'foreflow simulate'");
        }
    }

    private static String rounded(long bytes) {
        return new Size(bytes).rounded();
    }
}
