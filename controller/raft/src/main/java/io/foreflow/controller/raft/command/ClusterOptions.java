package io.foreflow.controller.raft.command;

import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.controller.raft.net.OperatorClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How an operator reaches the replicas. */
final class ClusterOptions {
    @Option(
            names = "--peers",
            paramLabel = "ADDRESS",
            split = ",",
            required = true,
            description = "Every replica's address, in order of number, as in 'replica.peers'.")
    private List<Address> peers;

    @Option(
            names = "--certs",
            paramLabel = "DIR",
            description = "Holds authority.pem, operator0.pem and operator0.key. Needed beyond loopback.")
    private @Nullable Path certificates;

    List<Address> peers() {
        return peers;
    }

    boolean hasCertificates() {
        return certificates != null;
    }

    OperatorClient connect() {
        return new OperatorClient(Network.asOperator(Optional.ofNullable(certificates)));
    }
}
