package io.foreflow.cli;

import io.foreflow.common.BadInputException;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.NodeId.Role;
import io.foreflow.common.model.Topology;
import io.foreflow.common.net.Authority;
import io.foreflow.common.settings.SettingsFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code foreflow certs}. */
@Command(
        name = "certs",
        description = {
            "Make a certificate authority, and a certificate for every node and for an operator.",
            "Files that exist are kept, so run it again after adding hosts."
        })
final class CertsCommand implements Callable<Integer> {
    @Parameters(paramLabel = "TOPOLOGY", description = "The cluster's topology file.")
    private Path topologyFile;

    @Option(names = "--out", paramLabel = "DIR", required = true, description = "Where the PEM files go.")
    private Path directory;

    @Option(
            names = "--controllers",
            paramLabel = "N",
            defaultValue = "3",
            description = "Replicas (default: ${DEFAULT-VALUE}).")
    private int controllers;

    @Override
    public Integer call() {
        if (controllers < 1) {
            throw new BadInputException("--controllers must be at least 1");
        }
        Topology topology = SettingsFile.read(topologyFile, Topology.class).value();
        Map<Role, Integer> counts = Map.of(
                Role.CONTROLLER, controllers,
                Role.AGENT, topology.hosts().size(),
                Role.LEAF, topology.countRacks(),
                Role.SPINE, topology.spines(),
                Role.OPERATOR, 1);
        try {
            Authority authority = Authority.in(directory);
            for (Map.Entry<Role, Integer> count : counts.entrySet()) {
                for (int index = 0; index < count.getValue(); index++) {
                    authority.issue(new NodeId(count.getKey(), index));
                }
            }
        } catch (IOException e) {
            throw BadInputException.ofFile("cannot write certificates to " + directory, e);
        }
        System.out.println(
                "Certificates are in " + directory + ". Give each node authority.pem and its own .pem and .key.");
        System.out.println("Keep authority.key off the cluster.");
        return 0;
    }
}
