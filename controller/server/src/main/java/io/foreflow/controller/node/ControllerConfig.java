package io.foreflow.controller.node;

import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Setting;
import io.foreflow.common.tls.TlsFiles;
import io.foreflow.controller.jobs.JobSettings;
import io.foreflow.controller.planner.PlannerSettings;
import io.foreflow.controller.raft.ReplicaConfig;
import io.foreflow.controller.roster.RosterSettings;
import io.foreflow.controller.watch.PageSettings;
import java.nio.file.Path;
import java.util.Optional;

/** The file that {@code foreflow controller} starts from. */
public record ControllerConfig(
        @Setting("Where agents and switches connect.") Address listen,

        @Setting("This replica's number, its peers and its storage.")
        ReplicaConfig replica,

        @Setting("Lets hosts [join by themselves](install.md), in place of 'topology' and 'tls'.")
        Optional<RosterSettings> join,

        @Setting("The [topology file](topology.md).") Optional<Path> topology,

        @Setting(value = "What the planner decides.", byDefault = "{}")
        PlannerSettings planner,

        @Setting(
                value = "The most live transfers. Beyond it announcements are refused. The default fits a 4 GB"
                        + " heap.",
                byDefault = "64000000",
                min = 1)
        long transfersMax,

        @Setting(value = "Where jobs' names and times come from.", byDefault = "{}")
        JobSettings jobs,

        @Setting(value = "What the live page shows.", byDefault = "{}")
        PageSettings page,

        @Setting("Certificates, for any address beyond loopback.")
        Optional<TlsFiles> tls,

        @Setting("A directory to record this node's history in.")
        Optional<Path> history,

        @Setting("Where to serve metrics, health and status.")
        Optional<Address> status,

        @Setting("Without TLS, a file for the secret that `jobs --forget` needs. It is made if it is missing.")
        Optional<Path> adminToken) {

    public ControllerConfig {
        if (join.isPresent() == topology.isPresent() || (join.isPresent() && tls.isPresent())) {
            throw new IllegalArgumentException("the file needs either the key 'join', or 'topology' and perhaps 'tls'");
        }
    }
}
