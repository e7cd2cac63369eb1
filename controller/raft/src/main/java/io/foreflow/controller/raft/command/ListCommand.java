package io.foreflow.controller.raft.command;

import io.foreflow.common.settings.Address;
import io.foreflow.controller.raft.net.OperatorClient;
import io.foreflow.wire.replica.Hello;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code foreflow replica list}. */
@Command(name = "list", description = "Print how each replica stands. Exits with 1 if none leads.")
final class ListCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ClusterOptions cluster;

    static String describe(Optional<Hello> answer) {
        return answer.map(Hello::getStanding)
                .map(standing -> standing.getRole() + ", term " + standing.getTerm() + ", applied "
                        + standing.getAppliedIndex()
                        + (standing.getAwaitedCount() > 0 ? ", waiting for " + standing.getAwaitedList() : ""))
                .orElse("no answer");
    }

    static boolean leads(Hello answer) {
        return answer.getStanding().getRole().equals("leader");
    }

    @Override
    public Integer call() {
        boolean led = false;
        try (OperatorClient client = cluster.connect()) {
            for (int replica = 0; replica < cluster.peers().size(); replica++) {
                Address address = cluster.peers().get(replica);
                Optional<Hello> answer = client.ask(address);
                led |= answer.filter(ListCommand::leads).isPresent();
                spec.commandLine().getOut().println(replica + "  " + address + "  " + describe(answer));
            }
        }
        return led ? 0 : 1;
    }
}
